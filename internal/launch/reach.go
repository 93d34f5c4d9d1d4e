package launch

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"kestrel.example/treecache/internal/launch/wrap"
)

// checkBrokenHosts refuses a launch if a host is known to be up without its cache. Even a wrapped rank can send a worker there, which leaves no sign.
func (f *Fleet) checkBrokenHosts() error {
	if gap := f.desk.Job().Gap(); gap != "" {
		return fmt.Errorf("%s, and this command could use the prefix there; mend that, or leave the host out of the job, as with sbatch --exclude", gap)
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
	_, err := os.Stat(filepath.Join(f.Dir, wrap.ReadyFile))
	return err != nil && wrap.WorksHere(f.command) && !f.OnSite()
}

// lateWait is about as long as a wrapped rank would wait for a late host.
const lateWait = 25 * time.Second

// awaitStragglers waits for the hosts that may still become ready, if the command could not wait for them itself.
func (f *Fleet) awaitStragglers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lateWait)
	defer cancel()
	needsAll := !f.allWrapped || f.CachesDaemonsOf(f.command)
	for ; needsAll || f.lacksOwnHost(); time.Sleep(pollEvery) {
		if _, pending := f.tracker.sift(f.hosts, ready); pending == 0 || ctx.Err() != nil {
			return
		}
	}
}
