package root

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/root/ledger"
	"kestrel.example/treecache/internal/root/storage"
)

// A listing is one fetch, counted as its first page's, that yields many pages. A
// huge directory can take storage longer than a rank's deadline. Its names are then
// published in runs as they come, and a root that finds a listing unfinished goes
// on from the last run's bookmark, or else reads it again, and publishes the names that are left.

// obtainPage caches a page of a listing.
func (r *Root) obtainPage(ctx context.Context, f *fetch) error {
	page := f.key
	if value, ok := r.ledger.Get(page.ID()); ok {
		return r.addPublished(page, value)
	}
	// Whoever has the lock answers those who wait for a page, by caching it.
	unlock, err := r.listers.lock(ctx, page.Path)
	if err != nil {
		return err
	}
	defer unlock()
	for f.key.Index = 0; ; {
		if value, ok := r.ledger.Get(page.ID()); ok {
			return r.addPublished(page, value)
		}
		pages := r.published(page.Path)
		if len(pages) > 0 && pages[len(pages)-1].Last {
			return fmt.Errorf("the snapshot has no such item as %v", page)
		}
		// No node can have a page that the ledger lacks, so there is nothing to search for.
		if err := r.fromStorage(ctx, f, r.ledger.Fetches(f.key.ID())); !errors.Is(err, ledger.ErrConflict) {
			return err
		}
	}
}

// published returns the pages of dir that are in the ledger. A refusal is a last page.
func (r *Root) published(dir string) (pages []item.Page) {
	for {
		key := item.ListingOf(dir, uint32(len(pages)))
		value, ok := r.ledger.Get(key.ID())
		if !ok {
			return pages
		}
		page, err := item.ReadPage(key, func(item.Key) (item.Answer, error) { return decodePublished(value) })
		page.Last = page.Last || err != nil
		pages = append(pages, page)
	}
}

// bookmarkOf is the note of how far the published pages of dir reach.
func bookmarkOf(dir string) item.ID { return noteID("bookmark " + dir) }

func (r *Root) bookmark(dir string) storage.Bookmark {
	value, _ := r.ledger.Get(bookmarkOf(dir))
	v := wire.NewReader(value) // which gives zeros if there is none
	return storage.Bookmark{Offset: v.Int(), Name: v.Text()}
}

// readListing lists f's directory, publishes all pages but the last, and returns that.
func (r *Root) readListing(ctx context.Context, f *fetch, dir item.Entry) (item.Answer, error) {
	from, earlier := r.bookmark(f.key.Path), r.published(f.key.Path)
	f.page = uint32(len(earlier))
	// unseen leaves out names that are published, since storage may also repeat one.
	unseen := func(names item.Listing) item.Listing {
		if len(earlier) == 0 {
			return names
		}
		return slices.DeleteFunc(slices.Clone(names), func(n item.Name) bool {
			return slices.ContainsFunc(earlier, func(p item.Page) bool { _, ok := p.Names.Index(n.Name); return ok })
		})
	}
	publish := func(pages []item.Answer) error {
		for _, page := range pages {
			if err := r.addOwn(item.ListingOf(f.key.Path, f.page), page); err != nil {
				return err
			}
			f.page++
		}
		return nil
	}

	var (
		names       item.Listing
		err, failed error
	)
	if dir.ByName {
		emit := func(run item.Listing, reached storage.Bookmark) error {
			if run = unseen(run); len(run) > 0 {
				earlier = append(earlier, item.Page{Names: run})
				failed = publish(run.Pages(false))
			}
			if failed == nil {
				failed = r.ledger.Put(bookmarkOf(f.key.Path), wire.Writer(nil).Int(reached.Offset).Text(reached.Name))
			}
			return failed
		}
		names, err = r.storage.ListingInRuns(ctx, f.key.Path, dir, storage.Runs{Emit: emit, Every: r.spec.Patience() / 3, From: from})
	} else {
		names, err = r.storage.Listing(ctx, f.key.Path, dir)
	}
	if refusal, ok := errors.AsType[*item.Refusal](err); ok {
		return refusal.Answer(), nil
	}
	if err != nil {
		return item.Answer{}, cmp.Or(failed, err)
	}
	pages := unseen(names).Pages(true)
	return pages[len(pages)-1], publish(pages[:len(pages)-1])
}

// locks lets one goroutine at a time have each name.
type locks struct{ held sync.Map }

func (l *locks) lock(ctx context.Context, name string) (unlock func(), _ error) {
	for released := make(chan struct{}); ; {
		other, taken := l.held.LoadOrStore(name, released)
		if !taken {
			return func() { l.held.Delete(name); close(released) }, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
