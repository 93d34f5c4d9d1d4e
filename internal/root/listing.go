package root

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync/atomic"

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
	defer r.endLateRun(page.Path)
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

// namesFor returns names of dir, which is d, that show whether it has name in any case. They settle its absence
// only if known is set. A huge directory's never do, since storage may have names that it does not list.
func (r *Root) namesFor(dir string, d *directory, name string) (names item.Listing, known bool) {
	if d.listed {
		return d.names, true
	}
	pages := r.pagesOf(dir, d)
	for _, page := range pages {
		if _, found := page.Names.Index(name); found {
			return page.Names, true
		}
		if page.Names.InAnyCase(name) != "" {
			names = page.Names
		}
	}
	return names, !d.entry.ByName && isWhole(pages) && !hasManyNames(pages)
}

// pagesOf returns what is published of the listing of dir, which is d.
func (r *Root) pagesOf(dir string, d *directory) []item.Page {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pages, _ = r.published(dir, d.pages) // those before a refusal still hold
	return d.pages
}

func hasManyNames(pages []item.Page) bool {
	count := 0
	for _, page := range pages {
		count += len(page.Names)
	}
	return count >= storage.ManyNames
}

// isRuledOut reports whether f is for a name that the published listing of its huge directory lacks.
// That settles a lookup which a change of the directory has left unvalidated.
func (r *Root) isRuledOut(f *fetch) bool {
	if f.parent == nil || !storage.IsHuge(f.base) {
		return false
	}
	pages := r.pagesOf(f.basePath, f.parent)
	return isWhole(pages) && !slices.ContainsFunc(pages, func(p item.Page) bool { return !p.Names.RulesOut(path.Base(f.key.Path)) })
}

// A lateRun is the next names of a listing that has been marked as huge only because it is slow.
type lateRun struct {
	published event
	// lookups counts those that have found no row meanwhile.
	lookups atomic.Int32
}

// awaitNames is namesFor, but of the lookups that a late listing has no row for, it lets only a few pass each run.
// Storage takes those one at a time, and holds up the listing for each. A crowd is served sooner by the listing.
func (r *Root) awaitNames(ctx context.Context, dir string, d *directory, name string) (item.Listing, bool, error) {
	const mayPass = 8
	for {
		next, isLate := r.lateRuns.Load(dir)
		names, known := r.namesFor(dir, d, name)
		if known || !isLate || next.(*lateRun).lookups.Add(1) <= mayPass {
			return names, known, nil
		}
		if err := r.await(ctx, &next.(*lateRun).published); err != nil {
			return nil, false, err
		}
	}
}

// endLateRun wakes the lookups that wait for names of dir.
func (r *Root) endLateRun(dir string) {
	if run, ok := r.lateRuns.LoadAndDelete(dir); ok {
		run.(*lateRun).published.fire(nil)
	}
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
		if f.base.ByName || hasManyNames(earlier) {
			defer r.endLateRun(f.key.Path)
		} else if ending, ok := r.lateRuns.Swap(f.key.Path, new(lateRun)); ok {
			defer ending.(*lateRun).published.fire(nil)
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
