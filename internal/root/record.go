package root

import (
	"bytes"
	"fmt"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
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
	root *Root
	// next is a page that may be free. Only the task that is writing uses it.
	next uint32

	mu            sync.Mutex // guards the fields below
	unwritten     []item.Key
	items, chunks int
}

func recordPage(n uint32) item.Key { return note(fmt.Sprint("record ", n)) }

func (r *record) add(key item.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if key.Kind == item.KindChunk {
		r.chunks++
	}
	if r.items >= maxRecorded || !key.Kind.InOrders() || key.Kind == item.KindChunk && r.chunks > maxRecordedChunks {
		return
	}
	r.items++
	r.unwritten = append(r.unwritten, key)
	if len(r.unwritten) == 1 {
		r.root.Scheduler.After(recordEvery, r.write)
	}
}

// write publishes what has gathered, as the first page that is free.
func (r *record) write() {
	unlock, err := r.root.lock(r.root.ctx, note("record"))
	if err != nil {
		return
	}
	defer unlock()
	r.mu.Lock()
	keys := r.unwritten
	r.unwritten = nil
	r.mu.Unlock()
	if len(keys) == 0 {
		return
	}
	for page := item.PackOrder(keys); ; r.next++ {
		if _, taken := r.root.Ledger.Get(r.root.id(recordPage(r.next))); taken {
			continue
		}
		if first, err := r.root.Ledger.Publish(r.root.ctx, r.root.id(recordPage(r.next)), page); err != nil || bytes.Equal(first, page) {
			return
		}
	}
}

func (r *record) keys() (keys []item.Key) {
	r.write()
	for n := uint32(0); ; n++ {
		page, ok := r.root.Ledger.Get(r.root.id(recordPage(n)))
		if !ok {
			return keys
		}
		keys = append(keys, item.UnpackOrder(page)...)
	}
}
