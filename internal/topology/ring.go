package topology

import (
	"math"
	"math/bits"

	"kestrel.example/treecache/internal/item"
)

// These many nodes may be asked to keep an item.
const (
	nearReplicas = 6
	farReplicas  = 3
)

// Replicas returns the nodes that may keep an item, best first. They are next to
// each other on the ring, so a replica shares items with only a few others. The
// last few are across the ring, for when that whole stretch is lost or cut off.
func (t *Topology) Replicas(id item.ID) []Node {
	size := len(t.ring)
	first, near := t.firstReplica(id), min(nearReplicas, size)
	return append(t.walkRing(first, near), t.walkRing(first+max(size/2, near), min(farReplicas, size-near))...)
}

// firstReplica returns a position on the ring.
func (t *Topology) firstReplica(id item.ID) int { return inLaps(id.Place(), len(t.ring)) }

// inLaps deals a file's chunks out to so many nodes, in laps, so that each gets an equal share. Each lap starts
// somewhere else, or ranks whose shards are a whole number of laps apart would all turn to one node at once.
func inLaps(chunk uint32, nodes int) int {
	const golden = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio, as in Fibonacci hashing
	size, place := uint64(nodes), uint64(chunk)
	start, _ := bits.Mul64(place/size*golden, size)
	return int((start + place) % size)
}

func (t *Topology) walkRing(from, count int) []Node {
	nodes := make([]Node, count)
	for i := range nodes {
		nodes[i] = t.ring[(from+i)%len(t.ring)]
	}
	return nodes
}

// runLength is how many chunks in a row one reader takes. It reads those together, so they share
// its stat. They are also worth the operation that it costs one more reader to find the file.
const runLength = 16

// Reader returns the node that reads a chunk from storage, in a file of so many, once skip others have been
// passed over. The readers are the root and the nodes after it on the ring. A file's runs of chunks take turns
// among some of them. If that is all nodes, each chunk is read by its first replica, which spares it a trip.
func (t *Topology) Reader(root Node, readers int, chunk item.Key, chunks uint32, skip int) Node {
	size, first, id := len(t.ring), int(t.places[root].ring), t.ID(chunk)
	readers = min(readers, size)
	sharing := min(max(int(chunks/runLength), 1), readers)
	turn := int(id.Place()-chunk.Index) + inLaps(chunk.Index/runLength, sharing)
	if sharing == size {
		turn = t.firstReplica(id) + size - first
	}
	return t.ring[(first+(turn+skip)%readers)%size]
}

// fullMesh is the largest job in which every node may have a link to every other.
const fullMesh = 300

// Proxy returns the node that asks an item's replicas on behalf of n, or None if n asks
// them itself.
//
// The ring of a large job is cut into rows, about as many as each is long. The proxy is in
// the first replica's row, and in n's column. So two hops reach any replica, and a node has
// links only along its row and its column: about 200 in a job of 9,600. A proxy needs no
// proxy itself, so requests cannot go round in a circle.
func (t *Topology) Proxy(n Node, id item.ID) Node {
	if len(t.ring) <= fullMesh {
		return None
	}
	return t.Across(n, id)
}

// Deputy is Proxy for the root, which sends to every row. The next node stands for
// its own row, or it would have links along all of that as well as along its column.
func (t *Topology) Deputy(root Node, id item.ID) Node {
	if proxy := t.Proxy(root, id); proxy != None || len(t.ring) <= fullMesh {
		return proxy
	}
	return t.ring[(int(t.places[root].ring)+1)%len(t.ring)]
}

// Across is Proxy for a node that wants few links, even in a small job.
func (t *Topology) Across(n Node, id item.ID) Node {
	size := len(t.ring)
	length := int(math.Ceil(math.Sqrt(float64(size))))
	at, row := int(t.places[n].ring), t.firstReplica(id)/length*length
	if at/length*length == row {
		return None
	}
	return t.ring[row+at%length%min(length, size-row)] // the last row may be short
}
