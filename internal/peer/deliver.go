package peer

import (
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/store"
	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/peer/transport/link"
)

// What the fastest rank has asked for, or is about to, is pushed to all nodes, if it is small
// enough that a round trip costs more than sending it in vain. Of anything larger they are
// only told, and each follows that trail if its own ranks do.
const (
	maxPushed = 64 << 10
)

// deliver passes a cached item to those who asked for it, for the given need,
// and to the stripe's followers if it is being pushed.
func (n *node) deliver(key item.Key, _ protocol.Need, askers []asker, have protocol.Have) {
	for _, a := range askers {
		if a.front {
			n.store.Unmark(have.ID, store.Unread)
			a.link.Send(protocol.OpReady, protocol.EncodeID(have.ID))
			continue
		}
		a.send(have.ID, n.loader(have, func(error) { n.ask(protocol.Want{Key: key, Need: a.need}, a) }))
	}
	n.push(have, askers)
}

// hopsLeft returns the hops of a push that has come here with so many. If one comes
// to the root, that has followed a parent from before its election, and the push
// would go round and round.
func (n *node) hopsLeft(hops uint8, s topology.Stripe) uint8 {
	if hops == 0 {
		return 0
	}
	if n.council.Leading() {
		n.stripes[s].follow(nil)
		return 0
	}
	return hops - 1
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
		load := n.loader(have, func(error) {})
		f.SendLater(link.Optional, protocol.OpHave, func(dst []byte) []byte {
			if !f.dequeue(have.ID) {
				return nil
			}
			return load(dst)
		})
	}
}

// loader reads a cached item into a message when its turn comes, or calls failed.
func (n *node) loader(have protocol.Have, failed func(error)) link.Loader {
	return func(dst []byte) []byte {
		header := have.AppendHeader(dst)
		body, err := n.store.Append(header, have.ID)
		if err != nil {
			failed(err)
			return nil
		}
		n.sent.Add(int64(len(body) - len(header)))
		return body
	}
}
