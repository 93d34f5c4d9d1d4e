package rank

import (
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/owned"
)

// withShims adds a directory of shims to the setting of PATH. An environment that was left at
// its head stays there, where a script that takes it off expects it.
func withShims(setting, shims string, environ []string) string {
	dirs, at := strings.Split(strings.TrimPrefix(setting, "PATH="), ":"), 0
	if top := filepath.Dir(dirs[0]); top == job.Getenv(environ, "VIRTUAL_ENV") || top == job.Getenv(environ, "CONDA_PREFIX") {
		at = 1
	}
	return "PATH=" + strings.Join(slices.Insert(dirs, at, shims), ":")
}

// guardLaunchers puts job.HostShims on the PATH of a rank that has no launcher's shims, if its host has them.
func guardLaunchers(environ []string) ([]string, error) {
	dir, at := job.Getenv(environ, job.DirVariable), slices.IndexFunc(environ, named("PATH"))
	if at < 0 || dir == "" || unix.Access(dir+job.HostShims, unix.F_OK) != nil || owned.Private(dir) != nil ||
		slices.ContainsFunc(filepath.SplitList(job.Getenv(environ, "PATH")), job.ShimDir.MatchString) {
		return environ, nil
	}
	shims, err := job.ThroughSelf(dir + job.HostShims)
	environ = slices.Clone(environ)
	environ[at] = withShims(environ[at], shims, environ)
	return environ, err
}

// notUsers matches the settings in which treecache, a launcher or a shell may have put the prefix.
var notUsers = regexp.MustCompile(`^(TREECACHE_|SLURM_|OMPI_|PRTE_|PMIX_|(_|OLDPWD)=)`)

// guardSubmitters puts the submitters' shims on the PATH of a rank that has none, if a job that
// it submits would inherit the prefix in one of the user's variables, PWD among them.
func guardSubmitters(prefix string, environ []string) ([]string, error) {
	shims, at := prefix+job.RankDir, slices.IndexFunc(environ, named("PATH"))
	dirs := filepath.SplitList(job.Getenv(environ, "PATH"))
	holdsPrefix := func(setting string) bool { return strings.Contains(setting, prefix) && !notUsers.MatchString(setting) }
	hasShims := func(dir string) bool { return dir == shims || job.ShimDir.MatchString(dir) }
	isServed := func(name string) bool { return unix.Access(shims+"/"+name, unix.F_OK) == nil }
	if at < 0 || !slices.ContainsFunc(environ, holdsPrefix) || slices.ContainsFunc(dirs, hasShims) ||
		!slices.ContainsFunc(slices.Collect(maps.Values(job.Submitters)), isServed) {
		return environ, nil
	}
	dirs = slices.DeleteFunc(dirs, func(dir string) bool { return filepath.Clean(dir) == shims }) // an outer rank's
	own, err := job.ThroughSelf(shims)
	environ = slices.Clone(environ)
	environ[at] = withShims("PATH="+strings.Join(dirs, ":"), own, environ)
	return environ, err
}
