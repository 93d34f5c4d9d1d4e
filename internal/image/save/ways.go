package save

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/storage"
)

// On storage that goes by paths, an answer is validated only by looks at the directories above it. Nothing that a source
// has read is used before the end, so its entries and listings are taken at once, and a later round of looks validates them all.

// roundEvery is the pause between rounds. One at the end would do, but for a directory that is swapped and then gains a name, which hides the swap.
const roundEvery = time.Second

// unchecked holds the ways of the answers that no round has covered, each with a time before the first of their reads.
type unchecked struct {
	mu   sync.Mutex // guards ways
	ways map[storage.Way]time.Time

	checking sync.Mutex // is held during a round, and guards failure
	failure  error
}

// checkLater has the ways of calls under the returned context left to checkWays.
func (s *source) checkLater(ctx context.Context) context.Context {
	began := time.Now()
	return storage.WithChecker(ctx, func(way storage.Way, _ int) error {
		s.unchecked.mu.Lock()
		defer s.unchecked.mu.Unlock()
		if first, ok := s.unchecked.ways[way]; !ok || began.Before(first) {
			s.unchecked.ways[way] = began
		}
		return nil
	})
}

// watchWays calls checkWays now and then, until ctx ends.
func (s *source) watchWays(ctx context.Context) {
	for ctx.Err() == nil && s.checkWays(ctx) == nil {
		time.Sleep(roundEvery)
	}
}

// checkWays validates all answers so far. It must succeed before any is used. Once it has failed, it always does.
func (s *source) checkWays(ctx context.Context) error {
	u := &s.unchecked
	u.checking.Lock()
	defer u.checking.Unlock()
	u.mu.Lock()
	ways := maps.Clone(u.ways)
	clear(u.ways)
	u.mu.Unlock()
	verdict := s.Check(ctx, storage.Round{Ways: slices.Collect(maps.Keys(ways)), AtOnce: s.limits.Calls, Patience: time.Hour})
	for way, began := range ways {
		if u.failure != nil || ctx.Err() != nil {
			break
		}
		u.failure = s.Settle(ctx, way, verdict(way))
		if errors.Is(u.failure, syscall.ESTALE) || s.MayHaveMoved(way, began) {
			u.failure = s.changed(way.Dir())
		}
	}
	u.failure = cmp.Or(u.failure, context.Cause(ctx))
	return u.failure
}
