package link

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
)

// A Priority orders a link's outgoing messages. Within one, they go in the order
// in which they are due, and otherwise stay in order.
type Priority uint8

// The priorities.
const (
	Urgent   Priority = iota // requests, replies, and items that a rank waits for
	Bulk                     // items asked for ahead of need
	Optional                 // items that nobody asked for
	priorities
)

// maxQueued is far more than the windows of well-behaved peers allow.
const maxQueued = 1 << 17

// ErrBacklog is why a link ends when the other end asks and does not read.
var ErrBacklog = errors.New("too many messages waiting for the peer")

// A Loader appends a message's body to dst, which has room for any item. It
// returns nil to send nothing.
type Loader func(dst []byte) []byte

type frame struct {
	op   Op
	call uint32
	body []byte
	load Loader // in place of body

	// These are set by SendBy.
	item item.ID
	due  time.Time
}

// outbox holds frames until the link's writer takes them. The writer runs only
// while there are some.
type outbox struct {
	mu      sync.Mutex // guards queues and writing
	queues  [priorities][]frame
	writing bool
}

// Send queues an urgent message. It never waits, and keeps body.
func (l *Link) Send(op Op, body []byte) { l.enqueue(Urgent, frame{op: op, body: body}) }

// SendLater queues a message whose body is loaded when its turn comes, so a
// slow peer's backlog takes next to no memory. It never waits.
func (l *Link) SendLater(p Priority, op Op, load Loader) { l.enqueue(p, frame{op: op, load: load}) }

// SendBy is SendLater for a Bulk item. Items are seldom ready in the order in
// which they were asked for, and a reader is held up by the oldest that it lacks.
// So the one that is due first goes first.
func (l *Link) SendBy(due time.Time, id item.ID, op Op, load Loader) {
	l.enqueue(Bulk, frame{op: op, load: load, item: id, due: due})
}

// Hurry brings forward an item that SendBy queued, if it still waits and is due later.
func (l *Link) Hurry(due time.Time, id item.ID) {
	o := &l.out
	o.mu.Lock()
	defer o.mu.Unlock()
	q := o.queues[Bulk]
	if at := slices.IndexFunc(q, func(f frame) bool { return f.item == id }); at >= 0 && due.Before(q[at].due) {
		f := q[at]
		f.due = due
		o.queues[Bulk] = insert(slices.Delete(q, at, at+1), f)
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

func (l *Link) enqueue(p Priority, f frame) {
	o := &l.out
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queues[p]) >= maxQueued {
		l.Close(ErrBacklog)
	}
	if l.ctx.Err() != nil {
		return
	}
	o.queues[p] = insert(o.queues[p], f)
	if !o.writing {
		o.writing = true
		go l.write()
	}
}

// next takes the first frame. If there is none and stop is set, the writer is
// marked as gone.
func (o *outbox) next(stop bool) (frame, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for p, q := range o.queues {
		if len(q) > 0 {
			f := q[0]
			q[0], o.queues[p] = frame{}, q[1:]
			return f, true
		}
	}
	o.writing = !stop
	return frame{}, false
}

// write sends frames until none is left, with one flush for all that were ready.
func (l *Link) write() {
	for flushed := true; ; {
		f, ok := l.out.next(flushed)
		var err error
		switch {
		case ok:
			flushed, err = false, l.writeFrame(f)
		case flushed:
			return
		default:
			began := time.Now()
			flushed, err = true, l.conn.Flush()
			l.squeezer.wrote(0, time.Since(began))
		}
		if err != nil {
			l.Close(err)
			return
		}
	}
}

func (l *Link) writeFrame(f frame) error {
	buf := buffer.Get()
	defer buf.Release()
	b := buf[:frameHeader]
	b = append(b, f.body...)
	if f.load != nil {
		if b = f.load(b); b == nil {
			return nil
		}
	}
	if size := frameHeader + l.squeezer.squeeze(b[frameHeader:]); size < len(b) {
		b, f.op = b[:size], f.op|squeezed
	}
	binary.LittleEndian.PutUint32(b, uint32(len(b)-frameHeader))
	b[4] = byte(f.op)
	binary.LittleEndian.PutUint32(b[5:], f.call)
	began := time.Now()
	_, err := l.conn.Write(b)
	l.squeezer.wrote(len(b), time.Since(began))
	return err
}
