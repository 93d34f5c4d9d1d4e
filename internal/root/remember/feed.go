package remember

import (
	"context"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

const (
	// A batch leaves gatherFor after its first item, and holds about mostBatch bytes at most.
	gatherFor, mostBatch = 100 * time.Millisecond, 256 << 10
	// Fetching never waits for the memory. While so many items wait, more are left for a later launch to remember.
	mostWaiting = 1 << 16
	// resendAfter is the pause after the memory writer could not be reached.
	resendAfter = time.Second
)

// fetched tells the memory writer of an item that the job has fetched.
type fetched struct {
	key item.Key
	// entry is that of its path.
	entry item.Entry
	// length is that of its content.
	length int
}

// A batch is one message from the root to the memory writer.
type batch struct {
	// flush asks for an answer only when all so far is written.
	flush bool
	// used has the segments that this launch has needed most of.
	used  []string
	items []fetched
}

// encode returns b with as many items as fit, and how many those are.
func (b batch) encode() (_ []byte, items int) {
	w := wire.Writer(nil).Uint(uint64(len(b.used)))
	for _, file := range b.used {
		w = w.Text(file)
	}
	for ; items < len(b.items) && len(w) < mostBatch; items++ {
		f := &b.items[items]
		w = f.key.Append(w.Bool(true)).Bytes(f.entry.Append(nil)).Uint(uint64(f.length))
	}
	return w.Bool(false).Bool(b.flush && items == len(b.items)), items
}

func decodeBatch(encoded []byte) (b batch, _ error) {
	r := wire.NewReader(encoded)
	for range r.Count() {
		b.used = append(b.used, r.Text())
	}
	for r.Bool() {
		f := fetched{key: item.ReadKey(r)}
		f.entry, _ = item.Answer{Meta: r.Bytes()}.Entry() // a peer has just encoded it
		f.length = r.Below(item.ChunkSize + 1)
		b.items = append(b.items, f)
	}
	b.flush = r.Bool()
	return b, r.Close()
}

// A feed takes batches to the memory writer, in order.
type feed struct {
	ctx  context.Context
	send func(context.Context, []byte) error
	used func() []string
	// sending is held while a batch is on its way, and guards sent, which says that one has arrived.
	sending sync.Mutex
	sent    bool

	mu      sync.Mutex // guards waiting
	waiting []fetched
}

// add does not wait.
func (c *feed) add(f fetched) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiting) == 0 {
		c.deliverAfter(gatherFor)
	}
	if len(c.waiting) < mostWaiting {
		c.waiting = append(c.waiting, f)
	}
}

func (c *feed) deliverAfter(pause time.Duration) {
	time.AfterFunc(pause, func() { c.deliver(c.ctx, false) })
}

// deliver sends what waits, and leaves what comes meanwhile to a later call.
func (c *feed) deliver(ctx context.Context, flush bool) {
	c.sending.Lock()
	defer c.sending.Unlock()
	c.mu.Lock()
	b := batch{flush, c.used(), c.waiting}
	c.waiting = nil
	c.mu.Unlock()
	for more := len(b.items) > 0 || flush && c.sent; more; more = len(b.items) > 0 {
		encoded, items := b.encode()
		if c.send(ctx, encoded) != nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			if c.waiting = append(b.items, c.waiting...); c.ctx.Err() == nil {
				c.deliverAfter(resendAfter)
			}
			return
		}
		b.items, c.sent = b.items[items:], true
	}
}
