package route

import (
	"slices"

	"kestrel.example/treecache/internal/cache/ordered"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// maxHandouts is for how many chunks a node remembers who asked. It is a parent for only
// a tree's share of them, so its children may be tens of gigabytes apart.
const maxHandouts = 4096

// A handout lists the peers that were sent a chunk or sent it, and those that were sent to a relay for it.
type handout struct {
	id              item.ID
	takers, relayed []topology.Node
}

// handouts holds the latest.
type handouts struct{ ordered.Map[item.ID, *handout] }

func (all *handouts) of(id item.ID) *handout {
	if all.Get(id) == nil {
		if all.Push(id, &handout{id: id}); all.Len() > maxHandouts {
			all.Delete(all.Oldest().id)
		}
	}
	return all.Get(id)
}

func including(nodes []topology.Node, node topology.Node) []topology.Node {
	if slices.Contains(nodes, node) {
		return nodes
	}
	return append(nodes, node)
}

// noteDebt has the cache hold on to a chunk until all children have come for it. Otherwise
// one that fell behind would have to turn to the replicas, which are all over the job.
func (r *Router) noteDebt(h *handout, s *tree) {
	r.Cache.Owe(h.id, !r.lead.Leading && slices.ContainsFunc(s.children, func(child topology.Node) bool {
		return child != r.lead.Root && !slices.Contains(h.takers, child) && !slices.Contains(h.relayed, child)
	}))
}
