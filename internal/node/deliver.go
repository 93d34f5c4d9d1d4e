package node

import (
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/link"
	"kestrel.example/treecache/internal/protocol"
)

// What the fastest rank has asked for is pushed to all nodes, if it is small
// enough that a round trip costs more than sending it in vain.
const (
	maxPushed = 64 << 10
	pushHops  = 64
)

// deliver passes a cached item to those who asked for it, for the given need,
// and to the stripe's followers if it is being pushed.
func (n *node) deliver(key item.Key, need protocol.Need, askers []asker, have protocol.Have) {
	// The root hides what it fetches until a rank wants it, so that it sees
	// each item's first use, its own ranks' included.
	if urgency := need.Urgency(); urgency < item.Guess && n.store.Reveal(have.ID) {
		if popular := n.root().Used(key, urgency); popular && n.store.Size(have.ID) <= maxPushed {
			have.Hops, have.Stripe = pushHops, n.topology.StripeOf(key)
		}
	}
	for _, a := range askers {
		if a.front {
			a.link.Send(protocol.OpReady, protocol.EncodeID(have.ID))
			continue
		}
		priority := link.Bulk
		if a.need&protocol.Demand != 0 {
			priority = link.Urgent
		}
		evicted := func() { n.ask(protocol.Want{Key: key, Need: a.need}, a) }
		n.send(a.link, priority, have, evicted)
	}
	n.push(have, askers)
}

// push sends an item that has hops left to the followers that did not ask for it.
func (n *node) push(have protocol.Have, askers []asker) {
	if have.Hops == 0 {
		return
	}
	for _, l := range n.stripes[have.Stripe].following() {
		if !slices.ContainsFunc(askers, func(a asker) bool { return a.link == l }) {
			n.send(l, link.Optional, have, nil)
		}
	}
}

// send queues a cached item. If it is gone when its turn comes, gone is called,
// unless that is nil.
func (n *node) send(l *link.Link, priority link.Priority, have protocol.Have, gone func()) {
	l.SendLater(priority, protocol.OpHave, func(dst []byte) []byte {
		header := have.AppendHeader(dst)
		body, err := n.store.Append(header, have.ID)
		if err == nil {
			n.sent.Add(int64(len(body) - len(header)))
		} else if gone != nil {
			gone()
		}
		return body
	})
}
