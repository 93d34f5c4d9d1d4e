package route

import (
	"errors"
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/health"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/topology"
)

// A slice is cut from its chunk by a keeper that has the chunk already. In a small job the root cuts
// what that keeper lacks, and in a large one it hears only of chunks. If those fail or are late, the reader's
// own node gets the chunk, so a slice never costs a fetch that its chunk would not.

// advanceSlice is advance for a slice.
func (r *Router) advanceSlice(f *flight) {
	chunk := f.key.Chunk()
	id := r.Topology.ID(chunk)
	f.stage = looking
	if cutter := r.cutter(id); cutter != topology.None && !f.searched {
		f.searched = true
		s := &search{peek: protocol.Peek{ID: f.id, Need: f.need}, slice: &f.key, todo: []topology.Node{cutter}, proxy: topology.None, began: r.Health.Now()}
		s.doubtAt = s.began + cutterPatience // there is no second node to ask
		s.done = append(s.done, r.after(f))
		r.searches.Push(f.id, s)
		r.proceed(s)
		return
	}
	isRoot := r.lead.Leading && r.lastCutter() == r.Self
	isNew := isRoot && (r.fetching[id] || !r.Storage.HasFetched(id))
	if !r.Cache.Lists(id) && !isNew && !r.turnPeersAway(f) {
		return
	}
	if isRoot && slices.ContainsFunc(f.askers, asker.isPeer) {
		r.noteCut(id)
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
// Readers ask keepers, which may ask the root. That then asks nobody, or they could wait for each other.
func (r *Router) cutter(chunk item.ID) topology.Node {
	nodes := r.Topology.Keepers(chunk)
	nodes = nodes[:min(2, len(nodes))]
	switch proxy := r.Topology.Proxy(r.Self, chunk); {
	case r.Cache.Lists(chunk) || r.flights.Get(chunk) != nil || r.lastCutter() == r.Self:
		return topology.None
	case slices.Contains(nodes, r.Self):
		nodes = []topology.Node{r.lastCutter()}
	case proxy != topology.None:
		nodes = []topology.Node{proxy}
	case nodes[0] == r.lead.Root: // its link is the busiest
		slices.Reverse(nodes)
	}
	for _, node := range nodes {
		if node != topology.None && r.Health.Verdict(node) == health.Up {
			return node
		}
	}
	return topology.None
}

// lastCutter returns the root if it cuts what keepers lack, or else None.
func (r *Router) lastCutter() topology.Node {
	if r.Topology.Nodes() > mostForRoot {
		return topology.None
	}
	return r.lead.Root
}

const (
	// mostForRoot is the largest job in which the root cuts what keepers lack. Every node then has a link to it.
	mostForRoot = 64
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
