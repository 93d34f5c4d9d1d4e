package fanout

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/sys/timed"
)

// A Server is one host's part in any number of trees. It is safe for concurrent use.
type Server[Task any] struct {
	Dial Dialer[Task]
	// Run runs a task until it ends. Each write to output is a line.
	Run func(task Task, args []string, input io.Reader, output io.Writer)

	// sessions holds each by its ID. None is removed, since a parent that was paused may send its order at any time.
	sessions sync.Map
}

// A session is a task on one host.
type session struct {
	input, output *Log
	// parents counts the connections from above. When none is left, abandon ends the task's input.
	parents atomic.Int64
	abandon context.CancelFunc
}

// sessionOf starts o's task, unless that has been done.
func (s *Server[Task]) sessionOf(o Order[Task]) *session {
	attended, abandon := context.WithCancel(context.Background())
	kept, known := s.sessions.LoadOrStore(o.ID, &session{input: NewLog(), output: NewLog(), abandon: abandon})
	own := kept.(*session)
	if known {
		abandon()
		return own
	}
	input, w := io.Pipe()
	go func() {
		defer w.Close()
		own.input.CopyTo(attended, w)
	}()
	go func() {
		defer own.output.End()
		defer abandon()
		defer input.Close()
		s.Run(o.Task, o.Args, input, own.output)
	}()
	return own
}

// Serve carries out the order that c has brought, until c ends.
func (s *Server[Task]) Serve(o Order[Task], c Conn) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	own := s.sessionOf(o)
	own.parents.Add(1)
	go s.report(ctx, o, own, senderOn(c))

	silence, grace := never, 3*timeout // in which another host adopts this one, even if the next one up is paused
	if o.Leased {
		silence, grace = timeout, timeout/2
	}
	if o.FromTop {
		grace = 0
	}
	for f := (frame{}); c.Receive(&f, silence) == nil; f = (frame{}) {
		if f.Kind != heartbeat {
			own.input.add(f, false)
		}
	}
	go func() {
		if time.Sleep(grace); own.parents.Add(-1) == 0 {
			own.abandon()
			s.sessions.Store(o.ID, &session{input: NewLog(), output: own.output, abandon: own.abandon}) // its input may be large
		}
	}()
}

// report sends the output of the whole branch up.
func (s *Server[Task]) report(ctx context.Context, o Order[Task], own *session, send func(frame)) {
	var reporting sync.WaitGroup
	reporting.Go(func() {
		own.output.follow(ctx, func(f frame) {
			f.Host = o.Host
			send(f)
		})
	})
	if len(o.Children) > 0 {
		go beat(ctx, send)
		if lines, grown := own.output.from(0); len(lines) == 0 { // its children's tasks may have use for this one
			timed.Wait(grown, startWait)
		}
		below := Order[Task]{ID: o.ID, Task: o.Task, Leased: o.Leased}
		parent[Task]{s.Dial, below, own.input, send}.reachAll(ctx, o.Children)
	}
	if reporting.Wait(); ctx.Err() == nil {
		send(frame{Kind: done})
	}
}
