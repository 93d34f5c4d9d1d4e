// Package call matches requests with their replies, between nodes and between the
// processes of one. A call has no deadline: it lasts for as long as the other end shows signs
// of life. Like the machines that use it, a Table has no clock, goroutine or I/O.
package call

import (
	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/ordered"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/topology"
)

// An Outcome is how a call ended.
type Outcome uint8

// The outcomes.
const (
	Done    Outcome = iota
	Refused         // the peer said no
	Lost            // the peer, or one that it had to ask, is down
	outcomes
)

// If returns Done if ok, and otherwise Refused.
func If(ok bool) Outcome {
	if ok {
		return Done
	}
	return Refused
}

// A Reply ends a call. It may keep body.
type Reply func(_ Outcome, body []byte)

// A Table holds the calls that await replies.
type Table struct {
	net     protocol.Network
	health  *health.Monitor
	serial  uint64
	pending ordered.Map[uint64, *call]
}

type call struct {
	to    topology.Node
	op    link.Op
	body  []byte
	reply Reply
	// lastTry says that the call ends with its link.
	lastTry bool
}

// NewTable returns a Table whose calls are numbered from first. That must differ
// between a node's processes, or one could take a reply that was meant for the last.
func NewTable(net protocol.Network, h *health.Monitor, first uint64) *Table {
	return &Table{net: net, health: h, serial: first}
}

// Call sends a request, which must be safe to repeat. A process of this node is not
// judged, and lives for as long as its link.
func (t *Table) Call(to topology.Node, op link.Op, body []byte, reply Reply) {
	t.send(&call{to: to, op: op, body: body, reply: reply, lastTry: protocol.IsLocal(to)})
}

// CallOnce sends a request that is not safe to repeat. It goes over one link, and so to one process.
func (t *Table) CallOnce(to topology.Node, op link.Op, body []byte, reply Reply) {
	t.send(&call{to: to, op: op, body: body, reply: reply, lastTry: true})
}

func (t *Table) send(c *call) {
	if t.health.Verdict(c.to) == health.Down {
		c.reply(Lost, nil)
		return
	}
	t.serial++
	t.pending.Push(t.serial, c)
	if protocol.IsLocal(c.to) {
		t.net.Answer(c.to, c.op, request(t.serial, c.body))
		return
	}
	t.health.Expect(c.to)
	t.net.Ask(c.to, c.op, request(t.serial, c.body))
}

func request(serial uint64, body []byte) []byte {
	return append(wire.Writer(nil).Uint(serial), body...)
}

// Accept splits a peer's call into its request and the way to reply to it.
func (t *Table) Accept(from topology.Node, message []byte) (request []byte, _ Reply, _ error) {
	return accept(message, func(body []byte) { t.net.Answer(from, protocol.OpReply, body) })
}

func accept(message []byte, send func([]byte)) (request []byte, _ Reply, _ error) {
	r := wire.NewReader(message)
	serial := r.Uint()
	return r.Rest(), func(o Outcome, body []byte) { send(wire.Writer(nil).Uint(serial).Uint(uint64(o)).Bytes(body)) }, r.Close()
}

func readReply(message []byte) (serial uint64, _ Outcome, body []byte, _ error) {
	r := wire.NewReader(message)
	return r.Uint(), Outcome(r.Below(int(outcomes))), r.Bytes(), r.Close()
}

// Replied takes an OpReply.
func (t *Table) Replied(from topology.Node, message []byte) error {
	serial, outcome, body, err := readReply(message)
	if c := t.pending.Get(serial); err == nil && c != nil && c.to == from {
		t.pending.Delete(serial)
		c.reply(outcome, append([]byte(nil), body...))
	}
	return err
}

// Lose ends the calls that went to node over a link that is gone. A link can close
// while the peer is well, so each is tried over a second.
func (t *Table) Lose(node topology.Node) {
	for serial, c := range t.pending.All() {
		if c.to != node {
			continue
		}
		t.pending.Delete(serial)
		if c.lastTry {
			c.reply(Lost, nil)
		} else {
			c.lastTry = true
			t.send(c)
		}
	}
}

// Tick keeps the peers that owe replies under watch.
func (t *Table) Tick() {
	for _, c := range t.pending.All() {
		if !protocol.IsLocal(c.to) {
			t.health.Expect(c.to)
		}
	}
}

// Busy reports whether the Table needs ticks.
func (t *Table) Busy() bool { return t.pending.Len() > 0 }
