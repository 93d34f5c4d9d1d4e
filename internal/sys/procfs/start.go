package procfs

import (
	"os"
	"slices"
	"strings"
)

// ShowsEnviron reports false if c's environment cannot be read, or c has written its title over it, as Perl's $0 and Python's setproctitle do.
func (c Thread) ShowsEnviron() bool {
	const shown = "shown"
	return shown == Promptly(func() string {
		text, err := os.ReadFile(c.Path("environ"))
		isTitle := func(s string) bool { return !strings.Contains(s, "=") }
		if err != nil || len(text) > 0 && slices.ContainsFunc(strings.Split(strings.TrimSuffix(string(text), "\x00"), "\x00"), isTitle) {
			return ""
		}
		return shown
	})
}

// Start returns how c's process was started.
func (c Thread) Start() Start { return c.startFrom(c.file) }

// StartOf returns how a process was started. It waits for as long as /proc does.
func StartOf(pid int) Start { return Thread(pid).startFrom(Thread(pid).read) }

func (c Thread) startFrom(file func(name string) string) Start {
	dir, _ := os.Readlink(c.Path("cwd"))
	return Start{Command: words(file("cmdline")), Environ: words(file("environ")), Dir: dir}
}

func words(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return r == 0 })
}

// A Start is how a process was started.
type Start struct {
	Command, Environ []string
	// Dir is its working directory.
	Dir string
}

// EnvironOf returns the environment that a process began with. It waits for as long as /proc does.
func EnvironOf(pid int) []string { return strings.Split(Read(pid, "environ"), "\x00") }
