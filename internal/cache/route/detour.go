package route

import (
	"slices"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// A node that reaches none of its parents may be one of few that cannot reach the root. It then makes a
// detour by another node, who asks the root itself. That node may lie below it in the
// tree, so the two can come to wait for each other, but only while neither reaches the root.

// strangers is how many detours are spread over the whole job.
const strangers = 8

// detours returns none until this node has given the root up. The ledger's members are the first to be tried.
func (r *Router) detours(s *tree) (nodes []topology.Node) {
	if r.Health.Verdict(r.lead.Root) != health.Down {
		return nil
	}
	others, size := slices.Clone(r.lead.Members), r.Topology.Nodes()
	for i := range strangers {
		const stride = strangers / 2 // neighbours are cut off together, so each is far from the one before
		others = append(others, topology.Node((int(r.Self)+(i+1)*stride*size/(strangers+1))%size))
	}
	for _, node := range append(others, s.children...) {
		if node != r.Self && r.isDetour(s, node) && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	first := s.detour % max(len(nodes), 1)
	return slices.Concat(nodes[first:], nodes[:first])
}

// doubtDetour counts a beat for which the detour by a node has given nothing. In time it tries the next.
func (r *Router) doubtDetour(s *tree, by topology.Node) {
	if s.detoured++; s.detoured < health.Doubt {
		return
	}
	s.detour, s.detoured = s.detour+slices.Index(r.detours(s), by)+1, 0
	next := r.upstream(s)
	for _, f := range r.flights.All() {
		if f.tree == s && f.stage == asked && f.parent != next {
			r.enqueue(f)
		}
	}
}

// isDetour reports whether a source lies off a tree.
func (r *Router) isDetour(s *tree, source topology.Node) bool {
	return source != topology.None && source != r.lead.Root && !slices.Contains(s.parents, source)
}

// takeDetour notes that a node has come this way for an item.
func (r *Router) takeDetour(id item.ID) {
	if f := r.flights.Get(id); f != nil {
		if f.forDetour = true; f.stage == queued || f.stage == asked {
			r.straighten(f)
		}
	}
}

// skipsTree reports whether f is to go straight to the root, for a node that makes a detour.
// It takes no place in the window, which may be full of what waits for that very node.
func (r *Router) skipsTree(f *flight) bool {
	root := r.lead.Root
	return f.forDetour && root != topology.None && root != r.Self && r.Health.Verdict(root) != health.Down
}

// straighten asks again for an item that is on a detour, if there is now a shorter way.
func (r *Router) straighten(f *flight) {
	switch {
	case r.skipsTree(f):
		if f.parent != r.lead.Root {
			r.enqueue(f)
		}
	case r.isDetour(f.tree, f.parent):
		if source := r.upstream(f.tree); source != topology.None && !r.isDetour(f.tree, source) {
			r.enqueue(f)
		}
	}
}
