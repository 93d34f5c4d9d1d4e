package root

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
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
	if pages := r.published(page.Path); len(pages) > 0 && pages[len(pages)-1].Last {
		return fmt.Errorf("the snapshot has no such item as %v", page)
	}
	f.seen = r.Ledger.Fetches(r.id(f.key))
	return r.fromStorage(ctx, f)
}

// published returns the pages of dir that are in the ledger. A refusal is a last page.
func (r *Root) published(dir string) (pages []item.Page) {
	for {
		key := item.ListingOf(dir, uint32(len(pages)))
		value, ok := r.Ledger.Get(r.id(key))
		if !ok {
			return pages
		}
		page, err := item.ReadPage(key, func(item.Key) (item.Answer, error) { return decodePublished(value) })
		page.Last = page.Last || err != nil
		pages = append(pages, page)
	}
}

// isRuledOut reports whether f is for a name that the published listing of its huge directory lacks. Lookups
// do not wait for such a listing, but it settles those that a change of the directory has left unvalidated.
func (r *Root) isRuledOut(f *fetch) bool {
	if f.basePath == f.key.Path || !storage.IsHuge(f.base) {
		return false
	}
	unlock, err := r.lock(r.ctx, note("names")) // so that only one is decoded at a time
	if err != nil {
		return false
	}
	defer unlock()
	if r.huge.dir != f.basePath {
		names, err := item.ReadListing(f.basePath, func(key item.Key) (item.Answer, error) {
			if value, ok := r.Ledger.Get(r.id(key)); ok {
				return decodePublished(value)
			}
			return item.Answer{}, ErrUnwanted
		})
		if err != nil {
			return false
		}
		r.huge = hugeListing{f.basePath, names}
	}
	return r.huge.names.RulesOut(path.Base(f.key.Path))
}

type hugeListing struct {
	dir   string
	names item.Listing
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
	from, earlier := r.bookmark(f.key.Path), r.published(f.key.Path)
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
	publish := func(pages []item.Answer) error {
		for _, page := range pages {
			if err := r.publishPage(item.ListingOf(f.key.Path, f.page), page); err != nil {
				return err
			}
			f.page++
		}
		return nil
	}

	// A directory that shows only now how huge it is gets an empty first page, so that lookups do not wait for the rest.
	huge := storage.IsHuge(f.base) || len(earlier) > 0 && earlier[0].MarksHuge()
	var failed error
	emit := func(run item.Dirents, reached storage.Bookmark) error {
		if run = unseen(run); len(run) > 0 || !huge {
			huge, failed = true, publish(run.Pages(false))
		}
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
	return pages[len(pages)-1], publish(pages[:len(pages)-1])
}

// publishPage publishes and caches a page that later ones build on. It fails if
// another root has published a different one meanwhile.
func (r *Root) publishPage(key item.Key, page item.Answer) error {
	value := encodePublished(page)
	first, err := r.Ledger.Publish(r.ctx, r.id(key), value)
	if err != nil {
		return err
	}
	if !bytes.Equal(first, value) {
		return ledger.ErrConflict
	}
	return r.cache(key, page)
}
