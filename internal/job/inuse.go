package job

import (
	"os"
	"slices"
	"strconv"
	"strings"
)

// InUse reports whether another of the user's processes began with its prefix at or
// below dir. It would take a vanished prefix for missing files.
func InUse(dir string) bool { return len(Users(dir)) > 0 }

// Users returns those processes, in rising order of ID.
func Users(dir string) (pids []int) {
	entries, _ := os.ReadDir("/proc") // without it nothing runs
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil || pid == os.Getpid() {
			continue
		}
		environ, _ := os.ReadFile("/proc/" + entry.Name() + "/environ") // it may have ended, or be another user's
		for setting := range strings.SplitSeq(string(environ), "\x00") {
			if prefix, ok := strings.CutPrefix(setting, PrefixVariable+"="); ok && Within(prefix, dir) {
				pids = append(pids, pid)
			}
		}
	}
	slices.Sort(pids)
	return pids
}
