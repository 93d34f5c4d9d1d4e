package view

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"kestrel.example/treecache/internal/item"
)

// maxNames bounds the decoded listings, at about 60 bytes a name.
const maxNames = 1 << 17

// listings keeps the most recently used listings decoded. The latest one stays
// whatever its size, since reading a directory takes many calls.
type listings struct {
	items Items
	limit int

	mu     sync.Mutex // guards the fields below
	recent *simplelru.LRU[*liveNode, item.Listing]
	weight int
}

func newListings(items Items, limit int) *listings {
	l := &listings{items: items, limit: limit}
	l.recent, _ = simplelru.NewLRU(math.MaxInt, // fails only for a size below 1
		func(_ *liveNode, evicted item.Listing) { l.weight -= weigh(evicted) })
	return l
}

// weigh counts a listing's names, and its bookkeeping as a few more.
func weigh(listing item.Listing) int { return len(listing) + 4 }

func (l *listings) get(ctx context.Context, dir *liveNode) (item.Listing, error) {
	l.mu.Lock()
	listing, ok := l.recent.Get(dir)
	l.mu.Unlock()
	if ok {
		return listing, nil
	}
	listing, err := l.items.Listing(ctx, dir.path())
	if err != nil {
		return nil, err
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.recent.Contains(dir) {
		l.recent.Add(dir, listing)
		l.weight += weigh(listing)
	}
	for l.weight > l.limit && l.recent.Len() > 1 {
		l.recent.RemoveOldest()
	}
	return listing, nil
}
