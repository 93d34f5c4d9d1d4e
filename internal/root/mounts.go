package root

import (
	"context"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
)

// A call to a file system that hangs keeps its place in the queue. So that those of one cannot
// shut out all others, what ranks want of another then goes past the queue, through a narrow lane.

// mountLoads counts the fetches that have a place in the queue, by their mounts.
type mountLoads struct {
	mu    sync.Mutex // guards the rest
	all   int
	calls map[string]int
	// moved is when one last came or went.
	moved time.Time
}

func (m *mountLoads) add(point string, calls int, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.calls == nil {
		m.calls = map[string]int{}
	}
	m.all, m.calls[point], m.moved = m.all+calls, m.calls[point]+calls, now
}

func (m *mountLoads) elsewhere(point string) (calls int, moved time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.all - m.calls[point], m.moved
}

// isShutOut reports whether calls to other mounts than point fill the queue, and none ends for a while.
func (r *Root) isShutOut(point string) bool {
	const standstill = time.Second
	for _, since := r.loads.elsewhere(point); ; {
		if calls, moved := r.loads.elsewhere(point); calls < r.Spec.StorageCalls || moved != since {
			return false
		}
		if r.Scheduler.Now().Sub(since) >= standstill || r.sleep(watchEvery) != nil {
			return true
		}
	}
}

// awaitTurn waits for f's turn at storage, which lasts until leave is first called.
func (r *Root) awaitTurn(ctx context.Context, f *fetch) (leave func(), _ error) {
	point := r.Storage.MountOf(f.key.Path)
	if f.urgency == item.Demand && r.isShutOut(point) {
		leave, err := r.joinLane(ctx, "mount "+point, f)
		if err != nil {
			leave()
		}
		return leave, err
	}
	leaveQueue, err := r.queue.enter(ctx, r.priority(f), f.key, func() { r.reserve(f) })
	if err != nil {
		return nil, err
	}
	r.loads.add(point, 1, r.Scheduler.Now())
	return sync.OnceFunc(func() {
		r.loads.add(point, -1, r.Scheduler.Now())
		leaveQueue()
	}), nil
}
