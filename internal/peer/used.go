package peer

import (
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/store"
)

// News of an item's use goes up from the front, which has read it, and down from
// the root, for the job's first use of a large one. The two meet in the trail.

// read notes that a rank has found an item in the cache.
func (n *node) read(w protocol.Want) {
	id := w.Key.ID()
	n.store.Unmark(id, store.Unread)
	n.deliver(w.Key, w.Need, nil, protocol.Have{ID: id})
	n.launch(protocol.Ahead, n.trail.take(id)...)
}

// passUsed tells the followers of an item's stripe of its first use.
func (n *node) passUsed(m protocol.Used) {
	body := m.Encode()
	for _, f := range n.stripes[n.topology.StripeOf(m.Key)].following() {
		f.notify(protocol.OpUsed, body)
	}
}

// hearUsed passes m on, and adds it to the trail unless this node's ranks were as fast.
func (n *node) hearUsed(m protocol.Used) {
	if m.Hops = n.hopsLeft(m.Hops, n.topology.StripeOf(m.Key)); m.Hops > 0 {
		n.passUsed(m)
	}
	if !n.wanted(m.Key.ID()) {
		n.launch(protocol.Ahead, n.trail.extend(m.Key, m.Size)...)
	}
}

// wanted reports whether this node's ranks have asked for a large item, or read it.
func (n *node) wanted(id item.ID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if f := n.flights[id]; f != nil {
		return slices.ContainsFunc(f.askers, func(a asker) bool { return a.front })
	}
	return n.store.Lists(id) && n.store.Marks(id)&store.Unread == 0
}
