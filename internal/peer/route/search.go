package route

import (
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/health"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/topology"
)

// A search peeks into the caches of some nodes, one after another, outside the trees.
// It fails only once each has said no, is down or is very late, since a failure can cost a fetch.
type search struct {
	peek protocol.Peek
	// todo are yet to be asked, and pending have yet to answer.
	todo, pending []topology.Node
	// unwell counts the nodes that were found slow or down.
	unwell int
	// doubtAt is when the next is asked too, in case one has a crawling link.
	doubtAt health.Beats
	done    []func(found bool)
}

// Find brings an item into memory from the first of nodes that has it.
func (r *Router) Find(id item.ID, nodes []topology.Node, need protocol.Need, done func(found bool)) {
	s := r.searches.Get(id)
	if s == nil {
		s = &search{peek: protocol.Peek{ID: id}}
		r.searches.Push(id, s)
	}
	for _, node := range nodes {
		if node != r.Self && !slices.Contains(s.todo, node) && !slices.Contains(s.pending, node) {
			s.todo = append(s.todo, node)
		}
	}
	s.peek.Need |= need
	s.done = append(s.done, done)
	r.proceed(s, false)
}

// proceed asks nodes until one that is up owes an answer, or ends the search. Once two
// were unwell it asks all the rest, so that their silences overlap.
func (r *Router) proceed(s *search, oneMore bool) {
	isUp := func(node topology.Node) bool { return r.Health.Verdict(node) == health.Up }
	for len(s.todo) > 0 && (oneMore || s.unwell > 1 || !slices.ContainsFunc(s.pending, isUp)) {
		node := s.todo[0]
		s.todo = s.todo[1:]
		if r.Health.Verdict(node) != health.Down {
			s.pending, s.doubtAt, oneMore = append(s.pending, node), r.Health.Now()+health.Doubt, false
			r.peekAt(s, node)
		}
	}
	if len(s.pending) == 0 {
		r.conclude(s, false)
	}
}

func (r *Router) peekAt(s *search, node topology.Node) {
	r.Health.Expect(node)
	r.Network.Ask(node, protocol.OpPeek, s.peek.Encode())
}

func (r *Router) conclude(s *search, found bool) {
	r.searches.Delete(s.peek.ID)
	for _, done := range s.done {
		done(found)
	}
}

// missed notes that node will not give s's item.
func (r *Router) missed(s *search, node topology.Node) {
	s.pending = slices.DeleteFunc(s.pending, func(other topology.Node) bool { return other == node })
	r.proceed(s, false)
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
		s.unwell++
		r.proceed(s, false)
	}
}

func (r *Router) tickSearch(s *search) {
	for _, node := range s.pending {
		r.Health.Expect(node)
	}
	switch now := r.Health.Now(); {
	case now >= s.doubtAt+2*health.Doubt: // a fetch is better than a holder whose link crawls
		r.conclude(s, false)
	case now >= s.doubtAt:
		r.proceed(s, true)
	}
}

// Peek answers a peer's search. It also serves for a delivery whose item left memory
// while it waited its turn.
func (r *Router) Peek(from topology.Node, p protocol.Peek) {
	answer := func(found bool) {
		if found {
			r.Network.Deliver(from, p.ID, p.Need)
		} else {
			r.sayAbsent(from, p.ID)
		}
	}
	if inMemory := r.Cache.InMemory(p.ID); inMemory || !r.Cache.Lists(p.ID) {
		answer(inMemory)
	} else {
		r.Cache.Load(p.ID, answer)
	}
}

func (r *Router) sayAbsent(to topology.Node, id item.ID) {
	r.Network.Answer(to, protocol.OpFail, (&protocol.Fail{ID: id, Scope: protocol.Absent}).Encode())
}
