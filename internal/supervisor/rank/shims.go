package rank

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/owned"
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

// notUsers matches the settings in which treecache, a launcher or a shell may have put the prefix.
var notUsers = regexp.MustCompile(`^(TREECACHE_|SLURM_|OMPI_|PRTE_|PMIX_|(_|OLDPWD)=)`)

// withHostShims puts job.HostShims on the PATH of a rank that has no script's shims. It does so only if they wrap its workers,
// or if a job that the rank submits would inherit the prefix in one of the user's variables, PWD among them,
// or if its program is the submitter itself.
func withHostShims(prefix, program string, environ []string) ([]string, error) {
	dir, at := job.Getenv(environ, job.DirVariable), slices.IndexFunc(environ, named("PATH"))
	dirs := slices.DeleteFunc(strings.Split(job.Getenv(environ, "PATH"), ":"), func(d string) bool {
		return strings.HasSuffix(d, dir+job.HostShims) // an outer rank's, which may be on another host
	})
	if at < 0 || dir == "" || slices.ContainsFunc(dirs, job.ShimDir.MatchString) {
		return environ, nil
	}
	passesPrefix := slices.ContainsFunc(environ, func(setting string) bool { return strings.Contains(setting, prefix) && !notUsers.MatchString(setting) })
	if prefix == job.SitePrefix { // which a later job may be meant to use
		passesPrefix = job.Getenv(environ, job.MovedVariable) != ""
	}
	submits := passesPrefix || slices.Contains(job.Submitters(), program)
	needed := job.WrapsWorkers(dir) || submits && unix.Access(dir+job.HostShims, unix.F_OK) == nil
	if !needed || owned.Private(dir) != nil { // the variable may be left from another job
		return environ, nil
	}
	shims, err := job.ThroughSelf(dir + job.HostShims)
	environ = slices.Clone(environ)
	environ[at] = withShims("PATH="+strings.Join(dirs, ":"), shims, environ)
	return environ, err
}

// withMoved adds to job.MovedVariable what relocation has made of the search paths in typed.
func withMoved(typed, environ []string) []string {
	moved := filepath.SplitList(job.Getenv(environ, job.MovedVariable))
	for _, name := range job.SearchPaths {
		before := filepath.SplitList(job.Getenv(typed, name))
		for _, dir := range filepath.SplitList(job.Getenv(environ, name)) {
			if job.Within(dir, job.SitePrefix) && !slices.Contains(before, dir) && !slices.Contains(moved, dir) {
				moved = append(moved, dir)
			}
		}
	}
	if len(moved) == 0 {
		return environ
	}
	return append(slices.DeleteFunc(environ, named(job.MovedVariable)), job.MovedVariable+"="+strings.Join(moved, ":"))
}
