package root

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/storage"
)

// A listing is one fetch, counted as its first page's, that yields many pages. A
// huge directory can take storage longer than a rank's deadline. Its names are then
// published in runs as they come, in storage's order, and a root that finds a listing unfinished goes
// on from the last run's bookmark, or else reads it again, and publishes the names that are left.

// fetchPage caches a page of a listing that the ledger did not have.
func (r *Root) fetchPage(ctx context.Context, f *fetch) error {
	page := f.key
	f.key.Index = 0
	// Whoever has the lock answers those who wait for a page, by caching it.
	unlock, err := r.lock(ctx, f.key)
	if err != nil {
		return err
	}
	defer unlock()
	if value, ok := r.Ledger.Get(r.id(page)); ok {
		return r.cachePublished(page, value)
	}
	if pages, refusal := r.published(page.Path, nil); refusal != nil || isWhole(pages) {
		return fmt.Errorf("the snapshot has no such item as %v", page)
	}
	f.seen = r.Ledger.Fetches(r.id(f.key))
	return r.fromStorage(ctx, f)
}

// published adds the later pages of dir that are in the ledger to pages. It returns a refusal that ends them.
func (r *Root) published(dir string, pages []item.Page) ([]item.Page, error) {
	for {
		key := item.ListingOf(dir, uint32(len(pages)))
		value, ok := r.Ledger.Get(r.id(key))
		if !ok {
			return pages, nil
		}
		page, err := item.ReadPage(key, func(item.Key) (item.Answer, error) { return decodePublished(value) })
		if err != nil {
			return pages, err
		}
		pages = append(pages, item.Page{Names: page.Names, Last: page.Last})
	}
}

func isWhole(pages []item.Page) bool { return len(pages) > 0 && pages[len(pages)-1].Last }

// namesFor returns names of dir, which is d, that show whether it has name in any case. No lookup
// waits for a huge directory's listing, so known is false unless the pages that are published settle it.
func (r *Root) namesFor(dir string, d *directory, name string) (names item.Listing, known bool) {
	if d.listed || !d.entry.ListsAll() {
		return d.names, d.listed
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pages, _ = r.published(dir, d.pages) // those before a refusal still hold
	for _, page := range d.pages {
		if _, found := page.Names.Index(name); found {
			return page.Names, true
		}
		if page.Names.InAnyCase(name) != "" {
			names = page.Names
		}
	}
	return names, isWhole(d.pages)
}

// bookmarkOf is the note of how far the published pages of dir reach.
func bookmarkOf(dir string) item.Key { return note("bookmark " + dir) }

func (r *Root) bookmark(dir string) storage.Bookmark {
	value, _ := r.Ledger.Get(r.id(bookmarkOf(dir)))
	v := wire.NewReader(value) // which gives zeros if there is none
	return storage.Bookmark{Offset: v.Int(), Name: v.Text()}
}

// readListing lists f's directory, publishes all pages but the last, and returns that.
func (r *Root) readListing(ctx context.Context, f *fetch) (item.Answer, error) {
	from := r.bookmark(f.key.Path)
	earlier, _ := r.published(f.key.Path, nil) // fetchPage has found no refusal
	f.page = uint32(len(earlier))
	// unseen leaves out names that are published, since storage may also repeat one.
	unseen := func(names item.Dirents) item.Dirents {
		names, sorted := names.Distinct()
		names = slices.DeleteFunc(names, func(n item.Name) bool {
			return slices.ContainsFunc(earlier, func(p item.Page) bool { _, ok := p.Names.Index(n.Name); return ok })
		})
		earlier = append(earlier, item.Page{Names: sorted})
		return names
	}

	// A directory that shows only now how huge it is gets an empty first page, so that lookups do not wait for the rest.
	huge := storage.IsHuge(f.base) || len(earlier) > 0 && earlier[0].MarksHuge()
	var failed error
	emit := func(run item.Dirents, reached storage.Bookmark) error {
		var pages []item.Answer
		if !huge {
			huge, pages = true, item.Dirents(nil).Pages(false)
		}
		if run = unseen(run); len(run) > 0 {
			pages = append(pages, run.Pages(false)...)
		}
		failed = r.publishPages(f, pages)
		if failed == nil {
			failed = r.Ledger.Put(r.id(bookmarkOf(f.key.Path)), wire.Writer(nil).Int(reached.Offset).Text(reached.Name))
		}
		return failed
	}
	names, err := r.Storage.ListingInRuns(ctx, f.key.Path, f.base, storage.Runs{Emit: emit, Every: r.Spec.Patience() / 3, From: from, OnlyIfMany: !huge})
	if !huge {
		names = item.Dirents(names.Listing())
	}
	if refusal, ok := errors.AsType[*item.Refusal](err); ok {
		return refusal.Answer(), nil
	}
	if err != nil {
		return item.Answer{}, cmp.Or(failed, err)
	}
	pages := unseen(names).Pages(true)
	return pages[len(pages)-1], r.publishPages(f, pages[:len(pages)-1])
}

// publishPages publishes f's next pages, which later ones build on. It fails if another root has published a different one
// meanwhile. None is cached before all are published, so that the lookups which have waited for the first find their rows.
func (r *Root) publishPages(f *fetch, pages []item.Answer) error {
	keyOf := func(i int) item.Key { return item.ListingOf(f.key.Path, f.page+uint32(i)) }
	for i, page := range pages {
		value := encodePublished(page)
		first, err := r.Ledger.Publish(r.ctx, r.id(keyOf(i)), value)
		if err != nil {
			return err
		}
		if !bytes.Equal(first, value) {
			return ledger.ErrConflict
		}
	}
	for i, page := range pages {
		if err := r.cache(keyOf(i), page); err != nil {
			return err
		}
	}
	f.page += uint32(len(pages))
	return nil
}
