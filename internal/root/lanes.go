package root

import (
	"context"
	"sync"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/window"
)

// Some clients validate only one name of a directory at a time, and an order names a directory's files
// together. Left to the queue, they would take all its places and only wait for each other. So they wait
// in their directory's lane first, and the queue's places go to many directories.

// laneWidth is one name that is being validated, and one that is ready to follow.
const laneWidth = 2

// lanes has a window for each directory with names that wait. Its keys are fetches, and its values wake them.
type lanes struct {
	mu   sync.Mutex // guards dirs
	dirs map[string]*window.Queue[*fetch, func()]
}

// enterLane waits for room in the lane of f's directory, if it needs one, and keeps that until leave is called.
func (r *Root) enterLane(ctx context.Context, f *fetch) (leave func(), _ error) {
	if !f.isStat() || f.urgency == item.Demand || f.suffices != nil || !r.Storage.ValidatesInTurn(f.basePath) {
		return func() {}, nil
	}
	return r.joinLane(ctx, f.basePath, f)
}

// joinLane waits for room in the lane of that name. Leave must be called even if it fails.
func (r *Root) joinLane(ctx context.Context, name string, f *fetch) (leave func(), _ error) {
	leave = func() { r.lanes.change(name, func(lane *window.Queue[*fetch, func()]) { lane.Leave(f) }) }
	return leave, r.Scheduler.Wait(ctx, func(wake func()) {
		r.lanes.change(name, func(lane *window.Queue[*fetch, func()]) { lane.Push(f, wake, window.Priority(f.urgency), 1) })
	})
}

// change calls do with a directory's lane, and then wakes those whose turn has come.
func (l *lanes) change(dir string, do func(*window.Queue[*fetch, func()])) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lane := l.dirs[dir]
	if lane == nil {
		lane = new(window.Queue[*fetch, func()])
		l.dirs[dir] = lane
	}
	do(lane)
	for wake, ok := lane.Start(laneWidth); ok; wake, ok = lane.Start(laneWidth) {
		wake()
	}
	if lane.Len() == 0 {
		delete(l.dirs, dir)
	}
}
