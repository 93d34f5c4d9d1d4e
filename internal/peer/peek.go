package peer

import (
	"context"
	"errors"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/peer/transport/link"
	"kestrel.example/treecache/internal/peer/transport/mesh"
)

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

// askKeepers gets an item from its keepers, and reports whether one had it.
func (n *node) askKeepers(ctx context.Context, id item.ID) bool {
	keepers := n.topology.Keepers(id)
	ctx, over := context.WithCancel(ctx)
	defer over()
	go n.askSpareIfLate(ctx, id, keepers[1:])
	return n.peek(ctx, id, keepers)
}

// askSpareIfLate asks others too once a rank waits. A keeper on a crawling link
// shows signs of life, and so is not given up.
func (n *node) askSpareIfLate(ctx context.Context, id item.ID, others []topology.Node) {
	for demanded := false; !demanded; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(doubtAfter):
		}
		n.mu.Lock()
		f := n.flights[id]
		demanded = f != nil && f.need&protocol.Demand != 0
		n.mu.Unlock()
	}
	n.peek(ctx, id, others)
}

// peek gets an item from the first of nodes that has it cached. In a small,
// busy cache it may be evicted again by the time that peek returns.
func (n *node) peek(ctx context.Context, id item.ID, nodes []topology.Node) bool {
	lost := 0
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
			lost++
			n.warmAfter(lost, nodes[i+1:])
		}
	}
	return false
}

// show answers a peek, and returns once the item is on its way.
func (n *node) show(ctx context.Context, id item.ID, to *link.Link) error {
	if !n.store.InMemory(id) {
		if err := n.store.Load(ctx, id); err != nil {
			return err
		}
	}
	outcome := make(chan error, 1)
	load := n.loader(protocol.Have{ID: id}, func(err error) { outcome <- err })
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
