package ledger

import (
	"cmp"

	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/peer/topology"
)

// News says who the root is, and whom to ask when it is lost.
type News struct {
	// Term grows with every new root. It is 0 until a council is heard of.
	Term uint64
	// Root is the term's root, which may have died since, or topology.None.
	Root topology.Node
	// Members are the council's nodes, or the founders while Term is 0.
	Members []topology.Node

	council uint64     // tells this council from any other attempt to found one
	version uint64     // the log index of the last change of members
	seats   []identity // the Members' identities; empty while Term is 0
}

// newer reports whether n replaces old.
func (n News) newer(old News) bool {
	return n.Term > 0 && cmp.Or(
		cmp.Compare(n.Term, old.Term),
		cmp.Compare(n.version, old.version),
		cmp.Compare(n.council, old.council),
		cmp.Compare(n.Root, old.Root),
	) > 0
}

// Append encodes n onto w.
func (n News) Append(w wire.Writer) wire.Writer {
	w = w.Uint(n.Term).Uint(n.council).Uint(n.version).Uint(uint64(n.Root + 1))
	w = w.Uint(uint64(len(n.Members)))
	for _, m := range n.Members {
		w = w.Uint(uint64(m))
	}
	return appendIdentities(w, n.seats)
}

// ReadNews decodes news of a job with the given number of nodes.
func ReadNews(r *wire.Reader, nodes int) News {
	n := News{Term: r.Uint(), council: r.Uint(), version: r.Uint(), Root: topology.Node(r.Below(nodes+1) - 1)}
	for range r.Below(maxSeats + 1) {
		n.Members = append(n.Members, topology.Node(r.Below(nodes)))
	}
	n.seats = readIdentities(r, nodes)
	return n
}
