package ledger

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// A Ledger is a [Core] that runs on the real clock, and is safe for concurrent
// use. It has no goroutine: whoever brings an event does the work that follows.
type Ledger struct {
	send   func(topology.Node, []byte)
	opened time.Time
	shown  atomic.Pointer[shown]

	mu      sync.Mutex // guards the rest
	core    *Core
	timer   *time.Timer
	wakeAt  time.Duration
	outbox  []packet
	sending bool // a goroutine is emptying the outbox
	closed  bool
}

// shown is what callers may read without the lock.
type shown struct {
	view    View
	leading bool
	changed chan struct{}
}

type packet struct {
	to  topology.Node
	msg []byte
}

// Open starts a node's part in the ledger.
func Open(cfg Config) *Ledger {
	l := &Ledger{send: cfg.Send, opened: time.Now()}
	cfg.Incarnation = rand.Uint32()
	cfg.Send = func(to topology.Node, msg []byte) { l.outbox = append(l.outbox, packet{to, msg}) }
	l.mu.Lock()
	defer l.mu.Unlock()
	l.core = NewCore(cfg, 0)
	l.shown.Store(&shown{view: l.core.View(), changed: make(chan struct{})})
	l.timer = time.AfterFunc(0, func() { l.do(l.core.Tick) })
	return l
}

// Close stops the ledger. Calls that are waiting fail with ErrNotLeader.
func (l *Ledger) Close() {
	l.do(func(time.Duration) {
		l.closed = true
		l.core.stepDown()
	})
}

// Receive takes a message that from's Config.Send was given. It does not keep msg.
func (l *Ledger) Receive(from topology.Node, msg []byte) {
	l.do(func(now time.Duration) { l.core.Receive(now, from, msg) })
}

// View returns the newest view, and a channel that is closed when the view or
// the answer of Leading changes.
func (l *Ledger) View() (View, <-chan struct{}) {
	s := l.shown.Load()
	return s.view, s.changed
}

// Leading is [Core.Leading].
func (l *Ledger) Leading() bool { return l.shown.Load().leading }

// Voting reports whether this node counts towards a quorum, as one that has been rebooted does not until it is admitted.
func (l *Ledger) Voting() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.core.log.voter()
}

// Hear is [Core.Hear].
func (l *Ledger) Hear(v View) {
	if v.Newer(l.shown.Load().view) {
		l.do(func(time.Duration) { l.core.Hear(v) })
	}
}

// Lost is [Core.Lost].
func (l *Ledger) Lost(node topology.Node) { l.do(func(now time.Duration) { l.core.Lost(now, node) }) }

// Suspect is [Core.Suspect].
func (l *Ledger) Suspect(node topology.Node) {
	l.do(func(now time.Duration) { l.core.Suspect(now, node) })
}

// Successors is [Core.Successors].
func (l *Ledger) Successors() []topology.Node {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.core.Successors()
}

// Transfer is [Core.Transfer].
func (l *Ledger) Transfer(to topology.Node) {
	l.do(func(now time.Duration) { l.core.Transfer(now, to) })
}

// SetEligible is [Core.SetEligible].
func (l *Ledger) SetEligible(eligible bool) {
	l.do(func(time.Duration) { l.core.SetEligible(eligible) })
}

// Fetches is [Core.Fetches].
func (l *Ledger) Fetches(id item.ID) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.core.Fetches(id)
}

// Age is [Core.Age].
func (l *Ledger) Age(id item.ID) (grants int, granted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.core.Age(id)
}

// Get is [Core.Get].
func (l *Ledger) Get(id item.ID) (value []byte, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.core.Get(id)
}

// Grant is [Core.Grant], and waits for the outcome.
func (l *Ledger) Grant(ctx context.Context, id item.ID, seen int) error {
	done := l.call(func(now time.Duration, done func(error)) { l.core.Grant(now, id, seen, done) })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		go func() {
			if <-done == nil {
				l.Refund(id) // nobody is left to use the grant
			}
		}()
		return ctx.Err()
	}
}

// Reserve is [Core.Reserve], and waits for the outcome.
func (l *Ledger) Reserve(id item.ID) error {
	return <-l.call(func(now time.Duration, done func(error)) { l.core.Reserve(now, id, done) })
}

// Refund is [Core.Refund].
func (l *Ledger) Refund(id item.ID) { l.do(func(now time.Duration) { l.core.Refund(now, id) }) }

// Publish is [Core.Publish]. It waits, and returns the value that counts.
func (l *Ledger) Publish(ctx context.Context, id item.ID, value []byte) ([]byte, error) {
	select {
	case err := <-l.call(func(now time.Duration, done func(error)) { l.core.Publish(now, id, value, done) }):
		if err != nil {
			return nil, err
		}
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	first, ok := l.Get(id)
	if !ok {
		return nil, ErrNotLeader
	}
	return first, nil
}

// Put is [Core.Put].
func (l *Ledger) Put(id item.ID, value []byte) error {
	return <-l.call(func(now time.Duration, done func(error)) { done(l.core.Put(now, id, value)) })
}

// call runs an event that has an outcome.
func (l *Ledger) call(event func(now time.Duration, done func(error))) <-chan error {
	outcome := make(chan error, 1)
	if !l.do(func(now time.Duration) { event(now, func(err error) { outcome <- err }) }) {
		outcome <- ErrNotLeader
	}
	return outcome
}

// do runs one event on the core, unless the ledger is closed, and carries out what
// it decides. Messages leave in order, and with no lock held.
func (l *Ledger) do(event func(now time.Duration)) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return false
	}
	now := time.Since(l.opened)
	event(now)
	if deadline := l.core.Deadline(); deadline != l.wakeAt || now >= deadline {
		l.wakeAt = deadline
		l.timer.Reset(deadline - time.Since(l.opened))
	}
	if old := l.shown.Load(); l.core.Leading() != old.leading || l.core.View().Newer(old.view) {
		l.shown.Store(&shown{l.core.View(), l.core.Leading(), make(chan struct{})})
		close(old.changed)
	}
	for !l.sending && len(l.outbox) > 0 {
		out := l.outbox
		l.outbox, l.sending = nil, true
		l.mu.Unlock()
		for _, p := range out {
			l.send(p.to, p.msg)
		}
		l.mu.Lock()
		l.sending = false
	}
	return true
}
