package view

import (
	"context"
	"errors"
	"sync"
	"syscall"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"kestrel.example/treecache/internal/item"
)

// MaxNames bounds the decoded listings, at about 60 bytes a name. It is enough
// for a training set of a million files that is opened in shuffled order.
const MaxNames = 1 << 21

// mostParts bounds their number. Each keeps its directory's node, and so costs some 400 bytes however few its names are.
const mostParts = 1 << 15

// A part is one page of a directory's listing, or all of it.
type part struct {
	dir  *liveNode
	page int
}

// With modestPages, a listing that is marked as huge gives item.ErrHuge.
const modestPages, allPages = -2, -1

// listings keeps the most recently used parts decoded, one copy of each. The
// latest one stays whatever its size, since reading a directory takes many calls.
type listings struct {
	items Items
	limit int

	mu     sync.Mutex // guards the fields below
	recent *simplelru.LRU[part, item.Page]
	weight int
	// loading has a channel for each load in progress, which is closed at its end.
	loading map[load]chan struct{}
}

// A load has an urgency, so that no rank waits behind a prefetch.
type load struct {
	part
	urgency item.Urgency
}

func newListings(items Items, limit int) *listings {
	l := &listings{items: items, limit: limit, loading: map[load]chan struct{}{}}
	l.recent, _ = simplelru.NewLRU(mostParts, // fails only for a size below 1
		func(_ part, evicted item.Page) { l.weight -= weigh(evicted) })
	return l
}

// weigh counts a page's names, and its bookkeeping as a few more.
func weigh(page item.Page) int { return len(page.Names) + len(page.Given) + 4 }

// get returns p. Of those who want it at once, one decodes it. If that fails, the
// next tries within its own deadline.
func (l *listings) get(ctx context.Context, p part) (item.Page, error) {
	key := load{p, item.UrgencyOf(ctx)}
	for {
		l.mu.Lock()
		page, ok := l.recent.Get(p)
		other := l.loading[key]
		if !ok && other == nil {
			l.loading[key] = make(chan struct{})
		}
		l.mu.Unlock()
		switch {
		case ok:
			return page, nil
		case other == nil:
			page, err := l.read(ctx, p)
			l.finish(key, page, err == nil)
			return page, err
		}
		select {
		case <-other:
		case <-ctx.Done():
			return l.read(ctx, p) // waits no more, and names the cause
		}
	}
}

// mayBeFile reports whether the decoded listings have a name in dir, as a regular file or with no type.
// If they do not have it, it returns otherwise.
func (l *listings) mayBeFile(dir *liveNode, name string, otherwise bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for p := (part{dir, modestPages}); ; p.page++ {
		page, decoded := l.recent.Peek(p)
		if row, found := page.Names.Find(name); found {
			return row.Type == syscall.DT_REG || row.Type == syscall.DT_UNKNOWN
		}
		if !decoded && p.page > allPages {
			return otherwise
		}
	}
}

func (l *listings) read(ctx context.Context, p part) (item.Page, error) {
	get := func(key item.Key) (item.Answer, error) { return l.items.Whole(ctx, key) }
	if p.page > allPages {
		return item.ReadPage(item.ListingOf(p.dir.path(), uint32(p.page)), get)
	}
	read := item.ReadListing
	if p.page == modestPages {
		read = item.ReadModestListing
	}
	names, err := read(p.dir.path(), get)
	return item.Page{Names: names, Last: true}, err
}

func (l *listings) finish(key load, page item.Page, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.loading[key])
	delete(l.loading, key)
	if ok && !l.recent.Contains(key.part) {
		l.recent.Add(key.part, page)
		l.weight += weigh(page)
	}
	for l.weight > l.limit && l.recent.Len() > 1 {
		l.recent.RemoveOldest()
	}
}

// ModestList is List, but gives item.ErrHuge in place of a wait for a huge directory's names.
func ModestList(ctx context.Context, dir Node) (item.Listing, error) {
	if live, ok := dir.(*liveNode); ok {
		return live.modestList(ctx)
	} else if dir.Entry().ByName {
		return nil, item.ErrHuge
	}
	return dir.List(ctx)
}

// ReadDir returns some of a directory's names from a place in it on, and none only
// at its end. They are in the order of its pages, and so not always in byte order.
// Unlike List, it need not wait for the whole of a huge directory.
func ReadDir(ctx context.Context, dir Node, from int) (item.Listing, error) {
	if paged, ok := dir.(interface {
		ReadDir(context.Context, int) (item.Listing, error)
	}); ok {
		return paged.ReadDir(ctx, from)
	}
	names, err := dir.List(ctx)
	return names[min(from, len(names)):], err
}

// ReadDir goes through a huge directory page by page.
func (n *liveNode) ReadDir(ctx context.Context, from int) (item.Listing, error) {
	if names, err := n.modestList(ctx); !errors.Is(err, item.ErrHuge) {
		return names[min(from, len(names)):], err
	}
	p, start := part{n, 0}, 0
	var starts []int
	if known := n.pageStarts.Load(); known != nil {
		starts = *known
	}
	for ; p.page < len(starts) && starts[p.page] <= from; p.page++ {
		start = starts[p.page]
	}
	for ; ; p.page++ {
		page, err := n.tree.listings.get(ctx, p)
		if end := start + len(page.Names); err != nil || page.Last || from < end {
			return page.InOrder()[min(from, end)-start:], err
		}
		start += len(page.Names)
		starts = append(starts[:p.page:p.page], start)
		longer := starts
		n.pageStarts.Store(&longer)
	}
}
