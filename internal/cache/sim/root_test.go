package sim

import (
	"context"
	"errors"
	"time"

	"kestrel.example/treecache/internal/cache/call"
	"kestrel.example/treecache/internal/cache/core"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/replica"
	"kestrel.example/treecache/internal/cache/route"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/root"
	"kestrel.example/treecache/internal/root/remember"
)

// This file joins the real root to a simulated node, as peer/root.go joins it to a real one.

// inLedger runs an event on the node's part of the ledger, and as the driver does, acts on what changes.
func (n *node) inLedger(event func(*ledger.Core)) {
	giveBack := n.borrowLog()
	event(n.ledger)
	giveBack()
	if at := n.ledger.Deadline(); at < n.wakeAt || n.wakeAt <= n.now {
		n.wakeAt = at
		n.later(max(at-n.now, 0), func() {
			if n.wakeAt == at {
				n.inLedger(func(l *ledger.Core) { l.Tick(n.now) })
			}
		})
	}
	if view, leading := n.ledger.View(), n.ledger.Leading(); leading != n.leading || view.Newer(n.view) {
		if n.view, n.leading = view, leading; leading {
			n.leader = n
			n.root().Lead()
		}
		n.core.Follow(route.Lead{Root: view.Leader, Leading: leading, Members: view.Members})
	}
}

// A rootRole is the part of a process that works when it leads.
type rootRole struct {
	made *root.Root
	// interrupts has a way to interrupt each of its fetches.
	interrupts map[item.ID]func()
	// shielded is the bytes that its cache may not evict.
	shielded int64
	stranded int
}

func (n *node) root() *root.Root {
	if n.made == nil {
		n.interrupts = map[item.ID]func(){}
		n.made = root.New(context.Background(), root.Config{
			Spec: &n.spec, Cache: rootCache{n}, Peers: rootCache{n}, Ledger: rootLedger{n}, Storage: storageClient{n}, Scheduler: scheduler{n},
			Memory: remember.NewReader(nil, &n.spec), CacheSize: n.cache.size, ArenaSize: min(n.cache.size, GiB), MaxUnkept: replica.MaxUnkept(n.cache.size, n.nodes),
		})
	}
	return n.made
}

func (n *node) Fetch(key item.Key, urgency item.Urgency) {
	ctx, cancel := context.WithCancel(context.Background())
	id, r := salt.ID(key), n.root()
	t := n.newTask(0, func() {
		defer cancel()
		var fail *protocol.Fail
		switch err := r.Fetch(ctx, key, urgency); {
		case err == nil, errors.Is(err, context.Canceled), errors.Is(err, ledger.ErrNotLeader):
		case errors.Is(err, root.ErrElsewhere):
			fail = &protocol.Fail{Scope: protocol.AskReplicas}
		case errors.Is(err, root.ErrUnwanted):
			fail = &protocol.Fail{Reason: err.Error(), Scope: protocol.Unwanted}
		default:
			fail = &protocol.Fail{Reason: err.Error()}
		}
		delete(n.interrupts, id)
		n.core.Router.Fetched(id, ctx.Err() != nil, fail)
	})
	n.interrupts[id] = func() { cancel(); t.poke() }
}

func (n *node) HasFetched(id item.ID) bool { return n.ledger.Fetches(id) > 0 }

func (n *node) Interrupt(id item.ID) {
	if interrupt := n.interrupts[id]; interrupt != nil {
		interrupt()
	}
}

func (n *node) Serve(op link.Op, request []byte, reply call.Reply) {
	if op == protocol.OpDelegate {
		n.serveDelegated(request, reply)
		return
	}
	body := []byte{1}
	if op == protocol.OpLatest {
		body = protocol.EncodeIDs(n.latestReads())
	}
	n.later(0, func() { reply(call.Done, body) })
}

func (n *node) Stranded(protocol.Stranded) { n.stranded++ }

// await runs an event that ends with a callback, and has the running task wait for that.
func await[T any](ctx context.Context, n *node, start func(done func(T))) (result T, _ error) {
	err := scheduler{n}.Wait(ctx, func(wake func()) { start(func(got T) { result = got; wake() }) })
	return result, err
}

// rootCache is a node as its root's Cache and Peers.
type rootCache struct{ *node }

func (c rootCache) Await(ctx context.Context, key item.Key, urgency item.Urgency) error {
	err, ended := await(ctx, c.node, func(done func(error)) { c.core.Router.Await(key, protocol.NeedOf(urgency), done) })
	if fail, ok := errors.AsType[*protocol.Fail](err); ok && fail.Scope == protocol.Unwanted {
		return root.ErrUnwanted
	}
	return errors.Join(ended, err)
}

