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

// A Delivery is a message whose body is Head and then an item.
type Delivery struct {
	Op   Op
	Head []byte
	ID   item.ID
	Size int
	// Load returns the item, or nil to drop the message. It is called when the item's turn comes, so that
	// a slow peer's backlog takes next to no memory. The bytes are sent from where they lie.
	Load func() []byte
	// Dropped, unless it is nil, is told when a message that Load has dropped had come to be due.
	Dropped func(due time.Time)
	// Due orders deliveries. Items are seldom ready in the order in which they were
	// asked for, and a reader is held up by the oldest that it lacks.
	Due time.Time
}

// A PartWriter is a connection that has a cheaper way to send a large item than Write.
type PartWriter interface {
	// WritePart writes head and then a part of an item.
	WritePart(head, part []byte) error
}

// A frame is a queued message. One that Send queued is all Head.
type frame struct {
	Delivery
	// rest is what has yet to be written of an item that is sent in parts.
	rest []byte
}

// outbox holds frames until the link's writer takes them. The writer runs only
// while there are some.
type outbox struct {
	backlog atomic.Int64

	mu sync.Mutex // guards the fields below
	// Messages stay in order, and go before any item.
	messages, items []*frame
	// begun is the item of which some parts have been written.
	begun   *frame
	writing bool
}

// Send queues a message. It never waits, and keeps body.
func (l *Link) Send(op Op, body []byte) { l.enqueue(&l.out.messages, Delivery{Op: op, Head: body}) }

// Deliver queues an item. It never waits.
func (l *Link) Deliver(d Delivery) {
	l.out.backlog.Add(int64(d.Size))
	l.enqueue(&l.out.items, d)
}

// Backlog sums the sizes of the items that have yet to be written.
func (l *Link) Backlog() int { return int(l.out.backlog.Load()) }

// Hurry brings a delivery forward, if it is not yet written and is due later.
func (l *Link) Hurry(due time.Time, id item.ID) {
	o := &l.out
	o.mu.Lock()
	defer o.mu.Unlock()
	isLate := func(f *frame) bool { return f != nil && f.ID == id && due.Before(f.Due) }
	if isLate(o.begun) {
		o.begun.Due = due
	}
	if at := slices.IndexFunc(o.items, isLate); at >= 0 {
		f := o.items[at]
		f.Due = due
		o.items = insert(slices.Delete(o.items, at, at+1), f)
	}
}

// insert puts f behind all frames that are due no later.
func insert(q []*frame, f *frame) []*frame {
	at := len(q)
	for at > 0 && q[at-1].Due.After(f.Due) {
		at--
	}
	return slices.Insert(q, at, f)
}

func (l *Link) enqueue(q *[]*frame, d Delivery) {
	o := &l.out
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(*q) >= maxQueued {
		l.Close(ErrBacklog)
	}
	if l.ctx.Err() != nil {
		return
	}
	*q = insert(*q, &frame{Delivery: d})
	if !o.writing {
		o.writing = true
		go l.write()
	}
}

// next returns the frame whose turn it is, and whether it may go in parts. If there
// is none and stop is set, the writer is marked as gone.
func (o *outbox) next(stop bool) (f *frame, inParts bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.begun != nil && len(o.begun.rest) == 0 {
		o.begun = nil
	}
	switch {
	case len(o.messages) > 0:
		return shift(&o.messages), false
	case len(o.items) == 0:
	case o.begun == nil && o.items[0].Size > batchSize:
		o.begun = shift(&o.items)
	case o.begun == nil, o.items[0].Size <= MaxPart && o.items[0].Due.Before(o.begun.Due):
		return shift(&o.items), false
	}
	o.writing = o.begun != nil || !stop
	return o.begun, true
}

func (o *outbox) drop(f *frame) {
	o.mu.Lock()
	due := f.Due
	o.mu.Unlock()
	if f.Dropped != nil {
		f.Dropped(due)
	}
}

func shift(q *[]*frame) (f *frame) {
	f, (*q)[0], *q = (*q)[0], nil, (*q)[1:]
	return f
}

// batches let small frames that are ready together share a write. Large ones go past them.
var batches = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, batchSize) }}

const batchSize = 32 << 10

// write sends frames until none is left.
func (l *Link) write() {
	batch := batches.Get().(*bufio.Writer)
	defer batches.Put(batch)
	batch.Reset(l.conn)
	for {
		var err error
		switch f, inParts := l.out.next(batch.Buffered() == 0); {
		case f != nil:
			if err = l.writeFrame(batch, f, inParts); len(f.rest) == 0 {
				l.out.backlog.Add(-int64(f.Size))
			}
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

// writeFrame writes all of f, or its next part.
func (l *Link) writeFrame(w *bufio.Writer, f *frame, inParts bool) error {
	if f.Load != nil && f.rest == nil {
		if f.rest = f.Load(); f.rest == nil {
			l.out.drop(f)
			return nil
		}
	}
	size, flags := len(f.rest), uint32(0)
	if inParts {
		if size, flags = min(size, MaxPart), flagPart; size == len(f.rest) {
			flags |= flagFinal
		}
	}
	head, part := f.Head, f.rest[:size]
	f.Head, f.rest = nil, f.rest[size:]
	direct, _ := l.conn.(PartWriter)
	if inParts && direct != nil {
		if err := w.Flush(); err != nil {
			return err
		}
	}
	header := append(binary.LittleEndian.AppendUint32(w.AvailableBuffer(), flags|uint32(len(head)+size)), byte(f.Op))
	if inParts && direct != nil {
		return direct.WritePart(append(header, head...), part)
	}
	_, _ = w.Write(header) // an error sticks
	_, _ = w.Write(head)
	_, err := w.Write(part)
	return err
}
