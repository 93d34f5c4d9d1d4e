package root

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
)

// A once runs a long task in the background until it has succeeded one time.
type once struct {
	succeeded atomic.Bool
	running   singleflight.Group
}

// wait returns the outcome of the run in progress, which it starts if need be.
// A caller that gives up does not stop the run.
func (o *once) wait(ctx context.Context, task func() error) error {
	if o.succeeded.Load() {
		return nil
	}
	outcome := o.running.DoChan("", func() (any, error) {
		if o.succeeded.Load() {
			return nil, nil
		}
		err := task()
		o.succeeded.Store(err == nil)
		return nil, err
	})
	select {
	case result := <-outcome:
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
