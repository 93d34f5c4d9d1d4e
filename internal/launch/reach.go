package launch

import (
	"context"
	"errors"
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

// lateWait is about as long as a wrapped rank would wait for a late host.
const lateWait = 25 * time.Second

// awaitStragglers waits for the hosts that may still become ready.
func (f *Fleet) awaitStragglers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lateWait)
	defer cancel()
	for ; ; time.Sleep(pollEvery) {
		if _, pending := f.tracker.sift(f.hosts, ready); pending == 0 || ctx.Err() != nil {
			return
		}
	}
}
