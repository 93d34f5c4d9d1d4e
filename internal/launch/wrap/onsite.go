package wrap

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/site/rpc"
)

// OnSite reports whether c has the centre's prefix.
func (c Cache) OnSite() bool { return c.Prefix == job.SitePrefix }

// stepsAreChecked reports whether an installation may refuse a step in dir, which Slurm would start in /tmp.
func stepsAreChecked(dir string) bool {
	_, err := rpc.Ask()
	return err == nil || job.Within(dir, job.SitePrefix) // a login node has no site helper
}

// closedToSlurm returns the directories that only the job's user can enter.
func (c Cache) closedToSlurm() []string {
	return append([]string{c.Prefix, job.SitePrefix}, c.Covered...)
}

// Both of these stand for srun's --chdir. The second outranks the first, even if it is empty.
const remoteDirVariable, workingDirVariable = "SLURM_REMOTE_CWD", "SLURM_WORKING_DIR"

// SrunsDir returns the --chdir that srun takes from its variables.
func SrunsDir(environ []string) string {
	if slices.ContainsFunc(environ, func(setting string) bool { return strings.HasPrefix(setting, workingDirVariable+"=") }) {
		return job.Getenv(environ, workingDirVariable)
	}
	return job.Getenv(environ, remoteDirVariable)
}

// startDaemonsElsewhere sets one of them, if the step of mpirun's daemons would be refused for its working directory, or would be
// alone in looking it up on storage. They enter their ranks' directory by themselves. It returns the wrapper's options that undo that.
func (c Cache) startDaemonsElsewhere(ranksStartInCache bool) []string {
	cwd, _ := syscall.Getwd() // with none, mpirun says so
	wanted := ranksStartInCache || job.WithinAny(cwd, c.closedToSlurm()) && stepsAreChecked(cwd)
	if dir, isSet := os.LookupEnv(workingDirVariable); wanted && isSet && os.Setenv(workingDirVariable, "/") == nil {
		return []string{"--set", workingDirVariable + "=" + dir}
	}
	if wanted && os.Getenv(remoteDirVariable) == "" && os.Setenv(remoteDirVariable, "/") == nil {
		return []string{"--unset", remoteDirVariable}
	}
	return nil
}

// FinishedFile appears in a host's directory when its cache only serves what the launch has left running.
const FinishedFile = "finished"

// IsOver reports whether the launch of c has finished, so that a new `run` or `start` is outside it.
// One of a step's several ranks is still inside, since each cannot start a cache of its own.
func (c Cache) IsOver() bool {
	_, goesOn := os.Lstat(filepath.Join(c.Dir, FinishedFile))
	return goesOn == nil && !hosts.IsOneOfManyRanks()
}