func (c rootCache) Demanded() []item.Key                  { return c.core.Router.Demanded() }
func (c rootCache) Has(key item.Key) bool                 { return c.cache.InMemory(salt.ID(key)) }
func (c rootCache) Read(key item.Key) (item.Answer, bool) { return c.answers[salt.ID(key)], c.Has(key) }
func (c rootCache) Crowded() bool                         { return c.core.Replica.Crowded }

func (c rootCache) Add(key item.Key, answer item.Answer, b root.Budget, kept func()) error {
	id := salt.ID(key)
	if b.Delegated && c.unvalidated[key] {
		c.Fatalf("%v is cached before the root has validated it", key)
	}
	c.answers[id] = answer
	if c.sizes[id] == 0 {
		c.sizes[id] = 1 + len(answer.Meta) + len(answer.Body)
	}
	for c.shielded+int64(c.sizes[id]) > c.cache.size/4 { // the store is clogged
		scheduler(c).sleep(time.Millisecond)
	}
	e := c.cache.put(id)
	if kept == nil {
		c.core.Router.Arrived(id, c.self)
		return nil
	}
	e.holds++
	c.shielded += int64(c.sizes[id])
	c.core.Fetched(key, c.sizes[id], core.TermsOf(b), func() {
		e.holds--
		c.shielded -= int64(c.sizes[id])
		kept()
	})
	return nil
}

func (c rootCache) Renew(key item.Key) { c.later(0, func() { c.core.Renew(salt.ID(key)) }) }

func (c rootCache) Weigh(rooms []byte) { c.later(0, func() { c.core.Weigh(rooms) }) }

func (c rootCache) Readings(ctx context.Context) map[int]root.Reading {
	readings, _ := await(ctx, c.node, c.core.Readings)
	return readings
}

func (c rootCache) Recover(ctx context.Context, key item.Key, b root.Budget) bool {
	found, _ := await(ctx, c.node, func(done func(bool)) { c.core.Recover(key, core.TermsOf(b), done) })
	return found
}

func (c rootCache) Search(ctx context.Context, key item.Key, b root.Budget) (found bool, silent int, canKeep bool) {
	f, _ := await(ctx, c.node, func(done func(core.Finding)) { c.core.Search(key, core.TermsOf(b), done) })
	return f.Found, f.Silent, f.CanKeep
}

func (c rootCache) Keep(ctx context.Context, key item.Key, b root.Budget) bool {
	isKept := func(done func(bool)) { c.core.IsKept(salt.ID(key), done) }
	kept, _ := await(ctx, c.node, isKept)
	if !kept && (c.Has(key) || c.Recover(ctx, key, b)) {
		kept, _ = await(ctx, c.node, func(done func(bool)) {
			c.core.Replica.Entrust(key, c.sizes[salt.ID(key)], core.TermsOf(b), func() { isKept(done) })
		})
	}
	return kept
}

// rootLedger is a node's ledger.Core as ledger.Ledger shows it: with calls that wait.
type rootLedger struct{ *node }

func (l rootLedger) Leading() bool                 { return l.ledger.Leading() }
func (l rootLedger) Fetches(id item.ID) int        { return l.ledger.Fetches(id) }
func (l rootLedger) Age(id item.ID) (int, bool)    { return l.ledger.Age(id) }
func (l rootLedger) Get(id item.ID) ([]byte, bool) { return l.ledger.Get(id) }
func (l rootLedger) Refund(id item.ID)             { l.inLedger(func(c *ledger.Core) { c.Refund(l.now, id) }) }

func (l rootLedger) Put(id item.ID, value []byte) (err error) {
	l.inLedger(func(c *ledger.Core) { err = c.Put(l.now, id, value) })
	return err
}

func (l rootLedger) call(ctx context.Context, event func(now time.Duration, done func(error))) error {
	err, ended := await(ctx, l.node, func(done func(error)) { l.inLedger(func(*ledger.Core) { event(l.now, done) }) })
	return errors.Join(ended, err)
}

func (l rootLedger) Grant(ctx context.Context, id item.ID, seen int) error {
	return l.call(ctx, func(now time.Duration, done func(error)) { l.ledger.Grant(now, id, seen, done) })
}

func (l rootLedger) Reserve(id item.ID) error {
	return l.call(context.Background(), func(now time.Duration, done func(error)) { l.ledger.Reserve(now, id, done) })
}

func (l rootLedger) Publish(ctx context.Context, id item.ID, value []byte) ([]byte, error) {
	if err := l.call(ctx, func(now time.Duration, done func(error)) { l.ledger.Publish(now, id, value, done) }); err != nil {
		return nil, err
	}
	if first, ok := l.Get(id); ok {
		return first, nil
	}
	return nil, ledger.ErrNotLeader
}

func (c rootCache) ReadPart(around, part item.Key) (item.Answer, bool) {
	a, ok := c.Read(around)
	from, to := part.Within(around, len(a.Body))
	a.Body = a.Body[from:to]
	return a, ok
}
