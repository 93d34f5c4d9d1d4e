package wrap

import (
	"cmp"
	"os"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/supervisor/rank"
)

// A machine that is none of the hosts, such as a login node, cannot search the prefix. If PATH has the mark, a search for the
// launcher would pass over that directory, or end there with an error. So this program comes before the launcher, and seeks it on storage.
// To give the launcher's whole path instead would have Open MPI put that directory first on its ranks' PATH.

// LauncherCommand is the subcommand that must call BecomeLauncher with its arguments.
const LauncherCommand = "exec-launcher"

// SeekLauncher takes what Command and Environ have returned for command, and puts LauncherCommand in where that is needed.
func (c Cache) SeekLauncher(command, argv, environ []string) (_, _ []string, _ error) {
	typed, at := os.Getenv("PATH"), cmdline.FirstProgram(command)
	if c.OnHost() || !strings.Contains(typed, job.PrefixMark) || !WrapsAll(command) || at < 0 {
		return argv, environ, nil
	}
	prefix := c.Prefix
	if job.Getenv(environ, "PATH") == typed { // it is left to the ranks' wrapper
		prefix = job.PrefixMark
	}
	self, err := os.Executable()
	return slices.Concat(argv[:at], []string{self, LauncherCommand, prefix}, argv[at:]), withPath(environ, func(string) string { return typed }), err
}

// BecomeLauncher replaces this program with command, which gets prefix for each mark in its PATH. It returns only if that fails.
func BecomeLauncher(prefix string, command []string) error {
	environ := withPath(os.Environ(), func(dirs string) string { return strings.ReplaceAll(dirs, job.PrefixMark, prefix) })
	_ = os.Setenv("PATH", strings.ReplaceAll(cmp.Or(os.Getenv("PATH"), DefaultPath), job.PrefixMark, "")) // it is a valid value
	path, err := rank.Find(command[0])
	if err != nil {
		return err
	}
	return rank.ExecFile(path, command, environ)
}

// DefaultPath is what execvp searches if there is no PATH, as after `env -i`.
const DefaultPath = "/bin:/usr/bin"

// withPath returns environ with its PATH changed.
func withPath(environ []string, change func(dirs string) string) []string {
	environ = slices.Clone(environ)
	for i, setting := range environ {
		if dirs, is := strings.CutPrefix(setting, "PATH="); is {
			environ[i] = "PATH=" + change(dirs)
		}
	}
	return environ
}
