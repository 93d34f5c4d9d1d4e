package proc

import (
	"os"
	"path/filepath"
	"strings"

	"kestrel.example/treecache/internal/sys/procfs"
)

// JobScript returns the process that a scheduler runs as the job, and whose end is the job's: a batch script, or
// the command of salloc. It reports false if that is neither this process nor an ancestor, or if a step lies between.
func JobScript() (ID, bool) {
	for pid := os.Getpid(); pid > 1; {
		parent := ID(pid).Parent()
		program, _, _ := strings.Cut(procfs.Read(parent, "cmdline"), "\x00")
		if step, ok := strings.CutPrefix(program, "slurmstepd: "); ok {
			return ID(pid), strings.Contains(step, ".batch") || strings.Contains(step, ".interactive")
		}
		switch filepath.Base(program) {
		case "salloc", "pbs_mom", "flux-broker":
			return ID(pid), true
		case "flux-shell":
			return ID(pid), false
		}
		pid = parent
	}
	return 0, false
}
