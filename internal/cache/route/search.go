package route

import (
	"slices"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// abandonAfter is how long a rank waits for holders that are up, before the item is sought
// by other means. That can cost a fetch, so a holder that is only busy is waited for.
const abandonAfter = 4 * health.Doubt

// A search peeks into the caches of some nodes, one after another, outside the trees.
// It fails only once each has said no, is down or is very late.
type search struct {
	peek protocol.Peek
	// slice is set if the one node that is asked is to cut the item from its chunk.
	slice *item.Key
	// weight is what a hedge costs.
	weight int
	// todo are yet to be asked, and pending have yet to answer.
	todo, pending []topology.Node
	// proxy, unless it is None, is the one of them that asks the rest on this node's behalf.
	proxy topology.Node
	// unwell counts the nodes that were found slow or down.
	unwell int
	// hedged says that two nodes are asked at a time, in case one has a crawling link.
	hedged bool
	// patient says that the item can be had by no other means.
	patient bool
	// doubtAt is when it is worth hedging, or if that has been done, abandoning.
	began, doubtAt health.Beats
	done           []func(found bool)
}

// Find brings an item into memory from the first of nodes that has it.
func (r *Router) Find(id item.ID, nodes []topology.Node, need protocol.Need, done func(found bool)) {
	r.find(protocol.Peek{ID: id, Need: need}, smallItem, topology.None, nodes, done)
}

// Recover is Find for the root, by way of a proxy unless that is None. An item that cannot be fetched again is worth waiting for on a slow link.
func (r *Router) Recover(id item.ID, stake protocol.Stake, proxy topology.Node, nodes []topology.Node, done func(found bool)) {
	r.find(protocol.Peek{ID: id, Need: protocol.Demand}, smallItem, proxy, nodes, done)
	if s := r.searches.Get(id); s != nil && stake == protocol.Irreplaceable {
		s.patient = true
	}
}

func (r *Router) find(peek protocol.Peek, weight int, proxy topology.Node, nodes []topology.Node, done func(found bool)) {
	s := r.searches.Get(peek.ID)
	if s == nil {
		s = &search{peek: peek, weight: weight, proxy: proxy, began: r.Health.Now(), doubtAt: r.Health.Now() + health.Doubt}
		r.searches.Push(peek.ID, s)
		nodes = append([]topology.Node{proxy}, nodes...)
	} else {
		s.proxy = topology.None // it does not speak for the nodes that are added
		s.peek.Relay = s.peek.Relay && peek.Relay
	}
	for _, node := range nodes {
		if node != r.Self && node != topology.None && !slices.Contains(s.todo, node) && !slices.Contains(s.pending, node) {
			s.todo = append(s.todo, node)
		}
	}
	r.hurrySearch(s, peek.Need)
	s.done = append(s.done, done)
	r.proceed(s)
}

// hurrySearch adds reasons to a search. A replica's copy, say, waits seconds for its turn on a full link.
func (r *Router) hurrySearch(s *search, need protocol.Need) {
	sooner := need.Urgency() < s.peek.Need.Urgency()
	if s.peek.Need |= need; sooner {
		for _, node := range s.pending {
			if r.Health.Post(node) { // it may be down, and this search yet to be told
				r.send(s, node, protocol.Peek{ID: s.peek.ID, Need: s.peek.Need, Repeat: true})
			}
		}
	}
}

// proceed asks nodes until enough that are up owe an answer, or ends the search.
func (r *Router) proceed(s *search) {
	for len(s.todo) > 0 && !r.hasEnough(s) {
		node := s.todo[0]
		s.todo = s.todo[1:]
		if r.Health.Verdict(node) != health.Down {
			s.pending = append(s.pending, node)
			r.peekAt(s, node)
		}
	}
	if len(s.pending) == 0 {
		r.conclude(s, false)
	}
}

// hasEnough reports whether s should wait before it asks another node.
func (r *Router) hasEnough(s *search) bool {
	up := 0
	for _, node := range s.pending {
		if r.Health.Verdict(node) == health.Up {
			up++
		}
	}
	return up > 1 || up == 1 && !s.hedged
}

func (r *Router) peekAt(s *search, node topology.Node) {
	peek := s.peek
	peek.Proxy = node == s.proxy
	r.Health.Expect(node)
	r.send(s, node, peek)
}

func (r *Router) send(s *search, node topology.Node, peek protocol.Peek) {
	if s.slice != nil {
		r.Network.Ask(node, protocol.OpWant, protocol.Want{Key: *s.slice, Need: peek.Need, Repeat: peek.Repeat}.Encode())
	} else {
		r.Network.Ask(node, protocol.OpPeek, peek.Encode())
	}
}

func (r *Router) conclude(s *search, found bool) {
	r.searches.Delete(s.peek.ID)
	for _, done := range s.done {
		done(found)
	}
}

// denied notes that node has said no. A proxy says so for all the rest.
func (r *Router) denied(s *search, node topology.Node) {
	if node == s.proxy {
		s.todo = nil
	}
	r.missed(s, node)
}

// missed notes that node will not give s's item.
func (r *Router) missed(s *search, node topology.Node) {
	s.pending = slices.DeleteFunc(s.pending, func(other topology.Node) bool { return other == node })
	r.proceed(s)
}

// rethink notes that node is slow or down, or has lost what it was asked.
func (r *Router) rethink(s *search, node topology.Node, lost bool) {
	switch {
	case !slices.Contains(s.pending, node):
	case r.Health.Verdict(node) == health.Down:
		r.missed(s, node)
	default:
		if lost {
			r.peekAt(s, node)
		}
		if s.unwell++; s.unwell == 2 { // many may be lost, and their silences should overlap
			for _, other := range s.todo {
				r.Health.Expect(other)
			}
		}
		r.proceed(s)
	}
}

// isInVain reports whether a rank has waited for nodes that are all known to be slow. That is
// no overload, so it takes nothing from the budget to seek the item by other means.
func (r *Router) isInVain(s *search) bool {
	mayBeQuick := func(node topology.Node) bool { return !r.Health.Shuns(node) }
	return s.peek.Need&protocol.Demand != 0 && !s.patient && r.Health.Now() >= s.began+health.Hesitation &&
		len(s.todo) == 0 && !slices.ContainsFunc(s.pending, mayBeQuick)
}

func (r *Router) tickSearch(s *search) {
	for _, node := range s.pending {
		r.Health.Expect(node)
	}
	if r.isInVain(s) || r.isCutterLate(s) {
		r.conclude(s, false)
		return
	}
	second := r.Self // if there is none, the item is sought by other means
	if len(s.todo) > 0 {
		second = s.todo[0]
	}
	if s.peek.Need&protocol.Demand == 0 || !r.mayHedge(second, s.weight, s.doubtAt) {
		return
	}
	r.hedges.spend(s.weight)
	if s.hedged || s.peek.Relay { // giving up on a relay costs no fetch
		r.conclude(s, false)
		return
	}
	s.hedged, s.doubtAt = true, r.Health.Now()+abandonAfter
	r.proceed(s)
}

// Peek answers a peer's search. It also serves for a delivery whose item left memory
// while it waited its turn.
func (r *Router) Peek(from topology.Node, p protocol.Peek) {
	if p.Repeat {
		r.Network.Hurry(from, p.ID, p.Need)
		return
	}
	if w := r.shards.withheld.Get(p.ID); w != nil {
		p.Need |= w.hurried
	}
	answer := func(found bool) {
		if found {
			r.answer(asker{node: from, need: p.Need}, p.ID)
		} else {
			r.refuse(from, p.ID, protocol.Absent)
		}
	}
	looked := func(found bool) {
		if found || !p.Proxy {
			answer(found)
		} else {
			r.Find(p.ID, r.Topology.Replicas(p.ID), p.Need, answer)
		}
	}
	if f := r.flights.Get(p.ID); f != nil && p.Relay && f.parent == p.Parent {
		f.borrowers = append(f.borrowers, borrower{asker{node: from, need: p.Need}, p.Parent})
		r.hurry(f, p.Need)
	} else if inMemory := r.Cache.InMemory(p.ID); inMemory || !r.Cache.Lists(p.ID) {
		looked(inMemory)
	} else {
		r.Cache.Load(p.ID, looked)
	}
}
