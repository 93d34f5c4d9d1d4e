package ledger

import (
	"cmp"

	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/peer/topology"
)

// A term is a number and the one node that may lead in it, like a ballot in
// Paxos. So two candidates never ask for the same term, and no vote is split.
type term uint64

const nodeBits = 24

func termOf(number uint64, leader topology.Node) term { return term(number<<nodeBits | uint64(leader)) }

func (t term) number() uint64 { return uint64(t >> nodeBits) }

func (t term) leader() topology.Node { return topology.Node(t % (1 << nodeBits)) }

// A View says who the leader is.
type View struct {
	// Term grows with every election. It is 0 until a leader is heard of.
	Term uint64
	// Leader may have been lost since. It is topology.None while Term is 0.
	Leader topology.Node
	// Members are the nodes that hold every grant, the leader first.
	Members []topology.Node

	version uint64 // grows with every change of members
}

func (v View) term() term {
	if v.Term == 0 {
		return 0
	}
	return termOf(v.Term, v.Leader)
}

// Newer reports whether v replaces old.
func (v View) Newer(old View) bool {
	return cmp.Or(cmp.Compare(v.term(), old.term()), cmp.Compare(v.version, old.version)) > 0
}

// Append encodes v onto w.
func (v View) Append(w wire.Writer) wire.Writer {
	return appendNodes(w.Uint(v.Term).Uint(v.version), v.Members)
}

// ReadView decodes a view of a job with the given number of nodes.
func ReadView(r *wire.Reader, nodes int) View {
	v := View{Term: r.Uint(), version: r.Uint(), Members: readNodes(r, nodes)}
	if len(v.Members) == 0 {
		return View{Leader: topology.None}
	}
	v.Leader = v.Members[0]
	return v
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
