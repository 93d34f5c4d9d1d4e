package ledger

import (
	"math"

	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/topology"
)

type kind int

const (
	// These three are the kinds of round, and each gets a reply.
	preVote   kind = iota + 1 // would you vote for me?
	vote                      // promise to follow no earlier term
	appendLog                 // hold my log up to this mark

	reply
	heartbeat     // the leader is alive
	lastHeartbeat // and has nothing to do
	timeoutNow    // the leader has resigned: campaign at once
	rejoin        // the process whose token is in data asks to be a voter; id counts the hops
	settle        // a former leader used no grant after prev
	settled       // the answer to settle
	kinds
)

// A message has the fields of every kind. Those that are not set take a byte each.
type message struct {
	kind kind
	// id matches a reply to its request.
	id int
	// until is a position in the tree. The node that is asked also answers for its
	// later siblings, up to there. The reply repeats it.
	until int
	// round is the one that is being asked or answered. Other kinds use only its term.
	round round

	// A request's data are the entries that follow prev.
	prev mark
	data []byte

	// A reply has the sum so far, and the state of the node that sends it.
	tally   tally
	voter   bool
	history []mark
}

// IsReply reports whether a message answers one that its receiver has sent. It can go back over the same
// link, which halves the connections of a candidate that has to go round many nodes that are late.
func IsReply(msg []byte) bool { return kind(wire.NewReader(msg).Uint()) == reply }

// fields fixes the order of m's plain fields on the wire.
func (m *message) fields() ([]*int, []*term, []*bool) {
	r, t := &m.round, &m.tally
	return []*int{(*int)(&m.kind), &m.id, &m.until, (*int)(&r.kind), &r.number, &r.seq, &r.last.end, &r.committed, &r.version, &m.prev.end, &t.heard, &t.voters, &t.holders, &t.fresh},
		[]*term{&r.term, &r.last.term, &r.deposes, &m.prev.term, &t.newer},
		[]*bool{&r.voter, &r.eligible, &r.hears, &r.rollCall, &r.thrifty, &t.waiting, &t.veto, &t.idle, &m.voter}
}

func (m *message) encode() []byte {
	w := make(wire.Writer, 0, 64+len(m.data))
	numbers, terms, flags := m.fields()
	for _, n := range numbers {
		w = w.Uint(uint64(*n))
	}
	for _, t := range terms {
		w = w.Uint(uint64(*t))
	}
	for _, f := range flags {
		w = w.Bool(*f)
	}
	w = appendNodes(w, m.round.members).Text(m.round.founders).Text(m.tally.roll).Uint(uint64(len(m.history)))
	for _, h := range m.history {
		w = w.Uint(uint64(h.term)).Uint(uint64(h.end))
	}
	return append(w, m.data...)
}

// decode fills m from data, whose memory it then shares.
func (m *message) decode(data []byte, nodes int) error {
	r := wire.NewReader(data)
	numbers, terms, flags := m.fields()
	for _, n := range numbers {
		*n = r.Below(math.MaxInt)
	}
	for _, t := range terms {
		if *t = term(r.Uint()); int(t.leader()) >= nodes {
			r.Fail()
		}
	}
	for _, f := range flags {
		*f = r.Bool()
	}
	m.round.members, m.round.founders, m.tally.roll = readNodes(r, nodes), r.Text(), r.Text()
	for range r.Below(len(data)) {
		m.history = append(m.history, mark{term(r.Uint()), r.Below(math.MaxInt)})
	}
	m.data = r.Rest()
	if m.kind >= kinds || m.until > nodes || m.kind < reply && m.kind != m.round.kind || m.kind == appendLog && !wholeEntries(m.data) {
		r.Fail()
	}
	return r.Close()
}

func wholeEntries(data []byte) bool {
	for e := firstEntry(data); e != nil; e = firstEntry(data) {
		data = data[len(e):]
	}
	return len(data) == 0
}

func appendNodes(w wire.Writer, nodes []topology.Node) wire.Writer {
	w = w.Uint(uint64(len(nodes)))
	for _, n := range nodes {
		w = w.Uint(uint64(n))
	}
	return w
}

func readNodes(r *wire.Reader, limit int) (nodes []topology.Node) {
	for range r.Below(maxMembers + 1) {
		nodes = append(nodes, topology.Node(r.Below(limit)))
	}
	return nodes
}
