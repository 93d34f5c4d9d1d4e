package cache

import (
	"errors"
	"net"
	"slices"
	"time"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/cache/transport/mesh"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/topology"
)

const (
	// maxAccepted is how many accepted links stay open when they are not in use.
	maxAccepted = 320
	// maxUnsent is how many messages may wait for a dial before posts are dropped.
	maxUnsent = 64
	// tinyItem is the size up to which an item costs no more than its request, and so waits in no queue. A large
	// file's entry is one. Behind a second's worth of chunks it could leave memory each time before its turn came.
	tinyItem = 512
)

var errHungUp = errors.New("hung up")

// An outlet is a link that this node dials. Until it is open, it holds the messages for it.
type outlet struct {
	link   *mesh.Peer
	unsent []link.Message
}

// network is the node as the core's links. Its methods run under the node's lock.
type network struct{ *node }

func (n network) Dial(to topology.Node) {
	o := &outlet{}
	n.dialled[to] = o
	go func() {
		p, err := n.mesh.Dial(to)
		if err == nil {
			n.do(func() {
				o.link = p
				for _, m := range o.unsent {
					p.Send(m.Op, m.Body)
				}
				o.unsent = nil
				n.core.Health.Opened(to, p.Incarnation)
			})
			n.serve(p)
		}
		n.do(func() {
			if n.dialled[to] == o {
				delete(n.dialled, to)
				n.core.Health.Closed(to)
			}
		})
		// A root whose port is closed need not be waited for. Silence is for the ledger to judge.
		if failure, _ := errors.AsType[net.Error](err); err != nil && (failure == nil || !failure.Timeout()) && n.isRoot(to) {
			n.ledger.Lost(to)
		}
	}()
}

func (n *node) isRoot(peer topology.Node) bool {
	view, _ := n.ledger.View()
	return view.Leader == peer
}

func (n network) HangUp(to topology.Node) {
	n.dialled[to].link.Close(errHungUp)
	delete(n.dialled, to)
}

func (n network) Ping(to topology.Node) { n.dialled[to].link.Ping() }

func (n network) Heard(to topology.Node) bool {
	o := n.dialled[to]
	return o != nil && o.link != nil && o.link.Heard()
}

func (n network) RoundTrip(to topology.Node) health.Beats {
	return health.Beats(n.dialled[to].link.RoundTrip() / health.Beat)
}

func (n network) Ask(to topology.Node, op link.Op, body []byte) {
	if o := n.dialled[to]; o.link != nil {
		o.link.Send(op, body)
	} else {
		o.unsent = append(o.unsent, link.Message{Op: op, Body: body})
	}
}

func (n network) Answer(to topology.Node, op link.Op, body []byte) {
	if l := n.accepted[to]; l != nil {
		l.Send(op, body)
	}
}

func (n network) Deliver(to topology.Node, op link.Op, id item.ID, need protocol.Need) {
	l := n.accepted[to]
	if l == nil {
		return
	}
	wake(n.delivering, n.working)
	size := n.store.Size(id)
	if size <= tinyItem {
		if sealed := n.store.Unchecked(id); sealed != nil {
			n.sent.Add(int64(len(sealed)))
			l.Send(op, append(protocol.EncodeID(id), sealed...))
			return
		}
	}
	var pinned []byte // see pin.go
	if need&protocol.Demand != 0 && n.store.Marks(id)&store.FromLastFetch != 0 {
		pinned = slices.Clone(n.store.Unchecked(id))
	}
	load := func() []byte {
		sealed := pinned
		if sealed == nil {
			sealed = n.store.Unchecked(id)
		}
		n.sent.Add(int64(len(sealed)))
		return sealed
	}
	again := func(due time.Time) {
		if due.Equal(dueFor(protocol.Demand)) { // its asker will not hurry it twice
			need |= protocol.Demand
		}
		n.do(func() { n.core.Router.Peek(to, protocol.Peek{ID: id, Need: need}) })
	}
	l.Deliver(link.Delivery{Op: op, Head: protocol.EncodeID(id), ID: id, Size: size, Load: load, Dropped: again, Due: dueFor(need)})
}

// resend answers an OpDamaged. Items are sent straight from the arena, so that any number of
// peers share one copy and a slow one pins nothing. Their memory may therefore be reused
// half-way. The second try is from a private copy, whose check also drops an item that is unsound.
func (n *node) resend(p *mesh.Peer, id item.ID) {
	_ = n.store.Load(n.ctx, id) // Append says whether it is there
	body, err := n.store.Append(protocol.EncodeID(id), id)
	if err != nil {
		n.do(func() { n.core.Router.Peek(p.Node, protocol.Peek{ID: id, Need: protocol.Demand}) })
		return
	}
	n.sent.Add(int64(len(body)))
	p.Send(protocol.OpHave, body)
}

func (n network) BacklogTo(to topology.Node) int {
	if l := n.accepted[to]; l != nil {
		return l.Backlog()
	}
	return 0
}

func (n network) Backlog() (bytes int) {
	for _, l := range n.accepted {
		bytes += l.Backlog()
	}
	return bytes
}

