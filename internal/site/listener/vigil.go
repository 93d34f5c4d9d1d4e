package listener

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"
)

// A scheduler ends a job host by host, but a rank that is still saving its work needs the other hosts' nodes.
// So listeners wait for each other in a tree. News that hosts have ended goes up it, and news that all have comes down.

const (
	// vigilWidth is how many children a host has in that tree.
	vigilWidth = 16
	// A host that refuses calls for returnTime has no listener, and not one that is being replaced.
	returnTime = 3 * time.Second
	redialTime = 100 * time.Millisecond
)

// A Span is the hosts that a Vigil is asked about.
type Span int

const (
	// Below is the asked host and those below it.
	Below Span = iota + 1
	// Everywhere is all of the job's.
	Everywhere
)

// A Vigil is one host's wait for the job to end on all. It is safe for concurrent use.
type Vigil struct {
	hosts, own int
	// ask calls a host, by its place in the job, with the request that leads to its Serve.
	ask   func(ctx context.Context, host int, about Span) (*Conn, error)
	ended map[Span]chan struct{}
	// serving is read-locked by each Serve.
	serving sync.RWMutex
}

// NewVigil returns that of the host at place own, among so many.
func NewVigil(hosts, own int, ask func(ctx context.Context, host int, about Span) (*Conn, error)) *Vigil {
	return &Vigil{hosts: hosts, own: own, ask: ask, ended: map[Span]chan struct{}{Below: make(chan struct{}), Everywhere: make(chan struct{})}}
}

// Serve answers once the job has ended on those hosts.
func (v *Vigil) Serve(c *Conn, about Span) {
	v.serving.RLock()
	defer v.serving.RUnlock()
	<-v.ended[about]
	_ = c.Send(true) // or else the caller asks elsewhere
}

// Keep is called once, when the job has ended on this host. It returns when it has on all, or ctx has ended.
func (v *Vigil) Keep(ctx context.Context) {
	// The parent has this question before it can hear of this host's end, so it does not leave without answering.
	asked, everywhere := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(everywhere)
		v.awaitAbove(ctx, sync.OnceFunc(func() { close(asked) }))
	}()
	v.awaitChildren(ctx, v.own, time.Now())
	<-asked
	if ctx.Err() != nil {
		return
	}
	close(v.ended[Below])
	if <-everywhere; ctx.Err() == nil {
		close(v.ended[Everywhere])
		v.serving.Lock()
		defer v.serving.Unlock()
	}
}

// awaitAbove asks the nearest ancestor that has a listener. With none, it does what the first host would.
func (v *Vigil) awaitAbove(ctx context.Context, asked func()) {
	defer asked()
	began := time.Now()
	for host := v.own; host > 0; {
		if host = (host - 1) / vigilWidth; v.await(ctx, host, Everywhere, began, asked) {
			return
		} else if host == 0 {
			asked()
			v.awaitChildren(ctx, 0, began)
		}
	}
}

// awaitChildren waits for all hosts below parent, and passes over those with no listener.
func (v *Vigil) awaitChildren(ctx context.Context, parent int, began time.Time) {
	var children sync.WaitGroup
	for child := parent*vigilWidth + 1; child <= (parent+1)*vigilWidth && child < v.hosts; child++ {
		children.Go(func() {
			if !v.await(ctx, child, Below, began, func() {}) {
				v.awaitChildren(ctx, child, began)
			}
		})
	}
	children.Wait()
}

// await returns once host has answered or ctx has ended. It reports false if host has no listener. One that is silent may have ranks.
func (v *Vigil) await(ctx context.Context, host int, about Span, lastSeen time.Time, asked func()) bool {
	for ; ctx.Err() == nil; time.Sleep(redialTime) {
		c, err := v.ask(ctx, host, about)
		if err == nil {
			asked()
			stop := context.AfterFunc(ctx, func() { _ = c.Close() })
			err = c.decoder.Decode(new(bool))
			_, _ = stop(), c.Close()
		}
		switch {
		case err == nil:
			return true
		case !errors.Is(err, syscall.ECONNREFUSED):
			lastSeen = time.Now()
		case time.Since(lastSeen) > returnTime:
			return false
		}
	}
	return true
}
