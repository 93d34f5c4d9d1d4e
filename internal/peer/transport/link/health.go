package link

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	tick        = 250 * time.Millisecond
	silentTicks = 6
	// Patience is how long a watched peer may stay silent, pings included.
	Patience = silentTicks * tick
)

// ErrSilent is why a link ends when the other end has stopped answering.
var ErrSilent = errors.New("peer is silent")

// health judges the other end by whether it answers pings, never by how long a
// request takes. An idle link is not judged, and costs nothing.
type health struct {
	heard    atomic.Bool // since the last tick
	handling atomic.Bool // the reader is in a handler, so it could not hear

	mu       sync.Mutex // guards the fields below
	watchers int
	holders  int
	ticking  bool
	silent   int
	lastUse  time.Time
}

// Watch ends the link if the other end falls silent before stop is called, or
// is silent now.
func (l *Link) Watch() (stop func()) {
	h := &l.health
	h.mu.Lock()
	defer h.mu.Unlock()
	h.watchers++
	if !h.ticking {
		h.ticking = true
		h.heard.Store(false)
		l.tickLater()
	}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.watchers--
		h.lastUse = time.Now()
	}
}

// Doubt ends the link unless the other end is heard within a tick or two.
func (l *Link) Doubt() {
	defer l.Watch()()
	h := &l.health
	h.mu.Lock()
	defer h.mu.Unlock()
	h.heard.Store(false)
	h.silent = max(h.silent, silentTicks-2)
	l.Send(opPing, nil)
}

// Hold marks the link as in use until release is called, and does not judge it.
func (l *Link) Hold() (release func()) {
	h := &l.health
	h.mu.Lock()
	defer h.mu.Unlock()
	h.holders++
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.holders--
		h.lastUse = time.Now()
	}
}

// IdleSince returns when the link was last watched or held, and false if it is now.
func (l *Link) IdleSince() (time.Time, bool) {
	l.health.mu.Lock()
	defer l.health.mu.Unlock()
	return l.health.lastUse, l.health.watchers+l.health.holders == 0
}

func (l *Link) tickLater() {
	due := time.Now().Add(tick)
	time.AfterFunc(tick, func() { l.tick(time.Since(due)) })
}

func (l *Link) tick(late time.Duration) {
	h := &l.health
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.heard.Swap(false) || h.handling.Load() {
		h.silent = 0
		h.ticking = h.watchers > 0
	} else {
		if h.silent == 0 {
			l.Send(opPing, nil)
		}
		// A late tick means that this process was starved or paused. The
		// silence may be its own doing, so it does not count.
		if late < tick/2 || h.silent == 0 {
			h.silent++
		}
		if h.silent >= silentTicks {
			l.Close(ErrSilent)
		}
	}
	if h.ticking && l.ctx.Err() == nil {
		l.tickLater()
	}
}
