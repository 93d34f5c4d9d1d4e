package mount

import (
	"context"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/client"
	"kestrel.example/treecache/internal/view"
)

// A hold is the time from the job's opening until its ranks may start. In most jobs that is none.
type hold struct {
	item.Opening
	// ctx ends with it, and then err says why ranks may not start.
	ctx context.Context
	err error
}

// awaitOpen returns once this node may read the job's snapshot.
func awaitOpen(ctx context.Context, items *client.Client, hasServed bool) (_ *hold, err error) {
	var opening item.Opening
	if !hasServed {
		opening, err = items.AwaitOpen(ctx)
	}
	held, end := context.WithCancel(context.WithoutCancel(ctx))
	h := &hold{Opening: opening, ctx: held}
	if !opening.Held {
		end()
		return h, err
	}
	go func() {
		defer end()
		h.err = items.AwaitStart(ctx)
	}()
	return h, err
}

// wait returns when ranks may start, or why they never will.
func (h *hold) wait() error {
	<-h.ctx.Done()
	return h.err
}

// outlast calls read, and again after the hold if it has failed. A read has a deadline, but a hold outlasts a failure of storage.
func (h *hold) outlast(read func() error) error {
	if err := read(); err == nil || !h.Held {
		return err
	}
	if err := h.wait(); err != nil {
		return err
	}
	return read()
}

// unmounted is the kernel of a plan that has no mount, and so only brings items to the node's cache.
type unmounted struct{}

func (unmounted) LookUp(view.Paths) bool { return true }

func (unmounted) Fill(files []view.File, store func([]view.Blank)) {
	store(make([]view.Blank, len(files)))
}
