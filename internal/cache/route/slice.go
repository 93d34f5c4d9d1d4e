package route

import (
	"errors"
	"slices"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// A slice is cut from its chunk by a replica that has the chunk already. The root hears only of chunks,
// however many slices are read. If the replica lacks it, fails or is late, the reader's own node
// gets the chunk, so a slice never costs a fetch that its chunk would not.

// advanceSlice is advance for a slice.
func (r *Router) advanceSlice(f *flight) {
	chunk := f.key.Chunk()
	f.stage = looking
	if cutter := r.cutter(r.Topology.ID(chunk)); cutter != topology.None && !f.searched {
		f.searched = true
		s := &search{peek: protocol.Peek{ID: f.id, Need: f.need}, slice: &f.key, todo: []topology.Node{cutter}, proxy: topology.None, began: r.Health.Now()}
		s.doubtAt = s.began + cutterPatience // there is no second node to ask
		s.done = append(s.done, r.after(f))
		r.searches.Push(f.id, s)
		r.proceed(s)
		return
	}
	if !r.Cache.Lists(r.Topology.ID(chunk)) && !r.turnPeersAway(f) {
		return
	}
	f.stage = cutting
	r.Await(chunk, f.need, func(err error) {
		switch fail, failed := errors.AsType[*protocol.Fail](err); {
		case r.flights.Get(f.id) != f:
		case failed:
			r.fail(f, fail)
		default:
			f.stage = looking
			r.Cache.Cut(f.key, r.after(f))
		}
	})
}

// turnPeersAway refuses the other nodes that wait for a slice, and reports whether this one still wants it.
func (r *Router) turnPeersAway(f *flight) bool {
	f.askers = slices.DeleteFunc(f.askers, func(a asker) bool {
		if !protocol.IsLocal(a.node) {
			r.refuse(a.node, f.id, protocol.Absent)
		}
		return !protocol.IsLocal(a.node)
	})
	wanted := len(f.askers)+len(f.waiters) > 0
	if !wanted {
		r.fail(f, &protocol.Fail{Scope: protocol.Absent})
	}
	return wanted
}

// cutter returns the node to ask for slices of a chunk, or None if this one is to cut them.
func (r *Router) cutter(chunk item.ID) topology.Node {
	nodes := r.Topology.Replicas(chunk)
	nodes = nodes[:min(2, len(nodes))]
	if r.Cache.Lists(chunk) || r.flights.Get(chunk) != nil || slices.Contains(nodes, r.Self) {
		return topology.None
	}
	if nodes[0] == r.lead.Root { // its link is the busiest
		slices.Reverse(nodes)
	}
	if proxy := r.Topology.Proxy(r.Self, chunk); proxy != topology.None {
		nodes = []topology.Node{proxy}
	}
	for _, node := range nodes {
		if r.Health.Verdict(node) == health.Up {
			return node
		}
	}
	return topology.None
}

const (
	// cutterPatience is the longest that a rank waits for a slice from a node that is up.
	cutterPatience = 6 * health.Doubt
	// maxFallbacks is for how many slices at a time a node gives up sooner.
	// On busy links many are late, and all their chunks would flood those links.
	maxFallbacks = 4
)

// isCutterLate reports whether s is for a slice, and no longer worth waiting for.
func (r *Router) isCutterLate(s *search) bool {
	switch waited := r.Health.Now() - s.began; {
	case s.slice == nil:
		return false
	case r.Health.Verdict(s.pending[0]) != health.Up:
		return true
	case s.peek.Need&protocol.Demand == 0 || waited < health.Doubt:
		return false
	case waited >= cutterPatience:
		return true
	case waited%health.Doubt != 0: // counting takes a pass over all flights
		return false
	}
	fallbacks := 0
	for _, f := range r.flights.All() {
		if f.stage == cutting && f.searched {
			if fallbacks++; fallbacks == maxFallbacks {
				return false
			}
		}
	}
	return true
}
