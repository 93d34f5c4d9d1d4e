package proc

import (
	"os"
	"path/filepath"
	"strings"

	"kestrel.example/treecache/internal/sys/procfs"
)

// JobScript returns the process that a scheduler runs as the job, and whose end is the job's: a batch script, or
// the command of salloc. It reports false if that is neither this process nor an ancestor, or if a step lies between.
func JobScript() (procfs.ID, bool) {
	for pid := os.Getpid(); pid > 1; {
		parent := procfs.ID(pid).Parent()
		program, _, _ := strings.Cut(procfs.Read(parent, "cmdline"), "\x00")
		if step, ok := strings.CutPrefix(program, "slurmstepd: "); ok {
			return procfs.ID(pid), strings.Contains(step, ".batch") || strings.Contains(step, ".interactive")
		}
		switch filepath.Base(program) {
		case "salloc", "pbs_mom", "flux-broker":
			return procfs.ID(pid), true
		case "flux-shell":
			return procfs.ID(pid), false
		}
		pid = parent
	}
	return 0, false
}
