package cache

import (
	"context"
	"errors"

	"kestrel.example/treecache/internal/cache/call"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/topology"
)

var errNoWriter = errors.New("the node that writes the launch memory does not answer")

// writer returns the node that writes the job's memory. It is the last in line to be the root.
func (n *node) writer() topology.Node { return topology.Node(len(n.spec.Nodes) - 1) }

// tellWriter takes a batch from the root to the memory writer.
func (n *node) tellWriter(ctx context.Context, batch []byte) error {
	if n.self == n.writer() {
		return n.root().writer.Take(ctx, batch)
	}
	if _, outcome := n.call(ctx, n.writer(), protocol.OpRemember, batch); outcome != call.Done {
		return errNoWriter
	}
	return nil
}

// serveRemember answers an OpRemember.
func (n *node) serveRemember(batch []byte) call.Outcome {
	if len(batch) == 0 {
		n.finishMemory(n.ctx)
		return call.Done
	}
	return call.If(n.root().writer.Take(n.ctx, batch) == nil)
}

// finishMemory is called before this node stops, and returns when the memory is written. The memory writer may
// need any node for that. So each asks its parent, and the calls merge on their way to the root.
func (n *node) finishMemory(ctx context.Context) {
	_, _, _ = n.shared.Do("the memory", func() (any, error) {
		ctx, cancel := context.WithTimeout(ctx, memory.Patience(n.spec)) // nodes that disagree on the root may call in a circle
		defer cancel()
		view, _ := n.ledger.View()
		next := append(n.topology.Parents(n.self, 0), view.Leader)[0]
		if view.Leader == n.self {
			n.root().Finish(ctx)
		} else if next != topology.None {
			n.call(ctx, next, protocol.OpRemember, nil)
		}
		if n.self == n.writer() {
			n.root().writer.Flush(ctx) // in case the root is lost
		}
		return nil, nil
	})
}
