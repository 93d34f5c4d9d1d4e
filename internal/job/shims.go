package job

import (
	"os"
	"regexp"
	"slices"
)

// HostShims is where a launch's directory on each host has the shims for ranks. It is not in the mount, where a search of PATH would fail with the mount process.
const HostShims = "/shims"

// ShimDir matches those of any launch, and the directory in which it has its shims for a script.
var ShimDir = regexp.MustCompile(`/treecache-job-\d+-\w+(-launcher/bin|` + HostShims + `)$`)

// WrapsWorkers reports whether a launch's directory has a shim for the scheduler's launcher.
func WrapsWorkers(dir string) bool {
	return slices.ContainsFunc([]string{"/srun", "/flux"}, func(name string) bool {
		_, none := os.Lstat(dir + HostShims + name)
		return none == nil
	})
}

// ThroughSelf returns a name for the shims in dir. A PATH can outlive them, in a process that is left behind or a job that was submitted
// past them. So it leads there through a directory that only the user can enter, and that is gone once this process has ended.
func ThroughSelf(dir string) (string, error) {
	self, err := os.Readlink("/proc/self")
	return "/proc/" + self + "/fd/../../.." + dir, err
}
