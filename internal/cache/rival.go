package cache

import (
	"context"
	"errors"
	"time"

	"kestrel.example/treecache/internal/cache/call"
	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/root"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/sys/timed"
	"kestrel.example/treecache/internal/topology"
)

// This file has what a node does at storage for a root that is stuck or lost. See root.Root.ServeDelegated for --readers.

// handInsAtOnce keeps a former root's late reads from crowding its other messages out.
const handInsAtOnce = 2

// serveCheckup succeeds if the storage at point answers while the root waits.
func (n *node) serveCheckup(point string) call.Outcome {
	check := n.shared.DoChan(point, func() (any, error) { return nil, n.root().CheckMount(point) })
	outcome, inTime := timed.Receive(check, replyLimit)
	return call.If(inTime && outcome.Err == nil)
}

// callOnce is call for a request that carries a grant, which no restart or new link may use a second time.
func (n *node) callOnce(to topology.Node, op link.Op, request []byte) ([]byte, error) {
	var reply []byte
	outcome, err := await(n.ctx, n, func(done func(call.Outcome)) {
		n.core.Calls.CallOnce(to, op, request, func(o call.Outcome, body []byte) { reply = body; done(o) })
	})
	if err != nil || outcome != call.Done {
		return nil, errors.New("it is lost, or has been restarted")
	}
	return reply, nil
}

// serveHedge replies with no progress if storage has surely served nothing, as when it denies this node too.
func (n *node) serveHedge(request []byte) (call.Outcome, []byte) {
	m, err := protocol.ReadHedge(request)
	if err != nil {
		return call.Refused, nil
	}
	late, took, err := n.root().Hedge(n.ctx, m.Key, m.Granted)
	if storage.ServedNothing(err) {
		return call.Done, protocol.Progress{}.Encode()
	}
	progress := protocol.Progress{Done: 1, Took: took}
	if late != nil {
		progress.Done += int64(len(late.Answer.Body))
		go n.handIn(*late)
	}
	return call.If(err == nil), progress.Encode()
}

// handIn offers content to the root, whichever that is, for as long as a rank may be waiting for it.
func (n *node) handIn(late root.LateRead) {
	ctx, cancel := context.WithTimeout(n.ctx, n.spec.Patience())
	defer cancel()
	if n.handingIn.Acquire(ctx, 1) != nil {
		return
	}
	defer n.handingIn.Release(1)
	send := func(m protocol.HandIn) bool {
		view, _ := n.ledger.View()
		if view.Leader == n.self {
			return n.serveHandIn(m.Encode()) == call.Done
		}
		_, outcome := n.call(ctx, view.Leader, protocol.OpHandIn, m.Encode())
		return outcome == call.Done
	}
	for ctx.Err() == nil && !send(protocol.HandIn{Key: late.Key}) && !send(protocol.HandIn(late)) {
		time.Sleep(health.Beat)
	}
}

// serveHandIn succeeds if this node is the root, and then has the item.
func (n *node) serveHandIn(request []byte) call.Outcome {
	m, err := protocol.ReadHandIn(request)
	if err != nil || !n.ledger.Leading() {
		return call.Refused
	}
	return call.If(n.store.Has(n.salt.ID(m.Key)) || len(m.Answer.Body) > 0 && n.root().HandIn(n.ctx, root.LateRead(m)) == nil && n.ledger.Leading())
}
