package peer

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/store"
	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/peer/transport/link"
	"kestrel.example/treecache/internal/root/ledger"
)

// Each item has a last copy and a spare, on the first two of its keepers that
// are up and have room. The root asks the first, which sees to the second, and
// each mends its items' copies when a neighbour on the ring is lost or replaced.
// An item that storage will not give again has a last copy on all of its keepers.

// neighbourCheck is how often a keeper looks at its neighbours.
const neighbourCheck = 2 * time.Second

// errNoRoom is of the type that compares equal when a peer replies with it.
const errNoRoom = link.RemoteError("no room for a last copy")

// classOf returns the class in which to store an item that passes through, so
// that its usual keepers need not write it twice.
func (n *node) classOf(id item.ID) store.Class {
	if class, ok := n.adopting.Load(id); ok {
		return class.(store.Class)
	}
	switch slices.Index(n.topology.Keepers(id), n.self) {
	case 0:
		return store.Last
	case 1:
		return store.Spare
	default:
		return store.Transit
	}
}

// entrust has a keeper take the last copy of an item that the root has just
// fetched, and reports whether one did.
func (n *node) entrust(ctx context.Context, key item.Key) bool {
	keepers, irreplaceable := n.topology.Keepers(key.ID()), n.council.Fetches(key.ID()) == ledger.MaxFetches
	for lost, keeper := range keepers {
		// After two failures the root looks for itself, at all the rest at once.
		if lost > 1 && keeper != n.self {
			n.warmAfter(lost, keepers[lost:])
			if _, err := n.mesh.Reach(ctx, keeper); err != nil {
				continue
			}
		}
		err := n.relayKeep(ctx, protocol.Keep{Key: key, Keeper: keeper, Irreplaceable: irreplaceable}, true)
		if err == nil || errors.Is(err, errNoRoom) { // it has asked all the others
			return err == nil
		}
	}
	return false
}

// relayKeep passes k down the item's tree, stepping over lost nodes, so that the
// root needs no link to each keeper. The keeper then fetches the item through
// the same tree, where it is usually on its way already.
func (n *node) relayKeep(ctx context.Context, k protocol.Keep, fromTop bool) error {
	if k.Keeper == n.self {
		return n.keep(ctx, k)
	}
	path := n.topology.Path(k.Keeper, n.topology.StripeOf(k.Key))
	if !fromTop {
		path = path[slices.Index(path, n.self)+1:]
	}
	path = slices.DeleteFunc(path, func(node topology.Node) bool { return node == n.self })
	return n.sendKeep(ctx, path, func(int) protocol.Keep { return k })
}

// sendKeep calls nodes in turn until one answers, and returns what the last call
// did. The message may depend on how many were lost before.
func (n *node) sendKeep(ctx context.Context, nodes []topology.Node, after func(lost int) protocol.Keep) error {
	err := error(errNoRoom)
	for lost, next := range nodes {
		if _, err = n.call(ctx, next, protocol.OpKeep, after(lost).Encode()); answered(err) {
			break
		}
	}
	return err
}

// keep fetches an item and sees to its copies.
func (n *node) keep(ctx context.Context, k protocol.Keep) error {
	o := protocol.Offer{ID: k.Key.ID(), Irreplaceable: k.Irreplaceable}
	for {
		if !k.Irreplaceable && n.store.Class(o.ID) < store.Last && !n.store.HasRoom(store.Last) {
			return n.passKeep(ctx, k)
		}
		if err := n.await(ctx, k.Key, protocol.Keeping); err != nil {
			return err
		}
		if n.store.Size(o.ID) > maxPushed {
			o.Coming = k.Key
		}
		if n.mend(ctx, o) {
			return nil
		}
		if !errors.Is(n.verify(o.ID), store.ErrAbsent) { // it is still here, and yet nobody took it
			return errNoRoom
		}
	}
}

