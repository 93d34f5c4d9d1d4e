package root

import (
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
	mu     sync.Mutex // guards the fields below
	keys   []item.Key
	chunks int
}

func (r *record) add(key item.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if key.Kind == item.KindChunk {
		if r.chunks++; r.chunks > maxRecordedChunks {
			return
		}
	}
	if key != item.Start && len(r.keys) < maxRecorded {
		r.keys = append(r.keys, key)
	}
}

func (r *record) text() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return item.FormatOrder(r.keys)
}
