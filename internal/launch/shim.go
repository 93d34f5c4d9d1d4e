package launch

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
)

// launchers are the programs for which a script finds a shim on its PATH. A shim is
// this program under that name, and wraps the ranks as `treecache run` would.
var launchers = []string{"srun", "mpiexec", "mpirun"}

// submitters have shims too, since they hand the environment to a later job, which must
// not look for programs in this one's directories. Anybody can make those again.
var submitters = []string{"sbatch", "salloc", "qsub"}

// shimDir matches the shims of any launch.
var shimDir = regexp.MustCompile(`/treecache-job-\d+-\w+-launcher/bin$`)

// wrap puts wrapper before the ranks' program in a launcher's line, which may itself follow
// a command such as env or timeout.
func wrap(command, wrapper []string) ([]string, error) {
	for i := range command {
		wrapped, err := cmdline.Wrap(command[i:], wrapper)
		if !errors.Is(err, cmdline.ErrNoLauncher) {
			return slices.Concat(command[:i], wrapped), err
		}
		if !slices.Contains(job.ExecWrappers, filepath.Base(command[0])) {
			break
		}
	}
	return nil, cmdline.ErrNoLauncher
}

func (c Cache) shims() string { return filepath.Join(c.launcherDir(), "bin") }

// makeShims makes one for each launcher and submitter that this machine has.
func (c *Cache) makeShims(program string) error {
	// A PATH can outlive the shims, in a process that is left behind or a job that was submitted past them. So it
	// leads there through a directory that only the user can enter, and that is gone once this process has ended.
	self, err := os.Readlink("/proc/self")
	if err != nil {
		return err
	}
	c.ShimPath = "/proc/" + self + "/fd/../../.." + c.shims()
	err = os.Mkdir(c.shims(), 0o700)
	for _, name := range slices.Concat(launchers, submitters) {
		if _, absent := exec.LookPath(name); absent == nil && err == nil {
			err = os.Symlink(program, filepath.Join(c.shims(), name))
		}
	}
	return err
}

// IsShim reports whether this process is a shim.
func IsShim() bool {
	return slices.Contains(slices.Concat(launchers, submitters), filepath.Base(os.Args[0]))
}

// LeaveShims takes all shims off PATH, where a launcher's name then leads to the real one. It returns the
// cache whose shims they were, or false if they were inherited from another job or this is a submitter.
func LeaveShims() (c Cache, ours bool) {
	c, ours = cacheInEnviron()
	dirs := filepath.SplitList(os.Getenv("PATH"))
	ours = ours && slices.ContainsFunc(dirs, func(dir string) bool { return filepath.Clean(dir) == c.shims() })
	_ = os.Setenv("PATH", strings.Join(slices.DeleteFunc(dirs, shimDir.MatchString), ":")) // it was a valid value
	if !slices.Contains(submitters, filepath.Base(os.Args[0])) {
		return c, ours
	}
	for _, name := range []string{orteAgent, prteAgent} {
		if strings.Contains(os.Getenv(name), programName+" exec ") {
			_ = os.Unsetenv(name)
		}
	}
	return c, false
}
