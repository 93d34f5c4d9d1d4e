package sim

import (
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/call"
	"kestrel.example/treecache/internal/peer/core"
	"kestrel.example/treecache/internal/peer/keep"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/route"
	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/peer/transport/link"
)

const (
	maxFetches = 3
	// election is how long a root is silent before another is chosen.
	election     = 1600 * time.Millisecond
	storageCalls = 32
	lastChance   = 20 * time.Second
)

// A ledger models the real one: it counts fetches, and any majority of the job has a leader.
type ledger struct {
	fetches map[item.ID]int
	leader  *node
	process *process
	members []topology.Node
	heard   time.Duration
	// storageFree is when storage can start another fetch.
	storageFree time.Duration
}

// superviseRoot holds elections, and spreads their results.
func (w *world) superviseRoot() {
	const every = 50 * time.Millisecond
	defer w.after(every, w.superviseRoot)
	var sides [2][]*node
	for _, n := range w.all {
		if n.process != nil && !n.paused && !n.deaf {
			sides[n.side] = append(sides[n.side], n)
		}
	}
	majority := sides[0]
	if 2*len(majority) <= len(w.all) {
		if majority = sides[1]; 2*len(majority) <= len(w.all) {
			return
		}
	}
	l := &w.ledger
	if alive := l.leader != nil && l.leader.process == l.process; alive && slices.Contains(majority, l.leader) {
		l.heard = w.now
	} else if !alive || w.now-l.heard >= election {
		if l.leader != nil {
			majority = slices.Clone(majority)
			w.random.Shuffle(len(majority), func(i, j int) { majority[i], majority[j] = majority[j], majority[i] })
		}
		l.leader, l.process, l.heard, l.members = majority[0], majority[0].process, w.now, nil
		for _, n := range majority[:min(3, len(majority))] {
			l.members = append(l.members, n.self)
		}
	}
	for _, n := range majority {
		if n.knows != l.process {
			n.later(time.Millisecond, n.hearLead)
		}
	}
}

func (n *node) hearLead() {
	if l := &n.ledger; l.leader != nil && l.leader.side == n.side && !n.deaf {
		n.knows = l.process
		n.core.Follow(route.Lead{Root: l.leader.self, Leading: n.process == l.process, Members: l.members})
	}
}

// A root models package root: a queue before storage, and a bound on what no keeper has yet.
type root struct {
	knows    *process // as the leader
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

func worthOf(fetches int) protocol.Worth { return keep.WorthOf(fetches, maxFetches-fetches) }

func (n *node) Fetch(key item.Key, urgency item.Urgency) {
	id, until := key.ID(), n.now+lastChance
	seen := n.ledger.fetches[id]
	end := func(fail *protocol.Fail) { n.later(0, func() { n.core.Router.Fetched(id, false, fail) }) }
	read := func(found bool) {
		switch {
		case found:
			end(nil)
		case seen > 0 && urgency == item.Idle, seen >= maxFetches-1 && urgency != item.Demand:
			end(&protocol.Fail{Reason: "not worth a fetch", Scope: protocol.Unwanted})
		case seen == maxFetches:
			end(&protocol.Fail{Reason: "its fetches are spent"})
		default:
			n.waiting[id] = &fetch{key, seen}
			n.queue[urgency] = append(n.queue[urgency], n.waiting[id])
			n.admit()
		}
	}
	var search func()
	search = func() {
		n.core.Search(key, worthOf(seen), func(f core.Finding) {
			switch {
			case f.Found || f.Silent == 0 || seen < maxFetches && f.CanKeep:
				read(f.Found)
			case n.now > until:
				end(&protocol.Fail{Reason: "its holders are out of reach"})
			default:
				n.later(time.Second, search)
			}
		})
	}
	switch seen {
	case 0:
		read(false)
	case 1:
		n.later(0, func() { n.core.Recover(key, worthOf(seen), read) })
	default:
		n.later(0, search)
	}
}

func (n *node) Interrupt(id item.ID) {
	if n.waiting[id] != nil {
		delete(n.waiting, id)
		n.later(0, func() { n.core.Router.Fetched(id, true, nil) })
	}
}

func (n *node) admit() {
	for u := range n.queue {
		for ; len(n.queue[u]) > 0 && n.running < storageCalls; n.queue[u] = n.queue[u][1:] {
			f, l := n.queue[u][0], &n.ledger
			id := f.key.ID()
			if n.waiting[id] != f {
				continue
			}
			delete(n.waiting, id)
			if n.process != l.process || l.heard < n.now-election/8 || l.fetches[id] != f.seen { // no grant
				n.later(0, func() { n.core.Router.Fetched(id, false, nil) })
				continue
			}
			l.fetches[id]++
			n.running++
			l.storageFree = max(l.storageFree, n.now) + time.Second/time.Duration(n.storageRate)
			n.later(l.storageFree-n.now+time.Millisecond, func() {
				n.blocked = append(n.blocked, func() bool { return n.add(f) })
				n.unblock()
			})
		}
	}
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
		n.core.Keeper.Entrust(f.key, size, worthOf(f.seen+1), func() {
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
	for _, fetches := range w.ledger.fetches {
		count += fetches - 1
	}
	return count
}
