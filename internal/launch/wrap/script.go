package wrap

import (
	"errors"
	"path/filepath"
	"slices"

	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/launch/hosts"
)

// IsScript reports whether a cache on a is started for something that starts steps itself. The command is nil
// for `start`, and isShell says that its program is a shell or a shell script. Any other command runs as wrapped ranks.
func IsScript(a hosts.Allocation, command []string, isShell bool) bool {
	_, err := cmdline.Parse(command)
	switch {
	case len(command) == 0:
		return true
	case WrapsAll(command):
		return false
	case !errors.Is(err, cmdline.ErrNoLauncher): // a launcher whose ranks cannot be wrapped
		return true
	case !a.Remote() && a.Launcher() == "": // on one machine with no scheduler, all that it starts are its children
		return false
	default:
		return isShell
	}
}

// WrapsAll reports whether only wrapped ranks get the prefix of a cache that is started for command, which is nil
// if there is none. Those start only where the cache is, and are known while they run. But a script can launch past
// its shims, and such a process takes a cache that is absent for missing files, which nobody hears of.
func WrapsAll(command []string) bool {
	_, err := cmdline.Parse(command)
	return err == nil || errors.Is(err, cmdline.ErrNoProgram) || slices.Contains(command, ExecMark)
}

// markedLaunchers are the programs that are known only to pass the ExecMark on. Any other may be a task farm.
var markedLaunchers = []string{"ssh", "aprun", "jsrun"}

// WorksHere reports whether command is no known launcher's line, so that it may use the prefix unwrapped on the machine where it is run.
func WorksHere(command []string) bool {
	if mark := slices.Index(command, ExecMark); mark >= 0 {
		first := cmdline.FirstProgram(command[:mark])
		if first < 0 || slices.Contains(markedLaunchers, filepath.Base(command[first])) {
			return false
		}
	}
	_, err := cmdline.Parse(command)
	return errors.Is(err, cmdline.ErrNoLauncher)
}

// ErrOutsideHosts refuses such a command on a machine such as a login node.
var ErrOutsideHosts = errors.New("this machine is none of the job's hosts, so this command would find no files under the prefix; " +
	"run it on one of them, as with sbatch, or " + EachStep)

// EachStep is the remedy for a command whose ranks are not wrapped.
const EachStep = "put `treecache run --` directly before each srun or mpiexec, or before ssh, aprun or jsrun with " + ExecMark + " before their program"
