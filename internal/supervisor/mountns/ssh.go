package mountns

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// sshIncludes is where the system's ssh_config finds more settings.
const sshIncludes = "/etc/ssh/ssh_config.d"

// keepSSHWorking shows ranks their own copies of the files that ssh includes. It
// refuses any that is not root's or the user's, and here root's look like nobody's.
// A launcher that a script starts may need it. No rank fails for want of this alone.
func keepSSHWorking() {
	files, _ := filepath.Glob(sshIncludes + "/*")
	if len(files) == 0 || os.Geteuid() == 0 {
		return
	}
	const redHats = "/etc/crypto-policies/back-ends/openssh.config"
	texts := map[string][]byte{}
	for _, file := range append(files, redHats) {
		if text, err := os.ReadFile(file); err == nil {
			texts[file] = text
		}
	}
	if unix.Mount("treecache", sshIncludes, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=755") != nil {
		return
	}
	for file, text := range texts {
		if file != redHats {
			_ = os.WriteFile(file, text, 0o644)
		} else if hidden := fmt.Sprint(sshIncludes, "/.", filepath.Base(file)); os.WriteFile(hidden, text, 0o644) == nil {
			_ = bind(hidden, file)
		}
	}
}