func (n network) Hurry(to topology.Node, id item.ID, need protocol.Need) {
	if l := n.accepted[to]; l != nil {
		l.Hurry(dueFor(need), id)
	}
}

// dueFor returns when an item is due that is sent now. A replica's copy gives way to
// reading ahead, since the replica's own ranks mostly come to it meanwhile. It cannot give
// way for ever, or a link that stays full would starve it until the root had evicted it.
func dueFor(need protocol.Need) time.Time {
	switch need.Urgency() {
	case item.Demand:
		return time.Time{}
	case item.Ahead:
		return time.Now()
	}
	return time.Now().Add(health.Doubt.Duration())
}

// post sends a message that nobody waits on, and that may be lost.
func (n *node) post(to topology.Node, op link.Op, body []byte) {
	n.do(func() {
		if n.core.Health.Post(to) && len(n.dialled[to].unsent) < maxUnsent {
			network{n}.Ask(to, op, body)
		}
	})
}

func (n *node) sendForLedger(to topology.Node, msg []byte) {
	if ledger.IsReply(msg) {
		n.do(func() { network{n}.Answer(to, protocol.OpLedger, msg) })
	} else {
		n.post(to, protocol.OpLedger, msg)
	}
}

func (n *node) serveAccepted(p *mesh.Peer) {
	n.do(func() {
		n.dismiss(p.Node, n.accepted[p.Node])
		n.accepted[p.Node] = p.Link
		n.core.Health.Greeted(p.Node, p.Incarnation)
	})
	n.serve(p)
	n.do(func() {
		if n.dismiss(p.Node, p.Link); n.isRoot(p.Node) {
			n.core.Health.Probe(p.Node)
		}
	})
}

// dismiss ends an accepted link, unless it has been replaced. The caller holds n.mu.
func (n *node) dismiss(from topology.Node, l *link.Link) {
	if l != nil && n.accepted[from] == l {
		l.Close(errHungUp)
		delete(n.accepted, from)
		n.core.Router.Forget(from)
	}
}

// trimAccepted closes links that have been quiet since its last call, while there are many.
// A peer that waits for an answer is not quiet, since it pings. The caller holds n.mu.
func (n *node) trimAccepted() {
	for from, l := range n.accepted {
		if len(n.accepted) > maxAccepted && !protocol.IsLocal(from) && !l.Heard() {
			n.dismiss(from, l)
		}
	}
}

// serve takes a peer's messages until its link ends.
func (n *node) serve(p *mesh.Peer) {
	view, _ := n.ledger.View()
	p.Send(protocol.OpView, view.Append(nil))
	if rooms := n.topology.Rooms(); rooms != nil { // the peer may have restarted since the root told of them
		p.Send(protocol.OpRooms, rooms.Encode())
	}
	n.mesh.Report(p.Node, p.Serve(func(_ *link.Link, m link.Message) (err error) {
		n.messages.Add(1)
		switch m.Op {
		case protocol.OpHave, protocol.OpPopular:
			return n.arrive(p, m)
		case protocol.OpDamaged:
			var id item.ID
			if id, err = protocol.ReadID(m.Body); err == nil {
				go n.resend(p, id)
			}
		case protocol.OpSpeedTest:
			return offerRate(n.speedTests, p.Node, m.Body)
		case protocol.OpFaster:
			return offerRate(n.faster, p.Node, m.Body)
		case protocol.OpSlow:
			n.mesh.Ignore(p.Node, health.ShunFor.Duration())
			n.shun(p.Node)
		case protocol.OpLedger:
			n.ledger.Receive(p.Node, m.Body)
		case protocol.OpView:
			r := wire.NewReader(m.Body)
			view := ledger.ReadView(r, n.topology.Nodes())
			if err = r.Close(); err == nil {
				n.ledger.Hear(view)
			}
		default:
			n.do(func() {
				if p.Err() == nil { // or else it may have been replaced, and its requests forgotten
					err = n.core.Receive(p.Node, m.Op, m.Body)
				}
			})
		}
		return err
	}))
}

// arrive checks and stores an item that a peer sent.
func (n *node) arrive(p *mesh.Peer, m link.Message) error {
	id, sealed, err := protocol.ReadHave(m.Body)
	if err != nil {
		return err
	}
	answer, damage := n.salt.Open(id, sealed)
	if damage != nil {
		p.Send(protocol.OpDamaged, protocol.EncodeID(id))
		return nil
	}
	n.received.Add(int64(len(sealed)))
	stored, demanded := func() { n.core.Router.Received(p.Node, m.Op, id) }, false
	if answer.Last {
		n.do(func() { demanded = n.core.Router.IsDemanded(id) })
	}
	if demanded {
		sealed := slices.Clone(sealed)
		go func() {
			release := n.pin(id, sealed)
			n.do(func() {
				defer n.onceRead(id, release)()
				stored()
			})
		}()
	} else if !n.compress(p.Node, id, answer, stored) {
		n.store.Put(id, sealed)
		n.do(stored)
	}
	return nil
}
