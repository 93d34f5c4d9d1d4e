package mount

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// grain is how much longer than its patience a request may be given.
	grain = 250 * time.Millisecond
	// retryWithin is how soon after a failure the same question counts as a retry.
	retryWithin = time.Second
)

// deadlines hands out requests' contexts. Requests that arrive within one grain
// share a context, so that most cost no timer and no allocation.
type deadlines struct {
	patience time.Duration
	// beforeWait is called when a request is about to wait.
	beforeWait func()
	latest     atomic.Pointer[deadline]

	mu       sync.RWMutex // guards failures
	failures []failure    // oldest first
}

// A question is what a request asks of an inode: a name, a range of bytes, or
// with neither, about the inode itself.
type question struct {
	inode    uint64
	name     string
	off, end uint64
}

type failure struct {
	question
	at time.Time
}

// expired lets a request have what is at hand, and wait for nothing.
var expired = func() context.Context {
	ctx, cancel := context.WithDeadline(context.Background(), time.Time{})
	cancel()
	return ctx
}()

// failed notes that q has just been answered with an error.
//
// The kernel asks again at once for a page that it failed to read ahead, and so
// does each rank that was queued for the same page or name. They have had their
// wait already, so those requests get no new one.
func (ds *deadlines) failed(q question) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for len(ds.failures) > 0 && time.Since(ds.failures[0].at) > retryWithin {
		ds.failures = ds.failures[1:]
	}
	if !ds.repeats(q) {
		ds.failures = append(ds.failures, failure{q, time.Now()})
	}
}

// repeats reports whether q is part of a question that just failed. ds.mu is held.
func (ds *deadlines) repeats(q question) bool {
	for _, f := range ds.failures {
		if f.inode == q.inode && f.name == q.name && f.off <= q.off && q.end <= f.end && time.Since(f.at) <= retryWithin {
			return true
		}
	}
	return false
}

// A deadline is the context of requests.
type deadline struct {
	context.Context
	cancel     context.CancelFunc // never called: the timer frees the context
	made       time.Time
	beforeWait func()
}

// Done shows that a request is about to wait: no wait that keeps the deadline
// can do without it, and nothing else needs it.
func (d *deadline) Done() <-chan struct{} {
	d.beforeWait()
	return d.Context.Done()
}

// next returns the context for a request that has just arrived.
func (ds *deadlines) next(q question) context.Context {
	ds.mu.RLock()
	retry := ds.repeats(q)
	ds.mu.RUnlock()
	if retry {
		return expired
	}
	if d := ds.latest.Load(); d != nil && time.Since(d.made) < grain {
		return d
	}
	d := &deadline{made: time.Now(), beforeWait: ds.beforeWait}
	d.Context, d.cancel = context.WithDeadline(context.Background(), d.made.Add(ds.patience+grain))
	ds.latest.Store(d)
	return d
}
