package root

import (
	"container/list"
	"context"
	"sync"

	"kestrel.example/treecache/internal/item"
)

// A queue admits fetches to storage: the most urgent first, and then the oldest.
type queue struct {
	// limits says, by urgency, how few fetches must be running for one to start.
	limits [item.Urgencies]int

	mu      sync.Mutex // guards the fields below
	running int
	waiting [item.Urgencies]list.List // of chan struct{}, closed on admission
}

// newQueue returns a queue that runs at most calls fetches. Storage serves
// operations in turn, so each one in flight delays a rank's. The less sure a
// fetch is, the emptier storage must be for it to start.
func newQueue(calls int) *queue {
	return &queue{limits: [...]int{
		item.Demand: calls, item.Ahead: calls - calls/8, item.Guess: max(calls/2, 1), item.Idle: max(calls/6, 1),
	}}
}

// enter waits for a turn, which lasts until leave is called.
func (q *queue) enter(ctx context.Context, urgency item.Urgency) (leave func(), err error) {
	admitted := make(chan struct{})
	q.mu.Lock()
	place := q.waiting[urgency].PushBack(admitted)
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
		q.waiting[urgency].Remove(place)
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
	for urgency := range q.waiting {
		for line := &q.waiting[urgency]; line.Len() > 0 && q.running < q.limits[urgency]; q.running++ {
			close(line.Remove(line.Front()).(chan struct{}))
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
