package mount

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// patience is how long a request may take, however many items it needs.
	patience = 25 * time.Second
	// grain is how much longer it may be given.
	grain = 250 * time.Millisecond
)

// deadlines hands out requests' contexts. Requests that arrive within one grain
// share a context, so that most cost no timer and no allocation.
type deadlines struct {
	// beforeWait is called when a request is about to wait.
	beforeWait func()
	latest     atomic.Pointer[deadline]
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
func (ds *deadlines) next() context.Context {
	if d := ds.latest.Load(); d != nil && time.Since(d.made) < grain {
		return d
	}
	d := &deadline{made: time.Now(), beforeWait: ds.beforeWait}
	d.Context, d.cancel = context.WithDeadline(context.Background(), d.made.Add(patience+grain))
	ds.latest.Store(d)
	return d
}
