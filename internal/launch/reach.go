package launch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel.example/treecache/internal/launch/cmdline"
)

// wrapsAll reports whether only wrapped ranks get the prefix of a cache that is started for command, which is nil
// if there is none. Those start only where the cache is, and are known while they run. But a script can launch past
// its shims, and such a process takes a cache that is absent for missing files, which nobody hears of.
func wrapsAll(command []string) bool {
	_, err := cmdline.Parse(command)
	return err == nil || errors.Is(err, cmdline.ErrNoProgram) || slices.Contains(command, ExecMark)
}

// markedLaunchers are the programs that are known only to pass the ExecMark on. Any other may be a task farm.
var markedLaunchers = []string{"ssh", "aprun", "jsrun"}

// worksHere reports whether command is no known launcher's line, so that it may use the prefix unwrapped on the machine where it is run.
func worksHere(command []string) bool {
	if mark := slices.Index(command, ExecMark); mark >= 0 {
		first := cmdline.FirstProgram(command[:mark])
		if first < 0 || slices.Contains(markedLaunchers, filepath.Base(command[first])) {
			return false
		}
	}
	_, err := cmdline.Parse(command)
	return errors.Is(err, cmdline.ErrNoLauncher)
}

// errOutsideHosts refuses such a command on a machine such as a login node.
var errOutsideHosts = errors.New("this machine is none of the job's hosts, so this command would find no files under the prefix; " +
	"run it on one of them, as with sbatch, or " + wrapEachStep)

const wrapEachStep = "put `treecache run --` directly before each srun or mpiexec, or before ssh, aprun or jsrun with " + ExecMark + " before their program"

// checkBrokenHosts refuses a command whose ranks need not be wrapped if a host is known to be up without its cache, since the job would fail at its end.
func (f *Fleet) checkBrokenHosts() error {
	if gap := f.desk.Job().Gap(); gap != "" && !f.allWrapped {
		return fmt.Errorf("%s, and this command could use the prefix there; leave that host out of the job, or %s", gap, wrapEachStep)
	}
	return nil
}

// checkOwnHost refuses a command that works here, if the cache has not started on this machine.
func (f *Fleet) checkOwnHost() error {
	if f.lacksOwnHost() {
		return fmt.Errorf("the cache has not started on this machine, so this command would find no files under the prefix: %s", f.tracker.explain(ready))
	}
	return nil
}

func (f *Fleet) lacksOwnHost() bool {
	_, err := os.Stat(filepath.Join(f.Dir, readyFile))
	return err != nil && worksHere(f.command) && !f.onSite()
}

// lateWait is about as long as a wrapped rank would wait for a late host.
const lateWait = 25 * time.Second

// awaitStragglers waits for the hosts that may still become ready, if the command could not wait for them itself.
func (f *Fleet) awaitStragglers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lateWait)
	defer cancel()
	needsAll := !f.allWrapped || f.cachesDaemonsOf(f.command)
	for ; needsAll || f.lacksOwnHost(); time.Sleep(pollEvery) {
		if _, pending := f.tracker.sift(f.hosts, ready); pending == 0 || ctx.Err() != nil {
			return
		}
	}
}
