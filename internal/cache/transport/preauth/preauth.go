// Package preauth bounds the connections to a port that have yet to prove who they are.
package preauth

import (
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Size is the most connections that are unproved at once. More wait in the kernel's backlog.
	Size = 256
	// grace is how long one keeps its place in a full Limiter. So a crowd of true peers
	// only queues, and connections that say nothing cannot keep them out.
	grace = time.Second
)

type guest struct {
	conn  net.Conn
	since time.Time
}

// Serve calls handle, on a goroutine of its own, for each connection to l, until l is closed.
// The connection may be closed to make room until handle calls proved, or returns.
func Serve(l net.Listener, handle func(conn net.Conn, proved func())) {
	var (
		places   = make(chan struct{}, Size)
		complain = rate.Sometimes{First: 3, Interval: time.Minute}
		mu       sync.Mutex
		guests   []guest // oldest first
	)
	evictLate := func() {
		mu.Lock()
		defer mu.Unlock()
		for _, g := range guests {
			if time.Since(g.since) >= grace {
				_ = g.conn.Close() // its handler then gives up its place
			}
		}
	}
	for {
		conn, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // such as too many open files
			complain.Do(func() { slog.Warn("cannot accept a peer", "err", err) })
			time.Sleep(20 * time.Millisecond)
			continue
		}
		for placed := false; !placed; {
			select {
			case places <- struct{}{}:
				placed = true
			case <-time.After(grace / 20):
				evictLate()
			}
		}
		mu.Lock()
		guests = append(guests, guest{conn, time.Now()})
		mu.Unlock()
		leave := sync.OnceFunc(func() {
			mu.Lock()
			defer mu.Unlock()
			guests = slices.DeleteFunc(guests, func(g guest) bool { return g.conn == conn })
			<-places
		})
		go func() {
			defer leave()
			handle(conn, leave)
		}()
	}
}
