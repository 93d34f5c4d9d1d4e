package job

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// InUse reports whether another of the user's processes began with its prefix at or
// below dir. It would take a vanished prefix for missing files.
func InUse(dir string) bool {
	files, _ := filepath.Glob("/proc/[0-9]*/environ") // the pattern is sound
	own := fmt.Sprintf("/proc/%d/environ", os.Getpid())
	for _, file := range files {
		if file == own {
			continue
		}
		environ, _ := os.ReadFile(file) // it may have ended, or be another user's
		for setting := range strings.SplitSeq(string(environ), "\x00") {
			if prefix, ok := strings.CutPrefix(setting, PrefixVariable+"="); ok && Within(prefix, dir) {
				return true
			}
		}
	}
	return false
}
