package root

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A read has queued if it took longer than briefRead, and so many times the quickest.
	briefRead    = 100 * time.Millisecond
	queuedFactor = 4
	// inflowShares is divided among the reads that are let in.
	inflowShares = 1 << 20
)

// An inflow lets in no more reads of chunks ahead of ranks than fill the path
// from storage. More would share that path, and end late and out of order, while
// the trees and the ranks wait for the oldest.
type inflow struct {
	least, most float64
	shares      *semaphore.Weighted

	mu       sync.Mutex // guards the fields below
	depth    float64
	quickest time.Duration
}

func newInflow(calls int) *inflow {
	least := max(float64(calls)*3/8, 1)
	return &inflow{least: least, most: float64(calls), depth: least, shares: semaphore.NewWeighted(inflowShares)}
}

// enter waits for a turn, which lasts until leave is called.
func (i *inflow) enter(ctx context.Context) (leave func(), err error) {
	i.mu.Lock()
	share := int64(inflowShares / i.depth)
	i.mu.Unlock()
	if err := i.shares.Acquire(ctx, share); err != nil {
		return nil, err
	}
	return func() { i.shares.Release(share) }, nil
}

// timed notes how long storage took over a whole chunk.
func (i *inflow) timed(took time.Duration) {
	const step = 0.25
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.quickest == 0 || took < i.quickest {
		i.quickest = took
	}
	if took > max(briefRead, queuedFactor*i.quickest) {
		i.depth = max(i.depth-4*step, i.least)
	} else {
		i.depth = min(i.depth+step, i.most)
	}
}
