package launch

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrel.example/treecache/internal/launch/cmdline"
)

// A Reach says which of a job's processes can name its prefix. A rank that is wrapped starts only where the
// cache is, and is known while it runs. Any other takes a cache that is absent for missing files, and nobody hears of that.
type Reach int

const (
	// OnlyRanks is for a launcher's line, whose ranks are all wrapped.
	OnlyRanks Reach = iota
	// AnyChild is for any other command. It has the shims, but can launch past them.
	AnyChild
	// AnyStep is for `treecache start`, after which a bare srun is not wrapped.
	AnyStep
)

// ReachOf returns the Reach of a cache that is started for command, which is nil if there is none.
func ReachOf(command []string) Reach {
	_, err := cmdline.Parse(command)
	switch {
	case command == nil:
		return AnyStep
	case err == nil || errors.Is(err, cmdline.ErrNoProgram) || slices.Contains(command, ExecMark):
		return OnlyRanks
	}
	return AnyChild
}

// lateWait is about as long as a wrapped rank would wait for a late host.
const lateWait = 25 * time.Second

// awaitStragglers waits for the hosts that may still become ready, and notes those that have not.
func (f *Fleet) awaitStragglers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lateWait)
	defer cancel()
	for ; ; time.Sleep(pollEvery) {
		_, f.late = f.tracker.partition(ready)
		if _, pending := f.tracker.sift(f.late, ready); pending == 0 || ctx.Err() != nil {
			return
		}
	}
}
