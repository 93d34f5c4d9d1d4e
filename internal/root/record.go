package root

import (
	"slices"
	"sync"

	"kestrel.example/treecache/internal/item"
)

// A record is about a launch's start. It leaves out the bulk of the input, which
// readers stream well enough by themselves.
const (
	maxRecorded       = 100_000
	maxRecordedChunks = 8192
)

// A record lists items in the order of their first use.
type record struct {
	mu sync.Mutex // guards the fields below
	// early holds what was fetched long before ranks got to it, and timely the rest.
	timely, early []item.Key
	chunks        int
}

func (r *record) add(key item.Key, early bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if key.Kind == item.KindChunk {
		if r.chunks++; r.chunks > maxRecordedChunks {
			return
		}
	}
	switch {
	case key == item.Start || len(r.timely)+len(r.early) >= maxRecorded:
	case early:
		r.early = append(r.early, key)
	default:
		r.timely = append(r.timely, key)
	}
}

// text takes from the two lists in turn. Each is in the ranks' order, but how
// far one ran ahead of the other is unknown, and ranks must not wait for either.
func (r *record) text() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	both := min(len(r.timely), len(r.early))
	var keys []item.Key
	for i := range both {
		keys = append(keys, r.timely[i], r.early[i])
	}
	return item.FormatOrder(slices.Concat(keys, r.timely[both:], r.early[both:]))
}
