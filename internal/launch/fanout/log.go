package fanout

import (
	"context"
	"io"
	"sync"
)

// A Log keeps all that is written to it, so that a reader may begin at any time. It is safe for concurrent use.
type Log struct {
	// open ends when the log does.
	open  context.Context
	close context.CancelFunc

	mu     sync.Mutex // guards the rest
	frames []frame
	grown  chan struct{} // closed and replaced at each frame
}

// NewLog returns an empty one.
func NewLog() *Log {
	l := &Log{grown: make(chan struct{})}
	l.open, l.close = context.WithCancel(context.Background())
	return l
}

// Write adds one line. It never waits or fails.
func (l *Log) Write(text []byte) (int, error) {
	l.add(frame{Kind: line, Text: string(text)}, true)
	return len(text), nil
}

// End says that no more lines come.
func (l *Log) End() { l.add(frame{Kind: end}, true) }

// Open returns a context that ends when the log does.
func (l *Log) Open() context.Context { return l.open }

// CopyTo writes all lines to w, from the first, until the log or ctx ends.
func (l *Log) CopyTo(ctx context.Context, w io.Writer) {
	l.follow(ctx, func(f frame) { _, _ = io.WriteString(w, f.Text) }) // its reader may have ended
}

// add appends f if it is new, or is the next of the log that this one copies.
func (l *Log) add(f frame, isNew bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !isNew && f.Number != len(l.frames) {
		return
	}
	f.Number = len(l.frames)
	close(l.grown)
	l.frames, l.grown = append(l.frames, f), make(chan struct{})
	if f.Kind == end {
		l.close()
	}
}

// from returns the frames from a number on, and a channel that is closed when there are more.
func (l *Log) from(number int) ([]frame, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.frames[number:], l.grown
}

// follow passes each frame to use, from the first, until the log or ctx ends.
func (l *Log) follow(ctx context.Context, use func(frame)) {
	for number := 0; ; {
		frames, grown := l.from(number)
		for _, f := range frames {
			if use(f); f.Kind == end {
				return
			}
		}
		number += len(frames)
		select {
		case <-grown:
		case <-ctx.Done():
			return
		}
	}
}
