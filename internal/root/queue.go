package root

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// A lane is a reason to fetch. Lower ones are served first.
type lane uint8

const (
	demanded lane = iota // a rank waits for it
	imminent             // a rank is about to: the next chunks of a file, or a preload
	foreseen             // ranks will get to it: an import, or part of a recorded order
	likely               // it is in a directory that ranks are reading
	spare                // it may be wanted some time
	lanes
)

// calmFetches is how many fetches without a demand earn the foreseen one more at a time.
const calmFetches = 32

// A queue admits fetches to storage: lane by lane, and in each the oldest first.
type queue struct {
	calls int

	mu      sync.Mutex // guards the fields below
	pace    pace
	running int
	// sinceDemand counts the fetches admitted since the last that a rank waited for.
	sinceDemand int
	waiting     [lanes]list.List // of chan struct{}, closed on admission
}

// newQueue returns a queue that runs at most calls fetches.
func newQueue(calls int) *queue {
	q := &queue{calls: calls}
	q.pace = newPace(q.limit(imminent))
	return q
}

// limit says how few fetches must be running for one in l to start. What is not
// needed at once gets only the room that costs ranks nothing.
func (q *queue) limit(l lane) int {
	switch l {
	case demanded:
		return q.calls
	case imminent:
		return q.calls - q.calls/8
	case likely:
		return max(q.calls/2, 1)
	case foreseen:
		// Once ranks have stopped waiting, a margin against jitter costs nothing.
		return min(q.pace.limit()+min(q.sinceDemand/calmFetches, q.calls/8), q.limit(imminent))
	default:
		// While ranks take most of a tree, it matters more that storage never idles.
		return min(q.pace.limit()+q.calls/8, q.limit(likely))
	}
}

// timed notes how long storage took over a stat.
func (q *queue) timed(took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.pace.note(took, q.running)
	q.admit()
}

// enter waits for a turn, which lasts until leave is called.
func (q *queue) enter(ctx context.Context, l lane) (leave func(), err error) {
	admitted := make(chan struct{})
	q.mu.Lock()
	place := q.waiting[l].PushBack(admitted)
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
		return q.leave, nil
	default:
		q.waiting[l].Remove(place)
		return nil, context.Cause(ctx)
	}
}

func (q *queue) leave() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.running--
	q.admit()
}

func (q *queue) admit() {
	for l := range lanes {
		for line := &q.waiting[l]; line.Len() > 0 && q.running < q.limit(l); q.running++ {
			close(line.Remove(line.Front()).(chan struct{}))
			if q.sinceDemand++; l == demanded {
				q.sinceDemand = 0
			}
		}
	}
}

func (q *queue) length() (n int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for i := range q.waiting {
		n += q.waiting[i].Len()
	}
	return n
}
