package node

import (
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/link"
	"kestrel.example/treecache/internal/protocol"
	"kestrel.example/treecache/internal/store"
)

// What the fastest rank has asked for, or is about to, is pushed to all nodes, if it is small
// enough that a round trip costs more than sending it in vain.
const (
	maxPushed = 64 << 10
	pushHops  = 64
)

// deliver passes a cached item to those who asked for it, for the given need,
// and to the stripe's followers if it is being pushed.
func (n *node) deliver(key item.Key, need protocol.Need, askers []asker, have protocol.Have) {
	if n.announce(key, have.ID, need.Urgency()) && n.store.Size(have.ID) <= maxPushed {
		have.Hops, have.Stripe = pushHops, n.topology.StripeOf(key)
	}
	for _, a := range askers {
		if a.front {
			a.link.Send(protocol.OpReady, protocol.EncodeID(have.ID))
			continue
		}
		evicted := func() { n.ask(protocol.Want{Key: key, Need: a.need}, a) }
		a.link.SendLater(priorityOf(a.need), protocol.OpHave, n.loader(have, evicted))
	}
	n.push(have, askers)
}

// priorityOf puts a keeper's copy level with reading ahead. Any lower, and a
// link that stays full would starve it until the root had evicted the item.
func priorityOf(need protocol.Need) link.Priority {
	if need.Urgency() == item.Demand {
		return link.Urgent
	}
	return link.Bulk
}

// announce notes that an item is wanted, and reports whether to push it now.
// The root hides what it fetches until a rank wants it, and so sees each item's
// first use, even by its own ranks. Elsewhere nothing is hidden.
func (n *node) announce(key item.Key, id item.ID, urgency item.Urgency) bool {
	switch {
	case urgency < item.Guess:
		was := n.store.Expose(id, store.Visible)
		return was != store.Visible && n.root().Used(key, urgency) && was == store.Hidden
	case urgency == item.Guess && key.Kind != item.KindChunk:
		return n.store.Expose(id, store.Shared) == store.Hidden
	}
	return false
}

// push sends an item that has hops left to the followers that did not ask for it.
func (n *node) push(have protocol.Have, askers []asker) {
	if have.Hops == 0 {
		return
	}
	for _, f := range n.stripes[have.Stripe].following() {
		if slices.ContainsFunc(askers, func(a asker) bool { return a.link == f.Link }) || !f.queue(have.ID) {
			continue
		}
		load := n.loader(have, func() {})
		f.SendLater(link.Optional, protocol.OpHave, func(dst []byte) []byte {
			if !f.dequeue(have.ID) {
				return nil
			}
			return load(dst)
		})
	}
}

// loader reads a cached item into a message when its turn comes, or calls gone.
func (n *node) loader(have protocol.Have, gone func()) link.Loader {
	return func(dst []byte) []byte {
		header := have.AppendHeader(dst)
		body, err := n.store.Append(header, have.ID)
		if err != nil {
			gone()
			return nil
		}
		n.sent.Add(int64(len(body) - len(header)))
		return body
	}
}
