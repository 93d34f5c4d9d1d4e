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
	latest atomic.Pointer[deadline]
}

type deadline struct {
	ctx    context.Context
	cancel context.CancelFunc // never called: the timer frees ctx
	made   time.Time
}

// next returns the context for a request that has just arrived.
func (ds *deadlines) next() context.Context {
	if d := ds.latest.Load(); d != nil && time.Since(d.made) < grain {
		return d.ctx
	}
	d := &deadline{made: time.Now()}
	d.ctx, d.cancel = context.WithDeadline(context.Background(), d.made.Add(patience+grain))
	ds.latest.Store(d)
	return d.ctx
}
