package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/topology"
)

const (
	// MaxFetches is how often one item may be granted in a job.
	MaxFetches = 3
	// MaxValue is the most bytes in a published value.
	MaxValue = 1536 << 10
)

// The ways in which the council refuses a call.
var (
	ErrSpent    = fmt.Errorf("already fetched from storage %d times in this job", MaxFetches)
	ErrConflict = errors.New("the fetch count has changed")
	ErrNotRoot  = errors.New("this node is not the root")
)

// Config describes a node's place in the job.
type Config struct {
	Self topology.Node
	// Incarnation is the same for two runs of a node only if everything that
	// the first wrote to Dir, synced or not, is there for the second.
	Incarnation uint64
	Dir         string
	// Hosts names each node's machine, by node number.
	Hosts []string
	// Send must not block, may lose messages, and owns msg (at most 2 MiB).
	Send func(to topology.Node, msg []byte)
	Log  *slog.Logger
}

// A Council is one node's part in choosing the root and keeping the ledger.
// It gives the core a clock, a disk and a network. It has no goroutine of its
// own: whoever brings an event also does the work that follows from it.
type Council struct {
	send func(topology.Node, []byte)
	view atomic.Pointer[view]

	queueMu sync.Mutex // guards queue, so that calls can gather while mu is held
	queue   []*call

	mu      sync.Mutex // guards the rest
	core    *core
	timer   *time.Timer // the next tick, or nil when dormant
	hurry   *time.Timer // the next early retry while founding, or nil
	sending bool        // a goroutine is emptying the core's outbox
	closed  bool
}

// A view is what callers may read without a lock.
type view struct {
	news    News
	leading bool
	changed chan struct{}
}

// Open starts a node's council. It stays dormant unless the node is a founder,
// finds its seat in Dir, or is recruited.
func Open(cfg Config) (*Council, error) {
	if cfg.Self < 0 || int(cfg.Self) >= len(cfg.Hosts) || len(cfg.Hosts) > maxNodes {
		return nil, fmt.Errorf("ledger: no node %d in a job of %d nodes (the limit is %d)", cfg.Self, len(cfg.Hosts), maxNodes)
	}
	if cfg.Dir == "" {
		return nil, errors.New("ledger: no directory for its state")
	}
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		cfg.Log.Warn("the ledger has no directory", "err", err)
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	c := &Council{send: cfg.Send, core: newCore(cfg.Self, cfg.Incarnation, newLayout(cfg.Hosts), directory(cfg.Dir), random, cfg.Log)}
	c.view.Store(&view{news: c.core.news, changed: make(chan struct{})})
	// The caller's Send may not be usable before Open returns.
	c.mu.Lock()
	c.show()
	c.mu.Unlock()
	go c.do(func() {})
	return c, nil
}

// Close stops the council and keeps its state in Dir. Calls in flight fail
// with ErrNotRoot.
func (c *Council) Close() error {
	c.do(func() {
		c.closed = true
		c.core.stop()
	})
	return nil
}

// Receive takes a message that from's Config.Send was given.
func (c *Council) Receive(from topology.Node, msg []byte) {
	c.do(func() { c.core.receive(from, msg) })
}

// News returns the newest news, and a channel that is closed when the news or
// the answer of Leading changes.
func (c *Council) News() (News, <-chan struct{}) {
	v := c.view.Load()
	return v.news, v.changed
}

// Hear keeps n if it is newer than what the node knows.
func (c *Council) Hear(n News) {
	if n.newer(c.view.Load().news) {
		c.do(func() { c.core.hear(n) })
	}
}

// Leading reports whether this node is the root and knows all that earlier
// roots committed.
func (c *Council) Leading() bool { return c.view.Load().leading }

// Fetches returns how often id has been granted, as far as this node knows.
func (c *Council) Fetches(id item.ID) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.core.fetches(id)
}

// Grant raises id's count from seen to seen+1, which permits one fetch.
func (c *Council) Grant(ctx context.Context, id item.ID, seen int) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if seen < 0 || seen > MaxFetches {
		return ErrConflict
	}
	done := c.submit(op{kind: opGrant, id: id, seen: seen})
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		go func() {
			if <-done == nil {
				c.Refund(id) // nobody is left to use the grant
			}
		}()
		return ctx.Err()
	}
}

// Refund undoes this root's last grant of id, for a fetch that read nothing.
// It does not wait, and does nothing if the root has changed since the grant.
func (c *Council) Refund(id item.ID) { c.submit(op{kind: opRefund, id: id}) }

// Publish records value for id unless there is one already, and returns the
// one that counts. By then a majority of the council holds it, and so does a
// second machine if one is within reach.
func (c *Council) Publish(ctx context.Context, id item.ID, value []byte) ([]byte, error) {
	if len(value) > MaxValue {
		return nil, fmt.Errorf("ledger: a value of %d bytes is over the limit of %d", len(value), MaxValue)
	}
	select {
	case err := <-c.submit(op{kind: opPublish, id: id, value: value}):
		if err != nil {
			return nil, err
		}
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	first, ok := c.Published(id)
	if !ok {
		return nil, ErrNotRoot
	}
	return first, nil
}

// Published returns id's value, as far as this node knows.
func (c *Council) Published(id item.ID) (value []byte, ok bool) {
	c.do(func() { value, ok = c.core.published(id) })
	return value, ok
}

// submit proposes o, together with all that gathered while the core was busy.
func (c *Council) submit(o op) <-chan error {
	done := make(chan error, 1)
	c.queueMu.Lock()
	c.queue = append(c.queue, &call{op: o, done: func(err error) { done <- err }})
	first := len(c.queue) == 1
	c.queueMu.Unlock()
	if first {
		c.mu.Lock()
		c.queueMu.Lock()
		calls := c.queue
		c.queue = nil
		c.queueMu.Unlock()
		c.core.propose(calls)
		c.finish()
	}
	return done
}

// do runs one event on the core, unless the council is closed.
func (c *Council) do(event func()) {
	c.mu.Lock()
	if !c.closed {
		event()
	}
	c.finish()
}

// finish carries out what the last event decided, and releases mu. Messages
// leave in order, and with no lock held.
func (c *Council) finish() {
	defer c.mu.Unlock()
	c.show()
	if c.timer == nil && !c.closed && !c.core.dormant() {
		// A tick is set only after the last one, so a starved process counts slowly.
		c.timer = time.AfterFunc(tickEvery, func() { c.do(func() { c.timer = nil; c.core.tick() }) })
	}
	if c.hurry == nil && !c.closed && c.core.hurried() {
		c.hurry = time.AfterFunc(hurryEvery, func() { c.do(func() { c.hurry = nil; c.core.canvass() }) })
	}
	for !c.sending && len(c.core.outbox) > 0 {
		out := c.core.outbox
		c.core.outbox, c.sending = nil, true
		c.mu.Unlock()
		for _, p := range out {
			c.send(p.to, p.msg)
		}
		c.mu.Lock()
		c.sending = false
	}
}

// show brings the view up to date. The caller holds mu.
func (c *Council) show() {
	old := c.view.Load()
	if leading := c.core.leading(); leading != old.leading || c.core.news.newer(old.news) {
		c.view.Store(&view{c.core.news, leading, make(chan struct{})})
		close(old.changed)
	}
}
