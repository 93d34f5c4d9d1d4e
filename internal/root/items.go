package root

import (
	"context"
	"io"
	"sync"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// items gets the root the snapshot's items, as any asker gets them: through the cache,
// which calls Fetch for those that it lacks. It is a view.Items, so the root resolves
// paths with the same code as a mount.
type items struct {
	root    *Root
	urgency item.Urgency
}

func (r *Root) items(urgency item.Urgency) items { return items{r, urgency} }

// Items returns the job's items, asked for with one urgency. It works on any node.
func (r *Root) Items(urgency item.Urgency) view.Items { return r.items(urgency) }

func (s items) Whole(ctx context.Context, key item.Key) (item.Answer, error) {
	for { // it may be evicted again before it is read
		if err := s.root.Cache.Await(ctx, key, s.urgency); err != nil {
			return item.Answer{}, err
		}
		if answer, ok := s.root.Cache.Read(key); ok {
			return answer, nil
		}
	}
}

func (s items) Entry(ctx context.Context, path string) (item.Entry, error) {
	answer, err := s.Whole(ctx, item.EntryOf(path))
	if err != nil {
		return item.Entry{}, err
	}
	return answer.Entry()
}

func (s items) Listing(ctx context.Context, dir string) (item.Listing, error) {
	return item.ReadListing(dir, func(key item.Key) (item.Answer, error) { return s.Whole(ctx, key) })
}

func (s items) ReadAt(ctx context.Context, key item.Key, p []byte, off int) error {
	answer, err := s.Whole(ctx, key)
	switch {
	case err != nil:
		return err
	case answer.Errno != 0:
		return answer.Err()
	case off+len(p) > len(answer.Body):
		return io.ErrUnexpectedEOF
	}
	copy(p, answer.Body[off:])
	return nil
}

// Prefetch does nothing: the root reads no file of its own that is large.
func (items) Prefetch(item.Key) {}

// realPath returns p with its symlinks resolved.
func (s items) realPath(ctx context.Context, p string) (string, error) {
	top, err := view.Live(ctx, s)
	if err != nil {
		return "", err
	}
	return view.RealPath(ctx, top, p)
}

// A directory is a decoded entry and listing, which each fetch of a child needs.
type directory struct {
	entry item.Entry
	// listed says that names is the directory's whole content in the snapshot.
	listed bool
	names  item.Listing

	mu sync.Mutex // guards pages
	// pages has what is published of its listing, if it is not listed.
	pages []item.Page
}

func (d *directory) has(name string) bool {
	_, ok := d.names.Index(name)
	return ok
}

func (s items) directory(ctx context.Context, dir string) (*directory, error) {
	if d, ok := s.root.dirs.Get(dir); ok {
		return d, nil
	}
	entry, err := s.Entry(ctx, dir)
	if err != nil {
		return nil, err
	}
	d := &directory{entry: entry}
	if entry.IsDir() && !entry.ByName {
		// All who have waited for the listing go on together, and only one is to decode it.
		if err := s.root.Cache.Await(ctx, item.ListingOf(dir, 0), s.urgency); err != nil {
			return nil, err
		}
		unlock, err := s.root.lock(ctx, note("names "+dir))
		if err != nil {
			return nil, err
		}
		defer unlock()
		if d, ok := s.root.dirs.Get(dir); ok {
			return d, nil
		}
		d.names, err = item.ReadModestListing(dir, func(key item.Key) (item.Answer, error) { return s.Whole(ctx, key) })
		if err != nil && !item.IsRefusal(err) {
			return nil, err
		}
		d.listed = err == nil
	}
	s.root.dirs.Add(dir, d)
	return d, nil
}
