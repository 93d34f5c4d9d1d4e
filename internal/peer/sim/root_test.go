package sim

import (
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/call"
	"kestrel.example/treecache/internal/peer/core"
	"kestrel.example/treecache/internal/peer/keep"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/route"
	"kestrel.example/treecache/internal/peer/transport/link"
	"kestrel.example/treecache/internal/root/ledger"
)

const (
	maxFetches   = 3
	storageCalls = 32
	lastChance   = 20 * time.Second
)

// inLedger runs an event on the node's part of the ledger, and as the driver does, acts on what changes.
func (n *node) inLedger(event func(*ledger.Core)) {
	event(n.ledger)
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
		}
		n.core.Follow(route.Lead{Root: view.Leader, Leading: leading, Members: view.Members})
	}
}

// A root models package root: a queue before storage, and a bound on what no keeper has yet.
type root struct {
	queue    [item.Urgencies][]*fetch
	waiting  map[item.ID]*fetch
	running  int
	unkept   int64
	blocked  []func() bool
	stranded int
}

type fetch struct {
	key  item.Key
	seen int
}

func (r *root) init() { r.waiting = map[item.ID]*fetch{} }

func (n *node) worth(id item.ID) protocol.Worth {
	return keep.WorthOf(maxFetches-n.ledger.Left(id), n.ledger.Left(id))
}

func (n *node) Fetch(key item.Key, urgency item.Urgency) {
	id, until := key.ID(), n.now+lastChance
	seen, left := n.ledger.Fetches(id), n.ledger.Left(id)
	end := func(fail *protocol.Fail) { n.later(0, func() { n.core.Router.Fetched(id, false, fail) }) }
	read := func(found bool) {
		switch {
		case found:
			end(nil)
		case seen > 0 && urgency == item.Idle, seen > 0 && left <= 1 && urgency != item.Demand:
			end(&protocol.Fail{Reason: "not worth a fetch", Scope: protocol.Unwanted})
		case left == 0:
			end(&protocol.Fail{Reason: "its fetches are spent"})
		default:
			n.waiting[id] = &fetch{key, seen}
			n.queue[urgency] = append(n.queue[urgency], n.waiting[id])
			n.admit()
		}
	}
	var search func()
	search = func() {
		n.core.Search(key, n.worth(id), func(f core.Finding) {
			switch {
			case f.Found || f.Silent == 0 || left > 0 && f.CanKeep:
				read(f.Found)
			case n.now > until:
				end(&protocol.Fail{Reason: "its holders are out of reach"})
			default:
				n.later(time.Second, search)
			}
		})
	}
	switch {
	case seen == 0:
		read(false)
	case left > 1:
		n.later(0, func() { n.core.Recover(key, n.worth(id), read) })
	default:
		n.later(0, search)
	}
}

func (n *node) HasFetched(id item.ID) bool { return n.ledger.Fetches(id) > 0 }

func (n *node) Interrupt(id item.ID) {
	if n.waiting[id] != nil {
		delete(n.waiting, id)
		n.later(0, func() { n.core.Router.Fetched(id, true, nil) })
	}
}

func (n *node) admit() {
	for u := range n.queue {
		for ; len(n.queue[u]) > 0 && n.running < storageCalls; n.queue[u] = n.queue[u][1:] {
			f := n.queue[u][0]
			id := f.key.ID()
			if n.waiting[id] != f {
				continue
			}
			delete(n.waiting, id)
			n.running++
			n.later(0, func() {
				n.inLedger(func(l *ledger.Core) {
					l.Grant(n.now, id, item.ID{}, f.seen, func(err error) { n.later(0, func() { n.granted(f, err) }) })
				})
			})
		}
	}
}

func (n *node) granted(f *fetch, err error) {
	id := f.key.ID()
	if err != nil {
		n.running--
		n.core.Router.Fetched(id, false, nil)
		n.admit()
		return
	}
	n.fetches[id]++
	require.LessOrEqual(n, n.fetches[id], maxFetches)
	n.storageFree = max(n.storageFree, n.now) + time.Second/time.Duration(n.storageRate)
	n.later(n.storageFree-n.now+time.Millisecond, func() {
		n.blocked = append(n.blocked, func() bool { return n.add(f) })
		n.unblock()
	})
}

func (n *node) unblock() {
	for len(n.blocked) > 0 && n.blocked[0]() {
		n.blocked = n.blocked[1:]
	}
}

func (n *node) add(f *fetch) bool {
	id := f.key.ID()
	size := n.sizes[id]
	if n.unkept+keep.Weight(size) > keep.MaxUnkept(n.setup.cache) {
		return false
	}
	n.unkept += keep.Weight(size)
	e := n.cache.put(id)
	e.holds++
	n.later(0, func() {
		n.core.Router.Arrived(id, n.self)
		n.core.Keeper.Entrust(f.key, size, n.worth(id), func() {
			e.holds--
			n.unkept -= keep.Weight(size)
			n.later(0, n.unblock)
		})
		n.running--
		n.core.Router.Fetched(id, false, nil)
		n.admit()
	})
	return true
}

func (n *node) Serve(_ link.Op, _ []byte, reply call.Reply) {
	n.later(0, func() { reply(call.Done, []byte{1}) })
}

func (n *node) Stranded(protocol.Stranded) { n.stranded++ }

// refetches returns how many fetches were not an item's first.
func (w *world) refetches() (count int) {
	for _, fetches := range w.fetches {
		count += fetches - 1
	}
	return count
}
