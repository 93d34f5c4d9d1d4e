package root

import (
	"container/list"
	"context"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
)

// A load is what a fetch mainly takes from storage. Neither kind waits for the
// other, so that slow reads leave no operations unused.
type load uint8

const (
	operations load = iota // an entry or a listing
	bandwidth              // a chunk
	loads
)

func loadOf(key item.Key) load {
	if key.Kind == item.KindChunk {
		return bandwidth
	}
	return operations
}

// calmFetches is how many fetches without a demand earn those ahead one more at a time.
const calmFetches = 32

// A queue admits fetches to storage: the most urgent first, and of those the oldest.
type queue struct {
	// calls is the most fetches at once, and early the most that no rank waits for.
	calls, early int

	mu      sync.Mutex // guards the fields below
	pace    pace
	inflow  inflow
	running [loads]int
	// sinceDemand counts the fetches admitted since the last that a rank waited for.
	sinceDemand int
	waiting     [item.Urgencies][loads]list.List // of chan struct{}, closed on admission
}

// newQueue returns a queue that runs at most calls fetches.
func newQueue(calls int) *queue {
	early := calls - calls/8
	return &queue{calls: calls, early: early, pace: newPace(early), inflow: newInflow(calls)}
}

// hasRoom reports whether another fetch may start. What is not needed at once
// gets only the room that costs ranks nothing.
func (q *queue) hasRoom(u item.Urgency, l load) bool {
	running := q.running[operations] + q.running[bandwidth]
	if u == item.Demand {
		return running < q.calls
	}
	return running < q.early && q.running[l] < q.limit(u, l)
}

func (q *queue) limit(u item.Urgency, l load) int {
	margin := q.calls - q.early
	switch {
	case l == bandwidth:
		return q.inflow.limit()
	case u == item.Ahead:
		// Once ranks have stopped waiting, a margin against jitter costs nothing.
		return q.pace.limit() + min(q.sinceDemand/calmFetches, margin)
	case u == item.Guess:
		return max(q.calls/2, 1)
	}
	// While ranks take most of a tree, it matters more that storage never idles.
	return min(q.pace.limit()+margin, q.limit(item.Guess, l))
}

// timedStat notes how long storage took over a stat.
func (q *queue) timedStat(took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.pace.note(took, q.running[operations], q.running[bandwidth])
	q.admit()
}

// timedChunk notes how long storage took over a whole chunk.
func (q *queue) timedChunk(took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.inflow.note(took)
}

// enter waits for a turn, which lasts until leave is called.
func (q *queue) enter(ctx context.Context, u item.Urgency, l load) (leave func(), err error) {
	admitted, line := make(chan struct{}), &q.waiting[u][l]
	q.mu.Lock()
	place := line.PushBack(admitted)
	q.admit()
	q.mu.Unlock()

	select {
	case <-admitted:
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	select {
	case <-admitted:
		return func() { q.leave(l) }, nil
	default:
		line.Remove(place)
		return nil, context.Cause(ctx)
	}
}

func (q *queue) leave(l load) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.running[l]--
	q.admit()
}

func (q *queue) admit() {
	for u := range item.Urgencies {
		for l := range loads {
			for line := &q.waiting[u][l]; line.Len() > 0 && q.hasRoom(u, l); q.running[l]++ {
				close(line.Remove(line.Front()).(chan struct{}))
				if q.sinceDemand++; u == item.Demand {
					q.sinceDemand = 0
				}
			}
		}
	}
}

func (q *queue) length() (n int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for u := range q.waiting {
		for l := range loads {
			n += q.waiting[u][l].Len()
		}
	}
	return n
}
