package root

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"kestrel.example/treecache/internal/front/view"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/root/ledger"
)

// pinLimit keeps a hung file system in a search path from holding up the job.
const pinLimit = 15 * time.Second

// pinned is published once the pins are, so that a later root pins nothing.
var pinned = item.Key{Kind: item.KindStart, Path: "/", Index: 1}.ID()

// pin fixes the ancestors and names of the job's pins as they are now, changed
// or not. It comes before any other fetch, and so before any rank.
func (r *Root) pin() error {
	if _, done := r.council.Published(pinned); done {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, pinLimit)
	defer cancel()
	top, err := view.Live(ctx, r.pins())
	if err != nil {
		return err
	}
	var pinning errgroup.Group
	for _, path := range append([]string{"/"}, r.spec.Pins...) {
		pinning.Go(func() error {
			node, err := view.Resolve(ctx, top, path)
			if err == nil && node.Entry().IsDir() && !node.Entry().ByName {
				_, err = node.List(ctx)
			}
			if errors.Is(err, ledger.ErrNotRoot) {
				return err
			}
			if err != nil && !item.IsRefusal(err) {
				slog.Warn("could not pin a path, so changes beside it may make it unreadable", "path", path, "err", err)
			}
			return nil
		})
	}
	if err := pinning.Wait(); err != nil {
		return err
	}
	_, err = r.council.Publish(r.ctx, pinned, []byte{1})
	return err
}

// pins returns a source that pins what it fetches. It goes round the node's
// flights, which may all be waiting for it.
func (r *Root) pins() source {
	var fetching singleflight.Group
	var pins source
	pins = func(ctx context.Context, key item.Key) (item.Answer, error) {
		for {
			if answer, ok, err := r.cache.Read(key); ok || err != nil {
				return answer, err
			}
			id := key.ID()
			outcome := fetching.DoChan(string(id[:]), func() (any, error) {
				return nil, r.obtain(ctx, &fetch{key: key, urgency: item.Demand, pin: true, source: pins})
			})
			select {
			case result := <-outcome:
				if result.Err != nil {
					return item.Answer{}, result.Err
				}
			case <-ctx.Done():
				return item.Answer{}, context.Cause(ctx)
			}
		}
	}
	return pins
}
