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

	// These are set by SendBy.
	load Loader
	item item.ID
	due  time.Time
}

// outbox holds frames until the link's writer takes them. The writer runs only
// while there are some.
type outbox struct {
	mu sync.Mutex // guards the fields below
	// Messages stay in order, and go before any item.
	messages, items []frame
	writing         bool
}

// Send queues a message. It never waits, and keeps body.
func (l *Link) Send(op Op, body []byte) { l.enqueue(&l.out.messages, frame{op: op, body: body}) }

// SendBy queues an item, which is loaded when its turn comes, so that a slow peer's
// backlog takes next to no memory. It never waits. Items are seldom ready in the order
// in which they were asked for, and a reader is held up by the oldest that it lacks.
// So the one that is due first goes first.
func (l *Link) SendBy(due time.Time, id item.ID, op Op, load Loader) {
	l.enqueue(&l.out.items, frame{op: op, load: load, item: id, due: due})
}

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

// write sends frames until none is left. Small ones that are ready together share a write.
func (l *Link) write() {
	buf := buffer.Get()
	defer buf.Release()
	for batch := buf[:0]; ; {
		f, ok := l.out.next(len(batch) == 0)
		if ok {
			batch = f.appendTo(batch)
		} else if len(batch) == 0 {
			return
		}
		if !ok || len(batch) > buffer.Spare/2 {
			if _, err := l.conn.Write(batch); err != nil {
				l.Close(err)
				return
			}
			batch = buf[:0]
		}
	}
}

func (f frame) appendTo(batch []byte) []byte {
	b := binary.LittleEndian.AppendUint32(batch, 0)
	b = binary.LittleEndian.AppendUint32(append(b, byte(f.op)), f.call)
	if b = append(b, f.body...); f.load != nil {
		if b = f.load(b); b == nil {
			return batch
		}
	}
	binary.LittleEndian.PutUint32(b[len(batch):], uint32(len(b)-len(batch)-frameHeader))
	return b
}
