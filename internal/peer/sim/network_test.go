package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/peer/transport/link"
	"kestrel.example/treecache/internal/root/ledger"
)

const (
	latency = 100 * time.Microsecond
	// dialLimit is the longest time between two tries to connect.
	dialLimit = 1500 * time.Millisecond
	// overhead is what framing, TLS and TCP add to a message.
	overhead = 80
)

// A network is a process's links. Items share the node's uplink, by urgency. Short
// messages only take the latency.
type network struct {
	dialled, accepted map[topology.Node]*connection
	uplink            [item.Urgencies][]delivery
	sending           bool
	// children are the nodes that have asked this one for items.
	children map[topology.Node]bool
}

type delivery struct {
	over *connection
	id   item.ID
	need protocol.Need
}

// A connection is a link. Its first end dialled it.
type connection struct {
	ends      [2]*node
	processes [2]*process
	arrival   [2]time.Duration // of the last packet to each end
	open      bool
	heard     bool
	unsent    []func()
}

func (n *network) init() {
	n.children = map[topology.Node]bool{}
	n.dialled, n.accepted = map[topology.Node]*connection{}, map[topology.Node]*connection{}
}

// send has a packet come to one end, in order, when no cut is in the way.
func (c *connection) send(to, size int, arrive func()) {
	n := c.ends[to]
	if n.side != c.ends[1-to].side {
		n.held = append(n.held, func() { c.send(to, size, arrive) })
		return
	}
	n.messages++
	n.bytes += int64(size + overhead)
	c.arrival[to] = max(c.arrival[to], n.now+latency+time.Duration(n.random.Int64N(int64(latency))))
	n.after(c.arrival[to]-n.now, func() {
		n.in(c.processes[to], func() {
			if links := [2]map[topology.Node]*connection{n.dialled, n.accepted}; links[to][c.ends[1-to].self] == c {
				c.heard = c.heard || to == 0
				arrive()
			}
		})
	})
}

func (c *connection) message(to int, op link.Op, body []byte) {
	n := c.ends[to]
	if op == protocol.OpLedger {
		n.ledgerBytes += int64(len(body) + overhead)
	}
	c.send(to, len(body), func() {
		if from := c.ends[1-to].self; op == protocol.OpLedger {
			n.inLedger(func(l *ledger.Core) { l.Receive(n.now, from, body) })
		} else {
			if op == protocol.OpWant {
				n.children[from] = true
			}
			require.NoError(n, n.core.Receive(from, op, body))
		}
	})
}

// close tells one end that the other has gone.
func (c *connection) close(to int) {
	n, other := c.ends[to], c.ends[1-to].self
	c.send(to, 0, func() {
		if to == 0 {
			delete(n.dialled, other)
			n.core.Health.Closed(other)
		} else {
			delete(n.accepted, other)
			if n.core.Router.Forget(other); n.view.Leader == other {
				n.core.Health.Probe(other)
			}
		}
	})
}

func (n *node) closeLinks() {
	for to, links := range [2]map[topology.Node]*connection{n.accepted, n.dialled} {
		for _, other := range slices.Sorted(maps.Keys(links)) {
			links[other].close(to)
		}
	}
}

func (n *node) Dial(to topology.Node) {
	require.NotEqual(n, n.self, to)
	require.Nil(n, n.dialled[to])
	other := n.all[to]
	c := &connection{ends: [2]*node{n, other}, processes: [2]*process{n.process, other.process}}
	n.dialled[to] = c
	fail := func() {
		if n.dialled[to] == c && !c.open {
			delete(n.dialled, to)
			n.core.Health.Closed(to)
			c.close(1)
		}
	}
	if other.side == n.side && (other.process == nil || n.deaf) {
		n.later(2*latency, func() {
			if fail(); n.view.Leader == to {
				n.inLedger(func(l *ledger.Core) { l.Lost(n.now, to) })
			}
		})
		return
	}
	if n.later(dialLimit, fail); other.side != n.side {
		return
	}
	n.after(4*latency, func() {
		if other.process != c.processes[1] {
			n.in(c.processes[0], fail)
		}
		other.in(c.processes[1], func() {
			if c.processes[0].dialled[to] != c {
				return
			}
			other.accepted[n.self] = c
			other.core.Router.Forget(n.self)
			other.core.Health.Greeted(n.self, n.life)
			other.inLedger(func(l *ledger.Core) { l.Hear(c.processes[0].view) })
			c.send(0, 0, func() {
				c.open = true
				for _, send := range c.unsent {
					send()
				}
				n.core.Health.Opened(to, other.life)
				n.inLedger(func(l *ledger.Core) { l.Hear(c.processes[1].view) })
			})
		})
	})
}

func (n *node) HangUp(to topology.Node) {
	n.dialled[to].close(1)
	delete(n.dialled, to)
}

func (n *node) Ping(to topology.Node) {
	c := n.dialled[to]
	c.send(1, 0, func() { c.send(0, 0, func() {}) })
}

func (n *node) Heard(to topology.Node) (heard bool) {
	if c := n.dialled[to]; c != nil {
		heard, c.heard = c.heard, false
	}
	return heard
}

func (n *node) Ask(to topology.Node, op link.Op, body []byte) {
	c := n.dialled[to]
	require.NotNil(n, c, "node %d asks %d with no link", n.self, to)
	if c.open {
		c.message(1, op, body)
	} else {
		c.unsent = append(c.unsent, func() { c.message(1, op, body) })
	}
}

func (n *node) Answer(to topology.Node, op link.Op, body []byte) {
	if protocol.IsLocal(to) {
		r := n.ranks[topology.None-1-to]
		n.later(0, func() { r.hear(op, body) })
	} else if c := n.accepted[to]; c != nil {
		c.message(0, op, body)
	}
}

func (n *node) Deliver(to topology.Node, id item.ID, need protocol.Need) {
	if c := n.accepted[to]; c != nil {
		n.uplink[need.Urgency()] = append(n.uplink[need.Urgency()], delivery{c, id, need})
		if !n.sending {
			n.sending = true
			n.later(0, n.sendNext)
		}
	}
}

func (n *node) Hurry(to topology.Node, id item.ID, need protocol.Need) {
	for u := need.Urgency() + 1; u < item.Urgencies; u++ {
		if at := slices.IndexFunc(n.uplink[u], func(d delivery) bool { return d.id == id && d.over.ends[0].self == to }); at >= 0 {
			n.uplink[u] = slices.Delete(n.uplink[u], at, at+1)
			n.Deliver(to, id, need)
		}
	}
}

func (n *node) sendNext() {
	for u := range n.uplink {
		for len(n.uplink[u]) > 0 {
			d := n.uplink[u][0]
			n.uplink[u] = n.uplink[u][1:]
			to, size := d.over.ends[0], n.sizes[d.id]
			if !n.cache.InMemory(d.id) {
				n.core.Router.Peek(to.self, protocol.Peek{ID: d.id, Need: d.need})
				continue
			}
			n.later(time.Duration(size)*time.Second/time.Duration(n.linkRate), func() {
				d.over.send(0, size, func() {
					to.taken += int64(size)
					to.cache.put(d.id)
					to.core.Router.Arrived(d.id, n.self)
				})
				n.sendNext()
			})
			return
		}
	}
	n.sending = false
}
