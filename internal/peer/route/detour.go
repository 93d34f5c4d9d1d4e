package route

import (
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/health"
	"kestrel.example/treecache/internal/topology"
)

// A node at the top of a tree may be the only one that cannot reach the root. It then makes a
// detour by a member of the ledger, who asks the root itself. The member may lie below it in the
// tree, so the two can come to wait for each other, but only while neither reaches the root.

// detours returns the members, if this node has given the root up.
func (r *Router) detours() []topology.Node {
	if r.Health.Verdict(r.lead.Root) != health.Down {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.lead.Members), func(m topology.Node) bool { return m == r.Self || m == r.lead.Root })
}

// isDetour reports whether a source lies off a stripe's tree.
func (r *Router) isDetour(s *stripe, source topology.Node) bool {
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
	case r.isDetour(f.stripe, f.parent):
		if source := r.upstream(f.stripe); source != topology.None && !r.isDetour(f.stripe, source) {
			r.enqueue(f)
		}
	}
}
