package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/topology"
)

const (
	// dialLimit is the longest time between two tries to connect.
	dialLimit = 1500 * time.Millisecond
	// overhead is what framing, TLS and TCP add to a message.
	overhead = 80
	// sendBuffer is how much a connection may have unacknowledged, and still start on an item.
	sendBuffer = 2 * MiB
)

// A network is a process's links. An item takes its time on the sender's uplink, and on the
// receiver's downlink. As with TCP, busy connections share an uplink evenly, and one whose
// receiver is behind has to wait. Short messages only take the latency.
type network struct {
	dialled, accepted map[topology.Node]*connection
	// turns are the connections that have items to send, in the order of their turns.
	turns   []*connection
	sending bool
	// downlinkFree is when all that is on its way here will have come.
	downlinkFree time.Duration
	// children are the nodes that have asked this one for items, and peers all that it has had a link with.
	children, peers map[topology.Node]bool
}

type delivery struct {
	op   link.Op
	id   item.ID
	need protocol.Need
	due  time.Duration
}

// A connection is a link. Its first end dialled it.
type connection struct {
	ends      [2]*node
	processes [2]*process
	arrival   [2]time.Duration // of the last packet to each end
	open      bool
	heard     bool
	unsent    []func()
	// queue holds the items for the first end, by when they are due.
	queue []delivery
	// unacknowledged counts the bytes that have been sent and have yet to arrive.
	unacknowledged int
	// free is when they can have, at the rate of one stream.
	free time.Duration
}

func (n *network) init() {
	n.children, n.peers = map[topology.Node]bool{}, map[topology.Node]bool{}
	n.dialled, n.accepted = map[topology.Node]*connection{}, map[topology.Node]*connection{}
}

func (n *node) reaches(other *node) bool {
	return n.side == other.side && !slices.Contains(n.parted, other) && !slices.Contains(other.parted, n)
}

// send has a packet come to one end, in order, when no cut is in the way.
func (c *connection) send(to, size int, arrive func()) {
	n := c.ends[to]
	if !n.reaches(c.ends[1-to]) {
		n.held = append(n.held, func() { c.send(to, size, arrive) })
		return
	}
	n.messages++
	c.ends[0].packets++
	c.ends[1].packets++
	n.bytes += int64(size + overhead)
	c.arrival[to] = max(c.arrival[to], n.now+c.backlog(to, size)+n.latency+time.Duration(n.random.Int64N(int64(n.latency))))
	n.after(c.arrival[to]-n.now, func() {
		n.in(c.processes[to], func() {
			if links := [2]map[topology.Node]*connection{n.dialled, n.accepted}; links[to][c.ends[1-to].self] == c {
				c.heard = c.heard || to == 0
				arrive()
			}
		})
	})
}

// backlog returns how long a short message waits behind items: one from each busy
// connection of its sender, and all that are on their way to its receiver.
func (c *connection) backlog(to, size int) time.Duration {
	from, theirs, ours := c.ends[1-to], c.processes[to], c.processes[1-to]
	if !from.bloated || size >= item.ChunkSize || theirs == nil || ours == nil {
		return 0
	}
	items := len(ours.turns)
	if ours.sending {
		items++
	}
	return max(time.Duration(items*item.ChunkSize)*time.Second/time.Duration(from.linkRate), theirs.downlinkFree-from.now)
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
	if n.reaches(other) && (other.process == nil || n.deaf) {
		n.later(2*n.latency, func() {
			if fail(); n.view.Leader == to {
				n.inLedger(func(l *ledger.Core) { l.Lost(n.now, to) })
			}
		})
		return
	}
	if n.later(dialLimit, fail); !n.reaches(other) {
		return
	}
	n.after(4*n.latency, func() {
		if other.process != c.processes[1] {
			n.in(c.processes[0], fail)
		}
		other.in(c.processes[1], func() {
			if c.processes[0].dialled[to] != c {
				return
			}
			other.accepted[n.self] = c
			other.peers[n.self], c.processes[0].peers[to] = true, true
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

func (n *node) RoundTrip(topology.Node) health.Beats { return 0 }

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

func (n *node) Deliver(to topology.Node, op link.Op, id item.ID, need protocol.Need) {
	c := n.accepted[to]
	if c == nil {
		return
	}
	if !slices.Contains(n.turns, c) {
		n.turns = append(n.turns, c)
	}
	d := delivery{op, id, need, [...]time.Duration{0, n.now, n.now + health.Doubt.Duration()}[need.Urgency()]}
	at := len(c.queue)
	for at > 0 && c.queue[at-1].due > d.due {
		at--
	}
	c.queue = slices.Insert(c.queue, at, d)
	n.startSending()
}

func (n *node) Hurry(to topology.Node, id item.ID, need protocol.Need) {
	if c := n.accepted[to]; c != nil {
		if at := slices.IndexFunc(c.queue, func(d delivery) bool { return d.id == id && need.Urgency() < d.need.Urgency() }); at >= 0 {
			op := c.queue[at].op
			c.queue = slices.Delete(c.queue, at, at+1)
			n.Deliver(to, op, id, need)
		}
	}
}

func (n *node) BacklogTo(to topology.Node) int {
	if c := n.accepted[to]; c != nil {
		return c.backlogged()
	}
	return 0
}

func (n *node) Backlog() (bytes int) {
	for _, c := range n.turns {
		bytes += c.backlogged()
	}
	return bytes
}

func (c *connection) backlogged() (bytes int) {
	for _, d := range c.queue {
		bytes += c.ends[1].sizes[d.id]
	}
	return bytes
}

func (n *node) startSending() {
	if n.process != nil && !n.sending {
		n.sending = true
		n.later(0, n.sendNext)
	}
}

// sendNext gives the uplink to the first connection that can use it.
func (n *node) sendNext() {
	for {
		at := slices.IndexFunc(n.turns, func(c *connection) bool { return c.unacknowledged < sendBuffer })
		if at < 0 {
			n.sending = false
			return
		}
		c := n.turns[at]
		to, d := c.ends[0], c.queue[0]
		n.turns = slices.Delete(n.turns, at, at+1)
		if n.accepted[to.self] != c {
			continue
		}
		if c.queue = c.queue[1:]; len(c.queue) > 0 {
			n.turns = append(n.turns, c)
		}
		if n.cache.InMemory(d.id) {
			n.transmit(c, d)
			return
		}
		n.core.Router.Peek(to.self, protocol.Peek{ID: d.id, Need: d.need})
	}
}

func (n *node) transmit(c *connection, d delivery) {
	to, size, theirs := c.ends[0], n.sizes[d.id], c.processes[0]
	takes := func(rate int) time.Duration { return time.Duration(size) * time.Second / time.Duration(rate) }
	c.unacknowledged += size
	n.given += int64(size)
	uplink := cmp.Or(n.uplinkRate, n.linkRate)
	c.free = max(c.free, n.now) + takes(cmp.Or(n.streamRate, uplink))
	free := c.free
	n.later(takes(uplink), func() {
		// The bytes have been coming all along, so an idle downlink as fast as the uplink adds nothing.
		theirs.downlinkFree = max(max(theirs.downlinkFree, n.now-takes(uplink))+takes(to.linkRate), n.now)
		n.after(max(theirs.downlinkFree, free)-n.now, func() {
			c.send(0, size, func() {
				c.unacknowledged -= size
				n.startSending()
				to.taken += int64(size)
				to.cache.put(d.id)
				to.core.Router.Received(n.self, d.op, d.id)
			})
		})
		n.sendNext()
	})
}
