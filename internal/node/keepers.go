package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/link"
	"kestrel.example/treecache/internal/mesh"
	"kestrel.example/treecache/internal/protocol"
	"kestrel.example/treecache/internal/store"
	"kestrel.example/treecache/internal/topology"
)

// Each item has a last copy and a spare, on the first two of its keepers that
// are up and have room. The root asks the first, which sees to the second, and
// each mends its items' copies when a neighbour on the ring is lost or replaced.

// neighbourCheck is how often a keeper looks at its neighbours.
const neighbourCheck = 2 * time.Second

var errNoRoom = errors.New("no room for a last copy")

// call makes a call on another node. A link may close under it while the node is
// well, to make room or because its process is replaced, so it tries a second.
func (n *node) call(ctx context.Context, to topology.Node, op link.Op, body []byte) (reply []byte, err error) {
	for range 2 {
		var p *mesh.Peer
		if p, err = n.mesh.Reach(ctx, to); err != nil {
			break
		}
		if reply, err = p.Call(ctx, op, body); answered(err) || p.Err() == nil {
			break
		}
	}
	return reply, err
}

// answered reports whether a call that returned err was replied to.
func answered(err error) bool { return err == nil || errors.As(err, new(link.RemoteError)) }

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

// askKeepers gets an item from its keepers, and reports whether one had it.
func (n *node) askKeepers(ctx context.Context, id item.ID) bool {
	return n.peek(ctx, id, n.topology.Keepers(id))
}

// peek gets an item from the first of nodes that has it cached. In a small,
// busy cache it may be evicted again by the time that peek returns.
func (n *node) peek(ctx context.Context, id item.ID, nodes []topology.Node) bool {
	for i, node := range nodes {
		if node == n.self {
			continue
		}
		_, err := n.call(ctx, node, protocol.OpPeek, protocol.EncodeID(id))
		if err == nil {
			n.fromKeepers.Add(1)
			return true
		}
		if !answered(err) {
			n.mesh.Warm(nodes[i:min(i+dialAhead, len(nodes))]...)
		}
	}
	return false
}

// show answers a peek, and returns once the item is on its way.
func (n *node) show(ctx context.Context, id item.ID, to *link.Link) error {
	outcome := make(chan error, 1)
	load := n.loader(protocol.Have{ID: id}, func() { outcome <- store.ErrAbsent })
	to.SendLater(link.Urgent, protocol.OpHave, func(dst []byte) []byte {
		if dst = load(dst); dst != nil {
			outcome <- nil
		}
		return dst
	})
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// entrust returns once a keeper has an item that the root has just fetched.
func (n *node) entrust(ctx context.Context, key item.Key) {
	for _, keeper := range n.topology.Keepers(key.ID()) {
		if n.relayKeep(ctx, protocol.Keep{Key: key, Keeper: keeper}, true) == nil {
			return
		}
	}
}

// relayKeep passes k down the item's tree, stepping over lost nodes, so that the
// root needs no link to each keeper. The keeper then fetches the item through
// the same tree, where it is usually on its way already.
func (n *node) relayKeep(ctx context.Context, k protocol.Keep, fromTop bool) (err error) {
	if k.Keeper == n.self {
		return n.keep(ctx, k.Key)
	}
	path := n.topology.Path(k.Keeper, n.topology.StripeOf(k.Key))
	if !fromTop {
		path = path[slices.Index(path, n.self)+1:]
	}
	for _, next := range path {
		if next == n.self {
			continue
		}
		_, err = n.call(ctx, next, protocol.OpKeep, k.Encode())
		if answered(err) {
			break
		}
	}
	return err
}

// keep fetches an item and sees to its copies.
func (n *node) keep(ctx context.Context, key item.Key) error {
	for {
		if err := n.await(ctx, key, protocol.Keeping); err != nil {
			return err
		}
		// If it is still here and yet nobody took it, the job's caches are full.
		if n.mend(ctx, key.ID()) || n.sound(key.ID()) {
			return nil
		}
	}
}

// mend sees that an item cached here has its last copy and its spare, and
// reports whether it has the first.
func (n *node) mend(ctx context.Context, id item.ID) (last bool) {
	spare := false
	for _, keeper := range n.topology.Keepers(id) {
		offer := protocol.Offer{ID: id, Last: !last}
		var err error
		if keeper == n.self {
			err = n.adopt(ctx, offer, n.self)
		} else {
			_, err = n.call(ctx, keeper, protocol.OpOffer, offer.Encode())
		}
		if err == nil {
			last, spare = true, last
		}
		if spare {
			break
		}
	}
	return last
}

// adopt keeps a copy of an item that holder has.
func (n *node) adopt(ctx context.Context, o protocol.Offer, holder topology.Node) error {
	class := store.Spare
	if o.Last {
		class = store.Last
	}
	if held, cached := n.store.Class(o.ID); cached && held >= class && n.sound(o.ID) {
		return nil
	}
	if !n.store.HasRoom(class) {
		return errNoRoom
	}
	var err error
	if !n.load(o.ID, func(sealed item.Sealed) { err = n.store.Put(o.ID, sealed, class) }) {
		n.adopting.Store(o.ID, class)
		defer n.adopting.Delete(o.ID)
		if !n.peek(ctx, o.ID, []topology.Node{holder}) {
			return store.ErrAbsent
		}
	}
	if held, _ := n.store.Class(o.ID); err == nil && o.Last && held < class {
		return errNoRoom
	}
	return err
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
			mending.Go(func() error { n.mend(n.ctx, id); return nil })
		}
		_ = mending.Wait() // none fails
	}
}
