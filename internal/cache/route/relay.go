package route

import (
	"cmp"
	"slices"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// The trees have every machine send as much as it receives, so the weakest uplink would pace
// them all. A parent whose link is backed up therefore gives a chunk to only some children, and
// has those relay it to the rest. Each request says how busy its sender's uplink is, so the work
// goes to those with room. No link's speed is measured, and idle or equal links change nothing.

// relayMargin is how many bytes sooner a relay must be, since it costs a hop. A chunk for each
// of a parent's children is no backlog yet.
const relayMargin = 8 * item.ChunkSize

// load is what this node tells its parent with a request for key.
func (r *Router) load(key item.Key) int {
	if key.Kind != item.KindChunk {
		return 0
	}
	return r.Network.Backlog()
}

// idlestFirst sorts askers, so that those are served who can best relay.
func (r *Router) idlestFirst(askers []asker) {
	slices.SortStableFunc(askers, func(a, b asker) int { return cmp.Compare(r.loads[a.node], r.loads[b.node]) })
}

// noteSource lets the peer that has sent f's chunk relay it, if its load is known. The orphans of a head,
// or of a new root, form chains, so a parent with a weak uplink may have no other child to do that.
func (r *Router) noteSource(f *flight, from topology.Node) {
	if _, known := r.loads[from]; known && from != r.lead.Root && f.key.Kind == item.KindChunk && slices.ContainsFunc(f.askers, asker.isPeer) {
		h := r.handouts.of(f.id)
		h.takers = including(h.takers, from)
	}
}

// relayFor returns a peer that can give a chunk to a much sooner than this node, or None.
func (r *Router) relayFor(a asker, h *handout) topology.Node {
	relay := topology.None
	if a.direct || r.Topology.SameMachine(r.Self, a.node) {
		return relay
	}
	// What waits for one link counts again, since the way to that peer may be what is slow.
	least := r.Network.Backlog() + r.Network.BacklogTo(a.node) - relayMargin
	for _, child := range h.takers {
		if wait := r.loads[child] + r.Network.BacklogTo(child); wait < least && child != a.node && !r.Topology.SameMachine(r.Self, child) {
			relay, least = child, wait
		}
	}
	return relay
}

// offer answers a Want for an item that is in memory.
func (r *Router) offer(a asker, key item.Key, id item.ID) {
	if key.Kind != item.KindChunk || protocol.IsLocal(a.node) {
		r.answer(a, id)
		return
	}
	h := r.handouts.of(id)
	if relay := r.relayFor(a, h); relay != topology.None {
		h.relayed = including(h.relayed, a.node)
		r.loads[relay] += item.ChunkSize
		r.Network.Answer(a.node, protocol.OpRelay, protocol.Relay{ID: id, Node: relay}.Encode())
	} else {
		h.takers = including(h.takers, a.node)
		r.answer(a, id)
	}
	r.noteDebt(h, r.trees[r.Topology.TreeOf(key)])
}

// Relayed takes a parent's word that another of its children has an item, or soon will. If that
// fails, the parent is asked again, and then gives the item itself.
func (r *Router) Relayed(from topology.Node, m protocol.Relay) {
	r.excuse(m.ID, from)
	if f := r.flights.Get(m.ID); f != nil && f.stage == asked && f.parent == from {
		f.tree.deliveredAt = r.Health.Now()
		r.release(f)
		f.stage, f.parent, f.relayed = looking, topology.None, true
		if r.Health.Verdict(m.Node) != health.Up {
			r.advance(f)
			return
		}
		r.find(protocol.Peek{ID: f.id, Need: f.need, Relay: true, Parent: from}, weight(f.key), topology.None, []topology.Node{m.Node}, r.after(f))
	}
}

// A borrower waits for this node to relay an item that has yet to come from their common parent.
type borrower struct {
	asker
	parent topology.Node
}

// dismissBorrowers turns away those whose parent f no longer waits for. It may now
// wait for one of them, and then neither would get the item.
func (r *Router) dismissBorrowers(f *flight) {
	f.borrowers = slices.DeleteFunc(f.borrowers, func(b borrower) bool {
		if b.parent != f.parent {
			r.refuse(b.node, f.id, protocol.Absent)
		}
		return b.parent != f.parent
	})
}
