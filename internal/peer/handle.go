package peer

import (
	"context"
	"errors"
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/transport/link"
	"kestrel.example/treecache/internal/root/ledger"
)

// serve acts on a decoded message, or returns why it could not be decoded.
func serve[M any](m M, err error) func(act func(M)) error {
	return func(act func(M)) error {
		if err == nil {
			act(m)
		}
		return err
	}
}

// handlePeer dispatches a message from another node.
func (n *node) handlePeer(from *follower, m link.Message) error {
	p := from.Peer
	answer := func(work func(context.Context) ([]byte, error)) { p.Answer(m, work) }
	switch m.Op {
	case protocol.OpWant:
		return serve(protocol.ReadWant(m.Body))(func(w protocol.Want) {
			if id := w.Key.ID(); !w.Repeat && from.crossed(id) {
				p.Send(protocol.OpReady, protocol.EncodeID(id))
			} else {
				n.ask(w, asker{link: p.Link})
			}
		})
	case protocol.OpReady:
		return serve(protocol.ReadID(m.Body))(func(id item.ID) { n.askAgain(id, p) })
	case protocol.OpHave:
		have, err := protocol.ReadHave(m.Body, len(n.stripes))
		if err != nil {
			return err
		}
		return n.arrive(have, p)
	case protocol.OpUsed:
		return serve(protocol.ReadUsed(m.Body))(n.hearUsed)
	case protocol.OpFail:
		return serve(protocol.ReadFail(m.Body))(func(f *protocol.Fail) { n.failed(f, p) })
	case protocol.OpFollow:
		return serve(protocol.ReadFollow(m.Body, len(n.stripes)))(func(f protocol.Follow) {
			n.stripes[f.Stripe].setFollower(from, f.On)
		})
	case protocol.OpStranded:
		return serve(protocol.ReadStranded(m.Body, n.topology.Nodes(), len(n.stripes)))(func(s protocol.Stranded) {
			n.hearStranded(s, p)
		})
	case protocol.OpPeek:
		return serve(protocol.ReadID(m.Body))(func(id item.ID) {
			answer(func(ctx context.Context) ([]byte, error) { return nil, n.show(ctx, id, p.Link) })
		})
	case protocol.OpKeep:
		return serve(protocol.ReadKeep(m.Body, n.topology.Nodes()))(func(k protocol.Keep) {
			answer(func(ctx context.Context) ([]byte, error) { return nil, n.relayKeep(ctx, k, false) })
		})
	case protocol.OpOffer:
		return serve(protocol.ReadOffer(m.Body))(func(o protocol.Offer) {
			answer(func(ctx context.Context) ([]byte, error) { return nil, n.adopt(ctx, o, p.Node) })
		})
	case protocol.OpSurvey:
		question := slices.Clone(m.Body)
		answer(func(ctx context.Context) ([]byte, error) { return n.survey(ctx, n.self, question), nil })
	case protocol.OpCheckup:
		return serve(protocol.ReadCheckup(m.Body, n.topology.Nodes()))(func(c protocol.Checkup) {
			answer(func(ctx context.Context) ([]byte, error) { return nil, n.checkup(ctx, c) })
		})
	case protocol.OpNews:
		r := wire.NewReader(m.Body)
		return serve(ledger.ReadNews(r, n.topology.Nodes()), r.Close())(n.council.Hear)
	case protocol.OpCouncil:
		n.council.Receive(p.Node, slices.Clone(m.Body))
	case protocol.OpOrder:
		answer(func(context.Context) ([]byte, error) { return n.root().Order(), nil })
	default:
		return errors.ErrUnsupported
	}
	return nil
}

// handleLocal dispatches a message from the control socket.
func (n *node) handleLocal(l *link.Link, m link.Message) error {
	switch m.Op {
	case protocol.OpWant:
		return serve(protocol.ReadWant(m.Body))(func(w protocol.Want) { n.ask(w, asker{link: l, front: true}) })
	case protocol.OpRead:
		return serve(protocol.ReadWant(m.Body))(n.read)
	case protocol.OpFront:
		n.front.Store(l)
	case protocol.OpStatus:
		l.Answer(m, n.jobStatus)
	case protocol.OpOrder:
		l.Answer(m, n.order)
	case protocol.OpPing:
		l.Answer(m, func(context.Context) ([]byte, error) {
			n.mu.Lock() // shows that the node is not deadlocked
			defer n.mu.Unlock()
			return nil, nil
		})
	default:
		return errors.ErrUnsupported
	}
	return nil
}
