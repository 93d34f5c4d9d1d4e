package root

import (
	"slices"
	"sync"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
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
	timely, early keyList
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
	case key == item.Start || r.timely.length+r.early.length >= maxRecorded:
	case early:
		r.early.add(key)
	default:
		r.timely.add(key)
	}
}

// text takes from the two lists in turn. Each is in the ranks' order, but how
// far one ran ahead of the other is unknown, and ranks must not wait for either.
func (r *record) text() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	timely, early := r.timely.keys(), r.early.keys()
	both := min(len(timely), len(early))
	var keys []item.Key
	for i := range both {
		keys = append(keys, timely[i], early[i])
	}
	return item.FormatOrder(slices.Concat(keys, timely[both:], early[both:]))
}

// A keyList holds of each path only how it differs from the one before.
type keyList struct {
	coded  wire.Writer
	length int
	last   string
}

func (l *keyList) add(key item.Key) {
	shared := 0
	for shared < min(len(key.Path), len(l.last)) && key.Path[shared] == l.last[shared] {
		shared++
	}
	l.coded = l.coded.Uint(uint64(key.Kind)).Uint(uint64(shared)).Text(key.Path[shared:]).Uint(uint64(key.Index))
	l.length, l.last = l.length+1, key.Path
}

func (l *keyList) keys() (keys []item.Key) {
	var key item.Key
	for r := wire.NewReader(l.coded); r.More(); keys = append(keys, key) {
		key = item.Key{Kind: item.Kind(r.Uint()), Path: key.Path[:r.Uint()] + r.Text(), Index: uint32(r.Uint())}
	}
	return keys
}
