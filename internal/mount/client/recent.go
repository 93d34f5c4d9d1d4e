package client

import (
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
)

const (
	// mostRecent is the most items that are reported. A small cache reports fewer, so that they span little of it.
	mostRecent = 64
	// stoppedAfter is how long ranks may read nothing before nobody waits for them.
	stoppedAfter = 6 * time.Second
)

// recentReads holds the items that ranks have asked for last. The root goes by
// them to keep faster nodes from leaving this one behind. It is safe for concurrent use.
type recentReads struct {
	mu    sync.Mutex // guards reads
	reads []read     // the latest last, up to its capacity
}

type read struct {
	id item.ID
	at time.Time
}

func newRecentReads(memory int64) *recentReads {
	return &recentReads{reads: make([]read, 0, min(max(memory/8/item.ChunkSize, 1), mostRecent))}
}

func (r *recentReads) add(id item.ID, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	at := slices.IndexFunc(r.reads, func(earlier read) bool { return earlier.id == id })
	if at >= 0 || len(r.reads) == cap(r.reads) {
		r.reads = slices.Delete(r.reads, max(at, 0), max(at, 0)+1)
	}
	r.reads = append(r.reads, read{id, now})
}

func (r *recentReads) list(now time.Time) (ids []item.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, read := range r.reads {
		if now.Sub(read.at) < stoppedAfter {
			ids = append(ids, read.id)
		}
	}
	return ids
}
