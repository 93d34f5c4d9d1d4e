package fuse

import (
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/sys/procfs"
)

// Ranks that search with no trace to follow form a convoy: those behind find everything cached, and catch
// up with the first. From then on all of them sleep through each of its misses, and waking them costs several
// times as much as the miss. So after every so many misses the next file is a gate, whose name the kernel may
// not keep. The other ranks ask for it again, and are held until the first is at the next gate. So they follow
// it through cached names. A miss would not do as a gate, since an overlay keeps it regardless.

const (
	// gateEvery is how many misses there are to a gate.
	gateEvery = 512
	// longestHold bounds the wait at a gate. Misses that come more slowly than that need none.
	longestHold = 250 * time.Millisecond
	// The first rank has stopped searching if it misses nothing in a lull.
	lull = 40 * time.Millisecond
)

// A convoy is spaced out by gates. The zero value is ready.
type convoy struct {
	misses atomic.Int64
	latest atomic.Pointer[gate]
}

// A gate is the first rank's lookup of a file.
type gate struct {
	ask.Question
	// passed is closed when there is a next.
	passed chan struct{}
}

func (g *gate) is(dir ask.Inode, name string) bool {
	return g != nil && g.Inode == dir && g.Name == name
}

// pass notes that a rank has found a file, and reports whether the kernel may keep its name.
func (c *convoy) pass(q ask.Question) (keep bool) {
	last := c.latest.Load()
	if c.misses.Load() < gateEvery || last.is(q.Inode, q.Name) || !c.latest.CompareAndSwap(last, &gate{q, make(chan struct{})}) {
		return true
	}
	if c.misses.Store(0); last == nil {
		return true
	}
	close(last.passed)
	return q.Arrived.Sub(last.Arrived) > longestHold
}

// gateFor returns the gate at which a lookup must be held, or nil. The reader leaves such a lookup
// to a worker, since a new reader would first have to move to the first rank's core.
func (c *convoy) gateFor(by procfs.Thread, dir ask.Inode, name []byte) *gate {
	if g := c.latest.Load(); g.is(dir, string(name)) && g.Caller != by {
		return g
	}
	return nil
}

// hold waits until the first rank has passed the next gate or has stopped, or for longestHold after it passed g.
func (c *convoy) hold(g *gate) {
	limit := g.Arrived.Add(longestHold)
	for seen := int64(-1); c.misses.Load() != seen && time.Now().Before(limit); {
		seen = c.misses.Load()
		select {
		case <-g.passed:
			return
		case <-time.After(min(lull, time.Until(limit))):
		}
	}
}