// passKeep leaves an item to the next of its keepers that answers. To fetch it
// for them would only push other items out of this node's full cache.
func (n *node) passKeep(ctx context.Context, k protocol.Keep) error {
	keepers := n.topology.Keepers(k.Key.ID())
	rest := keepers[slices.Index(keepers, n.self)+1:]
	err := n.sendKeep(ctx, rest, func(lost int) protocol.Keep {
		n.warmAfter(lost, rest[lost:])
		k.Keeper = rest[lost]
		return k
	})
	if !answered(err) {
		return errNoRoom
	}
	return err
}

// mend offers an item cached here to its keepers until it has its last copies
// and a spare, and reports whether it has any.
func (n *node) mend(ctx context.Context, o protocol.Offer) bool {
	keepers := n.topology.Keepers(o.ID)
	copies, lasts, lost := 0, 1, 0
	if o.Irreplaceable {
		lasts = len(keepers)
	}
	for i, keeper := range keepers {
		o.Last = copies < lasts
		switch err := n.offer(ctx, o, keeper); {
		case err == nil:
			copies++
		case keeper != n.self && !answered(err):
			lost++
			n.warmAfter(lost, keepers[i+1:])
		}
		if copies > lasts {
			break
		}
	}
	return copies > 0
}

// offer has keeper, which may be this node, keep a copy of an item cached here.
func (n *node) offer(ctx context.Context, o protocol.Offer, keeper topology.Node) error {
	if keeper == n.self {
		return n.adopt(ctx, o, n.self)
	}
	_, err := n.call(ctx, keeper, protocol.OpOffer, o.Encode())
	return err
}

// adopt keeps a copy of an item that holder has.
func (n *node) adopt(ctx context.Context, o protocol.Offer, holder topology.Node) error {
	defer n.store.Settle(ctx)
	class := store.Spare
	if o.Last {
		class = store.Last
	} else if n.store.HasRoom(class) {
		if o.Coming != (item.Key{}) {
			n.launch(protocol.Keeping, o.Coming)
		}
		n.awaitSpare(ctx, o.ID)
	}
	if o.Irreplaceable {
		defer n.store.Mark(o.ID, store.Irreplaceable)
	}
	if n.store.Class(o.ID) >= class && n.verify(o.ID) == nil {
		return nil
	}
	if !n.store.HasRoom(class) && !o.Irreplaceable { // of which any copy is better than none
		return errNoRoom
	}
	if n.verify(o.ID) == nil {
		n.store.SetClass(o.ID, class)
	} else {
		n.adopting.Store(o.ID, class)
		defer n.adopting.Delete(o.ID)
		if !n.peek(ctx, o.ID, []topology.Node{holder}) {
			return store.ErrAbsent
		}
	}
	if o.Last && n.store.Class(o.ID) < class {
		return errNoRoom
	}
	return nil
}

// A neighbour is one life of a node. All nodes of a machine share an incarnation.
type neighbour struct {
	node        topology.Node
	incarnation uint64
}

// watchNeighbours mends all that is kept here whenever the nearest live keeper
// on either side changes, or comes back as a new incarnation.
func (n *node) watchNeighbours() {
	var known [2]neighbour
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-time.After(neighbourCheck):
		}
		if _, kept := n.store.Used(); kept == 0 {
			continue
		}
		var now [2]neighbour
		for side, nodes := range n.topology.Neighbours(n.self) {
			if p := n.firstUp(n.ctx, nodes); p != nil {
				p.Watch()()
				now[side] = neighbour{p.Node, p.Incarnation}
			}
		}
		if now == known {
			continue
		}
		known = now
		var mending errgroup.Group
		mending.SetLimit(8)
		for _, id := range n.store.Kept() {
			o := protocol.Offer{ID: id, Irreplaceable: n.store.Marks(id)&store.Irreplaceable != 0}
			mending.Go(func() error { n.mend(n.ctx, o); return nil })
		}
		_ = mending.Wait() // none fails
	}
}
