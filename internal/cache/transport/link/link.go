// Package link carries messages, both ways, over one connection.
package link

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
)

// An Op says what a message means. Values from FirstOp on belong to the user.
type Op uint8

const (
	opPing Op = iota
	opPong
	// FirstOp is the lowest Op that a Handler sees.
	FirstOp
)

// A frame is a 4-byte body length, an Op and the body. A large item takes several, which flags
// in the length mark, so that what is urgent can pass between them. One is under way at a time.
const (
	frameHeader = 5
	maxBody     = 64 << 20

	flagPart, flagFinal = 1 << 31, 1 << 30
	// MaxPart is the most of an item that one frame holds. It stays in a core's cache between the socket and the cipher.
	MaxPart = (item.MaxSealed + 3) / 4
)

// A Message is what a Handler gets.
type Message struct {
	Op Op
	// Body is valid until the handler returns.
	Body []byte
}

// A Handler is called for each message in turn. Nothing more is read while it
// runs, which is the link's back-pressure, so it must not wait for a peer. If it
// returns an error the link closes.
type Handler func(*Link, Message) error

// A Link is safe for concurrent use.
type Link struct {
	conn   io.Writer
	in     *bufio.Reader // large reads go past it
	ctx    context.Context
	cancel context.CancelCauseFunc
	out    outbox
	// parts holds what has come of a large item, which is so many bytes. They belong to Serve.
	parts  *buffer.Buffer
	filled int
	// heard is set by every read. While handling is set, the reader could not hear.
	heard, handling atomic.Bool
	padding         atomic.Int64
}

// New returns a link over conn. It lasts until ctx ends, or Close or a failure.
// Nothing is received before Serve is called.
func New(ctx context.Context, conn io.ReadWriteCloser) *Link {
	l := &Link{conn: conn, in: bufio.NewReader(conn)}
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(l.ctx, func() { _ = conn.Close() })
	return l
}

// Close ends the link for the given reason.
func (l *Link) Close(reason error) { l.cancel(reason) }

// Context ends with the link.
func (l *Link) Context() context.Context { return l.ctx }

// Done is closed when the link has ended.
func (l *Link) Done() <-chan struct{} { return l.ctx.Done() }

// Err returns why the link ended, or nil.
func (l *Link) Err() error { return context.Cause(l.ctx) }

// Serve receives messages until the link ends, and returns why it did.
func (l *Link) Serve(handle Handler) error {
	small := make([]byte, 2048)
	for l.ctx.Err() == nil {
		if err := l.receive(small, handle); err != nil {
			l.Close(err)
		}
	}
	l.dropParts()
	return l.Err()
}

func (l *Link) dropParts() {
	if l.parts != nil {
		l.parts.Release()
	}
	l.parts, l.filled = nil, 0
}

func (l *Link) receive(small []byte, handle Handler) error {
	if err := l.read(small[:frameHeader]); err != nil {
		return err
	}
	length := binary.LittleEndian.Uint32(small)
	size, m := int(length&^(flagPart|flagFinal)), Message{Op: Op(small[4])}
	switch {
	case size > maxBody, length&flagPart != 0 && l.filled+size > buffer.Size:
		return fmt.Errorf("%w: it claims to be %d bytes long", ErrProtocol, length)
	case length&flagPart != 0:
		if l.parts == nil {
			l.parts = buffer.Get()
		}
		m.Body = l.parts[l.filled:][:size]
		l.filled += size
	case size <= len(small):
		m.Body = small[:size]
	case size <= buffer.Size:
		buf := buffer.Get()
		defer buf.Release()
		m.Body = buf[:size]
	default:
		m.Body = make([]byte, size)
	}
	if err := l.read(m.Body); err != nil {
		return err
	}
	switch length & (flagPart | flagFinal) {
	case flagPart:
		return nil
	case flagPart | flagFinal:
		m.Body = l.parts[:l.filled]
		defer l.dropParts()
	}

	switch m.Op {
	case opPing:
		l.Send(opPong, nil)
	case opPong:
		l.padding.Add(int64(size))
	default:
		l.handling.Store(true)
		defer l.handling.Store(false)
		if err := handle(l, m); err != nil {
			return fmt.Errorf("%w: op %d: %w", ErrProtocol, m.Op, err)
		}
	}
	return nil
}

// ErrProtocol is why a link ends when the other end sends what it should not.
var ErrProtocol = errors.New("bad message from peer")

// read fills p. Any progress is a sign of life, however long the frame.
func (l *Link) read(p []byte) error {
	for len(p) > 0 {
		n, err := l.in.Read(p)
		if p = p[n:]; err != nil && len(p) > 0 {
			return err
		}
		l.heard.Store(true)
	}
	return nil
}

// Ping has the other end send something, whatever it is busy with.
func (l *Link) Ping() { l.Send(opPing, nil) }

var zeros [1 << 20]byte

// Pad sends up to a MiB that the other end ignores.
func (l *Link) Pad(bytes int) { l.Send(opPong, zeros[:min(bytes, len(zeros))]) }

// Padding returns how many such bytes have come.
func (l *Link) Padding() int64 { return l.padding.Load() }

// Heard reports whether any byte has come since the last call, or may have.
func (l *Link) Heard() bool { return l.heard.Swap(false) || l.handling.Load() }
