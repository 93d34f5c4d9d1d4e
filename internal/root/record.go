package root

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/root/ledger"
)

const (
	// A record is about a launch's start. It leaves out the bulk of the input, which
	// readers stream well enough by themselves.
	maxRecorded, maxRecordedChunks = 100_000, 8192
	// recordEvery is how much of the record a lost root can take with it.
	recordEvery = 200 * time.Millisecond
)

// A record lists items in the order in which they were first fetched. It is kept
// in the ledger, a page at a time, so that the next root carries it on.
type record struct {
	ctx    context.Context
	ledger *ledger.Ledger

	// writing is held while a page is published. It guards next, a page that may be free.
	writing sync.Mutex
	next    uint32

	mu            sync.Mutex // guards the fields below
	unwritten     []item.Key
	items, chunks int
}

func recordPage(n uint32) item.ID { return noteID(fmt.Sprint("record ", n)) }

func (r *record) add(key item.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if key.Kind == item.KindChunk {
		r.chunks++
	}
	if r.items >= maxRecorded || key.Kind == item.KindPiece || key.Kind == item.KindStat || key.Kind == item.KindChunk && r.chunks > maxRecordedChunks {
		return
	}
	r.items++
	if r.unwritten = append(r.unwritten, key); len(r.unwritten) == 1 {
		time.AfterFunc(recordEvery, r.write)
	}
}

// write publishes what has gathered, as the first page that is free.
func (r *record) write() {
	r.writing.Lock()
	defer r.writing.Unlock()
	r.mu.Lock()
	keys := r.unwritten
	r.unwritten = nil
	r.mu.Unlock()
	if len(keys) == 0 {
		return
	}
	for page := item.PackOrder(keys); ; r.next++ {
		if _, taken := r.ledger.Get(recordPage(r.next)); taken {
			continue
		}
		if first, err := r.ledger.Publish(r.ctx, recordPage(r.next), page); err != nil || bytes.Equal(first, page) {
			return
		}
	}
}

func (r *record) keys() (keys []item.Key) {
	r.write()
	for n := uint32(0); ; n++ {
		page, ok := r.ledger.Get(recordPage(n))
		if !ok {
			return keys
		}
		keys = append(keys, item.UnpackOrder(page)...)
	}
}
