package link

import (
	"bufio"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/item"
)

// maxQueued is far more than the windows of well-behaved peers allow.
const maxQueued = 1 << 17

// ErrBacklog is why a link ends when the other end asks and does not read.
var ErrBacklog = errors.New("too many messages waiting for the peer")

// A Loader returns the rest of a message's body, or nil to drop the message. The bytes
// are sent from where they lie.
type Loader func() []byte

type frame struct {
	op   Op
	body []byte

	// These are set by SendBy.
	load Loader
	item item.ID
	size int
	due  time.Time
}

// outbox holds frames until the link's writer takes them. The writer runs only
// while there are some.
type outbox struct {
	backlog atomic.Int64

	mu sync.Mutex // guards the fields below
	// Messages stay in order, and go before any item.
	messages, items []frame
	writing         bool
}

// Send queues a message. It never waits, and keeps body.
func (l *Link) Send(op Op, body []byte) { l.enqueue(&l.out.messages, frame{op: op, body: body}) }

// SendBy queues a message whose body is head and then an item. That is loaded when its turn
// comes, so that a slow peer's backlog takes next to no memory. It never waits. Items are
// seldom ready in the order in which they were asked for, and a reader is held up by the
// oldest that it lacks. So the one that is due first goes first.
func (l *Link) SendBy(due time.Time, id item.ID, size int, op Op, head []byte, load Loader) {
	l.out.backlog.Add(int64(size))
	l.enqueue(&l.out.items, frame{op: op, body: head, load: load, item: id, size: size, due: due})
}

// Backlog sums the sizes of the items that have yet to be written.
func (l *Link) Backlog() int { return int(l.out.backlog.Load()) }

// Hurry brings forward an item that SendBy queued, if it still waits and is due later.
func (l *Link) Hurry(due time.Time, id item.ID) {
	o := &l.out
	o.mu.Lock()
	defer o.mu.Unlock()
	if at := slices.IndexFunc(o.items, func(f frame) bool { return f.item == id }); at >= 0 && due.Before(o.items[at].due) {
		f := o.items[at]
		f.due = due
		o.items = insert(slices.Delete(o.items, at, at+1), f)
	}
}

// insert puts f behind all frames that are due no later.
func insert(q []frame, f frame) []frame {
	at := len(q)
	for at > 0 && q[at-1].due.After(f.due) {
		at--
	}
	return slices.Insert(q, at, f)
}

func (l *Link) enqueue(q *[]frame, f frame) {
	o := &l.out
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(*q) >= maxQueued {
		l.Close(ErrBacklog)
	}
	if l.ctx.Err() != nil {
		return
	}
	*q = insert(*q, f)
	if !o.writing {
		o.writing = true
		go l.write()
	}
}

// next takes the first frame. If there is none and stop is set, the writer is
// marked as gone.
func (o *outbox) next(stop bool) (f frame, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, q := range []*[]frame{&o.messages, &o.items} {
		if len(*q) > 0 {
			f, (*q)[0], *q = (*q)[0], frame{}, (*q)[1:]
			return f, true
		}
	}
	o.writing = !stop
	return f, false
}

// batches let small frames that are ready together share a write. Large ones go past them.
var batches = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 32<<10) }}

// write sends frames until none is left.
func (l *Link) write() {
	batch := batches.Get().(*bufio.Writer)
	defer batches.Put(batch)
	batch.Reset(l.conn)
	for {
		var err error
		switch f, ok := l.out.next(batch.Buffered() == 0); {
		case ok:
			err = f.writeTo(batch)
			l.out.backlog.Add(-int64(f.size))
		case batch.Buffered() > 0:
			err = batch.Flush()
		default:
			return
		}
		if err != nil {
			l.Close(err)
			return
		}
	}
}

func (f frame) writeTo(w *bufio.Writer) error {
	var loaded []byte
	if f.load != nil {
		if loaded = f.load(); loaded == nil {
			return nil
		}
	}
	header := binary.LittleEndian.AppendUint32(w.AvailableBuffer(), uint32(len(f.body)+len(loaded)))
	_, _ = w.Write(append(header, byte(f.op))) // an error sticks
	_, _ = w.Write(f.body)
	_, err := w.Write(loaded)
	return err
}
