package root

import (
	"context"
	"errors"
	"fmt"
	"path"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/front/view"
	"kestrel.example/treecache/internal/item"
)

// start makes the item that lets ranks start, once the preload is done.
func (r *Root) start(ctx context.Context) error {
	if value, ok := r.council.Published(item.Start.ID()); ok {
		return r.addPublished(item.Start, value)
	}
	var answer item.Answer
	err := r.loading.wait(ctx, r.preload)
	if refusal, ok := errors.AsType[*item.Refusal](err); ok {
		answer = (&item.Refusal{Errno: refusal.Errno, Reason: err.Error()}).Answer()
	} else if err != nil {
		return err
	}
	if err := r.add(item.Start, answer, false); err != nil {
		return err
	}
	go r.prefetch()
	return nil
}

// preload brings all that is under the job's preload paths into its caches.
func (r *Root) preload() error {
	r.preloading.Store(true)
	defer r.preloading.Store(false)
	r.preloadFound.Store(0)
	r.preloadDone.Store(0)
	top, err := view.Live(r.ctx, r.through(item.Ahead))
	if err != nil {
		return err
	}
	for _, p := range r.spec.Preloads {
		dir, err := view.RealPath(r.ctx, top, p)
		if err == nil {
			err = r.preloadTree(dir)
		}
		if err != nil {
			return fmt.Errorf("--preload %q: %w", p, err)
		}
	}
	return nil
}

func (r *Root) preloadFile(ctx context.Context, spawn spawner, file string, entry item.Entry) {
	r.preloadFound.Add(entry.Size)
	if entry.Inline {
		r.preloadDone.Add(entry.Size)
	}
	for index := range entry.Chunks() {
		spawn(func() (err error) {
			if key := item.ChunkOf(file, index); r.council.Fetches(key.ID()) == 0 { // or else an earlier root did
				err = r.cache.Await(ctx, key, item.Ahead)
			}
			r.preloadDone.Add(min(item.ChunkSize, entry.Size-int64(index)*item.ChunkSize))
			return err
		})
	}
}

// A spawner runs a task on another goroutine or, if enough are busy, on this one.
type spawner func(task func() error)

// preloadTree fetches all that is under top, in parallel. It does not follow
// symlinks, and skips what is refused.
func (r *Root) preloadTree(top string) error {
	ctx, stop := context.WithCancelCause(r.ctx)
	defer stop(nil)
	var tasks errgroup.Group
	tasks.SetLimit(2 * r.spec.StorageCalls)
	spawn := func(task func() error) {
		run := func() error {
			if ctx.Err() == nil {
				if err := task(); err != nil && !item.IsRefusal(err) {
					stop(err)
				}
			}
			return nil
		}
		if !tasks.TryGo(run) {
			_ = run() // never fails
		}
	}
	from := r.through(item.Ahead)
	var descend func(string) error
	descend = func(p string) error {
		entry, err := from.Entry(ctx, p)
		if err == nil && entry.IsFile() {
			r.preloadFile(ctx, spawn, p, entry)
		}
		if err != nil || !entry.IsDir() {
			return err
		}
		names, err := from.Listing(ctx, p)
		for _, n := range names {
			spawn(func() error { return descend(path.Join(p, n.Name)) })
		}
		return err
	}
	spawn(func() error { return descend(top) })
	_ = tasks.Wait() // failures stop ctx
	return context.Cause(ctx)
}
