// Package fanout runs a task on every host of a tree, sends all of them the same input, and gathers their output.
//
// Each host connects only to its children, so the time grows with the tree's depth. If a host does not answer, falls
// silent or is lost, its parent adopts its children. Their tasks go on: both ends number their lines and send them all
// again on a new connection, and the receiver drops those that it has.
package fanout

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/sys/timed"
)

const (
	// A heartbeat is sent once a beatInterval. After a silence of timeout, the sender is taken for lost.
	beatInterval, timeout = 500 * time.Millisecond, 4 * time.Second
	// startWait is how long children wait for their parent to answer, and then for its task's first line.
	startWait = 500 * time.Millisecond
	never     = 100 * 365 * 24 * time.Hour
)

// A Conn carries values. One goroutine may send while another receives.
type Conn interface {
	Send(value any) error
	Receive(value any, limit time.Duration) error
	Close() error
}

// A Branch is a host, and those that are reached through it.
type Branch struct {
	Host, Address string
	// Args are for its task alone.
	Args     []string
	Children []Branch
}

// An Order opens a connection to a host.
type Order[Task any] struct {
	// ID is the same on all hosts. Each runs the Task only once for an ID.
	ID   string
	Task Task
	// Leased says that a task's input ends if the top falls silent, and not only if its connection closes.
	Leased bool

	// The sender sets the rest.

	Branch
	// FromTop says that no host is above the sender, so none will adopt this one.
	FromTop bool
}

// A Dialer connects to the host that o is for, which must pass o to Server.Serve. It tries until ctx ends.
type Dialer[Task any] func(ctx context.Context, o Order[Task]) (Conn, error)

// A frame is any message after the Order.
type frame struct {
	Kind kind
	// Host is where output comes from, and Number counts the frames before this in its Log.
	Host   string
	Number int
	Text   string
}

type kind uint8

const (
	heartbeat kind = iota
	line
	end  // of a Log
	lost // the connection to Host has broken
	done // the sender's whole branch has ended
)

// An Output receives what tasks write. Its functions are called one at a time.
type Output struct {
	// Line is given each host's lines, once and in order.
	Line func(host, text string)
	// End says that a host's task has ended, or that the host is lost.
	End func(host string)
}

// Run is the top of a tree. It returns when every task has ended, or ctx has. Hosts that have not answered when input ends are left out.
func Run[Task any](ctx context.Context, dial Dialer[Task], o Order[Task], branches []Branch, input *Log, output Output) {
	const ended = -1
	var mu sync.Mutex
	next := map[string]int{}
	o.FromTop = true
	parent[Task]{dial, o, input, func(f frame) {
		mu.Lock()
		defer mu.Unlock()
		switch n := next[f.Host]; {
		case f.Kind == line && f.Number == n:
			next[f.Host]++
			output.Line(f.Host, f.Text)
		case f.Kind == end && f.Number == n, f.Kind == lost && n != ended:
			next[f.Host] = ended
			output.End(f.Host)
		}
	}}.reachAll(ctx, branches)
}

// A parent is the upper end of connections.
type parent[Task any] struct {
	dial  Dialer[Task]
	order Order[Task]
	input *Log
	emit  func(frame)
}

func (p parent[Task]) reachAll(ctx context.Context, branches []Branch) {
	var reaching sync.WaitGroup
	for _, b := range branches {
		reaching.Go(func() { p.reach(ctx, b) })
	}
	reaching.Wait()
}

// reach returns when all of b has ended.
func (p parent[Task]) reach(ctx context.Context, b Branch) {
	var (
		patience atomic.Int64 // it runs down by ticks, so that the time in which the whole job is suspended does not count
		complete bool
	)
	patience.Store(int64(startWait))
	over := make(chan struct{})
	go func() {
		defer close(over)
		complete = p.follow(ctx, b, func() { patience.Store(int64(timeout)) })
	}()
	for len(b.Children) > 0 {
		select {
		case <-over:
			if complete {
				return
			}
		case <-time.After(beatInterval):
			if patience.Add(-int64(beatInterval)) > 0 {
				continue
			}
		}
		p.reachAll(ctx, b.Children)
		break
	}
	<-over
}

// follow serves one connection to b's host, and calls heard at each sign of life. It reports whether the whole branch has ended.
func (p parent[Task]) follow(ctx context.Context, b Branch, heard func()) (complete bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialling, stopDialling := context.WithCancel(ctx)
	defer stopDialling()
	earliest := time.Now().Add(timeout / 2) // an adopted host may lack the last lines
	defer context.AfterFunc(p.input.open, func() {
		time.Sleep(time.Until(earliest))
		stopDialling()
	})()
	p.order.Branch = b
	c, err := p.dial(dialling, p.order)
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { _ = c.Close() })
	send := senderOn(c)
	go p.input.follow(ctx, send)
	if p.order.Leased {
		go beat(ctx, send)
	}
	for {
		heard()
		var f frame
		switch err := c.Receive(&f, never); {
		case ctx.Err() != nil || f.Kind == done:
			return true
		case err != nil:
			p.emit(frame{Kind: lost, Host: b.Host})
			return false
		case f.Kind != heartbeat:
			p.emit(f)
		}
	}
}

// senderOn returns a function that is safe for concurrent use. If it fails, so does receiving.
func senderOn(c Conn) func(frame) {
	turn := make(chan struct{}, 1)
	return func(f frame) {
		turn <- struct{}{}
		_ = c.Send(f)
		<-turn
	}
}

func beat(ctx context.Context, send func(frame)) {
	for timed.Sleep(ctx, beatInterval) == nil {
		send(frame{Kind: heartbeat})
	}
}
