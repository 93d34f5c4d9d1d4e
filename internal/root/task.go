package root

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/item"
)

// A Scheduler runs the root's tasks, and is its clock.
type Scheduler interface {
	Now() time.Time
	// After starts a task once d has passed.
	After(d time.Duration, task func())
	// Wait calls start, and then blocks the calling task until wake has been called or
	// ctx ends. Wake may be called at most once, from anywhere, and does not block.
	Wait(ctx context.Context, start func(wake func())) error
}

// Goroutines is the Scheduler of a real process.
type Goroutines struct{}

// Now is time.Now.
func (Goroutines) Now() time.Time { return time.Now() }

// After runs task in a goroutine.
func (Goroutines) After(d time.Duration, task func()) {
	if d <= 0 {
		go func() { growStack(); task() }()
	} else {
		time.AfterFunc(d, task)
	}
}

// growStack gives a new goroutine at once the stack that a fetch needs. It would otherwise be copied several times, with all its frames.
//
//go:noinline
func growStack() {
	var frame [12 << 10]byte
	runtime.KeepAlive(&frame)
}

// Wait blocks on a channel.
func (Goroutines) Wait(ctx context.Context, start func(wake func())) error {
	woken := make(chan struct{})
	start(func() { close(woken) })
	select {
	case <-woken:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// An event happens once, with an outcome. Any number of tasks may await it.
type event struct {
	mu       sync.Mutex // guards the fields below
	happened bool
	err      error
	waiters  []func()
}

// fire makes e happen, unless it has.
func (e *event) fire(err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.happened {
		e.happened, e.err = true, err
		for _, wake := range e.waiters {
			wake()
		}
	}
}

func (e *event) hasHappened() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.happened
}

// outcome returns nil until e has happened.
func (e *event) outcome() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.err
}

// await returns e's outcome, or why ctx ended first.
func (r *Root) await(ctx context.Context, e *event) error {
	err := r.Scheduler.Wait(ctx, func(wake func()) {
		e.mu.Lock()
		defer e.mu.Unlock()
		if e.happened {
			wake()
		} else {
			e.waiters = append(e.waiters, wake)
		}
	})
	if err != nil {
		return err
	}
	return e.outcome()
}

// spawn starts a task, and returns the event of its end.
func (r *Root) spawn(task func() error) *event {
	ended := new(event)
	r.Scheduler.After(0, func() { ended.fire(task()) })
	return ended
}

// within waits for a task, but no longer than limit. The task then goes on by itself.
func (r *Root) within(ctx context.Context, limit time.Duration, task func() error) error {
	ended := r.spawn(task)
	r.Scheduler.After(limit, func() { ended.fire(context.DeadlineExceeded) })
	return r.await(ctx, ended)
}

func (r *Root) sleep(d time.Duration) error { return r.sleepWithin(r.ctx, d) }

func (r *Root) sleepWithin(ctx context.Context, d time.Duration) error {
	return r.Scheduler.Wait(ctx, func(wake func()) { r.Scheduler.After(d, wake) })
}

// forEach calls do for 0 to n-1 in order, atOnce at a time, and stops at the first failure.
func (r *Root) forEach(n, atOnce int, do func(i int) error) (err error) {
	var next atomic.Int64
	workers := make([]*event, min(n, atOnce))
	for w := range workers {
		workers[w] = r.spawn(func() error {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				if err := do(i); err != nil {
					next.Store(int64(n))
					return err
				}
			}
			return nil
		})
	}
	for _, ended := range workers {
		if failure := r.await(r.ctx, ended); err == nil {
			err = failure
		}
	}
	return err
}

// locks maps each item.Key that a task has locked to the event of its release.
type locks struct{ sync.Map }

// lock is a mutex for each key, which a task may hold while it waits.
func (r *Root) lock(ctx context.Context, key item.Key) (unlock func(), _ error) {
	released := new(event)
	for {
		other, taken := r.locks.LoadOrStore(key, released)
		if !taken {
			return func() { r.locks.Delete(key); released.fire(nil) }, nil
		}
		if err := r.await(ctx, other.(*event)); err != nil {
			return nil, err
		}
	}
}
