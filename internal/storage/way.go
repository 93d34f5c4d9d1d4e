package storage

import (
	"cmp"
	"context"
	"errors"
	"path"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrel.example/treecache/internal/item"
)

// A Way is the directories above an answer, on a mount that goes by paths. They must be checked after it: see above.go.
// Answers from one directory have equal Ways. The zero Way needs no check.
type Way struct {
	mount *mount
	// dir is the deepest of them.
	dir string
}

// Dir returns the directory that w leads to.
func (w Way) Dir() string { return w.dir }

// ChecksWays reports whether answers about path may have Ways.
func (r *Reader) ChecksWays(path string) bool {
	table, err := r.mounts.current()
	return err == nil && table.covering(path).goesByPaths()
}

// wayTo returns the Way of an answer about name, which is on m.
func (r *Reader) wayTo(m *mount, name string) Way {
	if !m.goesByPaths() || r.pinning || name == m.point || path.Dir(name) == m.point {
		return Way{}
	}
	return Way{m, path.Dir(name)}
}

// checkWay fails if a directory on a way has been moved since the instant. Its looks go side by side.
func (c *call) checkWay(way Way) error {
	if way == (Way{}) {
		return nil
	}
	k := c.newWayCheck([]Way{way})
	k.run(context.WithoutCancel(c.ctx))
	return k.verdict(way)
}

// ErrUnchecked says that nothing was found out about a Way.
var ErrUnchecked = errors.New("the directories above it were not checked")

// A Checker returns the verdict on a Way, of a Round that begins after it is called. With ErrUnchecked it leaves
// the check to the call, which meanwhile holds so many bytes of content, and no descriptor.
type Checker func(way Way, bytes int) error

type checkerKey struct{}

// WithChecker has an entry or a listing that is read under the returned context give its Way to check, at most once.
func WithChecker(ctx context.Context, check Checker) context.Context {
	return context.WithValue(ctx, checkerKey{}, check)
}

// CheckerOf returns the Checker that ctx has, or nil.
func CheckerOf(ctx context.Context) Checker {
	check, _ := ctx.Value(checkerKey{}).(Checker)
	return check
}

// withWay returns attempt followed by the check of the way that it leaves in c.way.
func (c *call) withWay(attempt func() error) func() error {
	check := CheckerOf(c.ctx)
	return func() error {
		c.way = Way{}
		err, verdict := attempt(), ErrUnchecked
		if answered := err == nil || item.IsRefusal(err); answered && check != nil && c.way != (Way{}) {
			verdict, check = check(c.way, c.received), nil
		}
		if errors.Is(verdict, ErrUnchecked) {
			verdict = c.checkWay(c.way)
		}
		return cmp.Or(verdict, c.undoubted(c.way, c.began), err)
	}
}

// undoubted ends the call if its way, which has been checked, may have moved during a read that began then.
func (c *call) undoubted(way Way, began time.Time) error {
	if c.MayHaveMoved(way, began) {
		return hopeless{ErrUnvalidated}
	}
	return nil
}

// A Round is one check of many Ways, which share their looks.
type Round struct {
	Ways []Way
	// AtOnce is the most looks that may be under way.
	AtOnce int
	// Urgent has them go side by side, if there is room for all, and not the deepest first.
	Urgent bool
	// Patience is how long it may wait with no look ending. All its verdicts are then ErrUnchecked.
	Patience time.Duration
}

// Check makes a round's looks, and returns the verdict on each of its Ways. That is nil, a refusal, or a passing failure.
// After nil, an answer still has to pass MayHaveMoved.
func (r *Reader) Check(ctx context.Context, round Round) (verdict func(Way) error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(round.Patience, cancel)
	defer stalled.Stop()
	k := (&call{Reader: r, ctx: ctx}).newWayCheck(round.Ways)
	k.inOrder = !round.Urgent || k.chosen > round.AtOnce
	k.room, k.progressed = semaphore.NewWeighted(int64(round.AtOnce)), func() { stalled.Reset(round.Patience) }
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		k.run(ctx)
	}()
	select {
	case <-ended:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return func(Way) error { return ErrUnchecked }
	}
	return k.verdict
}

// Settle returns nil or a refusal for a Way with that verdict, if need be by trying again, as a call would.
func (r *Reader) Settle(ctx context.Context, way Way, verdict error) error {
	if verdict == nil || item.IsRefusal(verdict) {
		return verdict
	}
	c := &call{Reader: r, ctx: ctx, delivered: true, void: isGone(verdict)}
	return c.run(item.EntryOf(way.dir), func() error { return cmp.Or(c.checkWay(way), c.stillHolds()) })
}
