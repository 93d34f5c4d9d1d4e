package ledger

import (
	"math/rand/v2"

	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/peer/topology"
)

// An identity is a Raft ID: a node's number below a random token. A node that
// has lost or dropped its state draws a new one, so an identity never forgets
// a vote or an entry.
type identity = uint64

const (
	nodeBits = 19
	maxNodes = 1 << nodeBits
	vacant   = 1 // the token of a founder that missed the founding; nobody draws it
)

func drawIdentity(n topology.Node, random *rand.Rand) identity {
	return (vacant+1+random.Uint64N(1<<(62-nodeBits)))<<nodeBits | uint64(n)
}

func vacancy(n topology.Node) identity { return vacant<<nodeBits | uint64(n) }

func nodeOf(id identity) topology.Node { return topology.Node(id % maxNodes) }

func validIdentity(id identity, nodes int) bool {
	return id >= maxNodes && id < 1<<63 && int(nodeOf(id)) < nodes
}

func readIdentity(r *wire.Reader, nodes int) identity {
	id := r.Uint()
	if !validIdentity(id, nodes) {
		r.Fail()
	}
	return id
}

func appendIdentities(w wire.Writer, ids []identity) wire.Writer {
	w = w.Uint(uint64(len(ids)))
	for _, id := range ids {
		w = w.Uint(id)
	}
	return w
}

func readIdentities(r *wire.Reader, nodes int) (ids []identity) {
	for range r.Below(maxSeats + 1) {
		ids = append(ids, readIdentity(r, nodes))
	}
	return ids
}
