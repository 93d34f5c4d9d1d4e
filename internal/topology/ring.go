package topology

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"kestrel.example/treecache/internal/item"
)

// These many nodes may be asked to keep an item.
const (
	nearReplicas = 6
	farReplicas  = 3
)

// golden is 2^64 divided by the golden ratio, as in Fibonacci hashing.
const golden = 0x9e3779b97f4a7c15

// Replicas returns the nodes that may keep an item, best first. They are next to each other on the ring, so a replica
// shares items with only a few others. The last few are spread round the ring, for when that whole stretch is lost, cut off or full.
// A node with more room may come before a small one: see Weigh.
func (t *Topology) Replicas(id item.ID) []Node {
	size, first, shares := len(t.ring), t.firstReplica(id), t.shares.Load()
	nodes := make([]Node, 0, min(nearReplicas+farReplicas, size))
	add := func(at int) {
		for slices.Contains(nodes, t.ring[at%size]) {
			at++
		}
		nodes = append(nodes, t.ring[at%size])
	}
	toss := binary.LittleEndian.Uint32(id[8:])
	add(shares.taker(first, toss))
	if nodes[0] == t.ring[first] {
		first++
	}
	for at := first; len(nodes) < t.Near(); at++ {
		add(at)
	}
	for far := t.farPoint(id); len(nodes) < cap(nodes); far += math.MaxUint64 / farReplicas {
		at, _ := bits.Mul64(far, uint64(size))
		toss *= golden >> 32
		add(shares.taker(int(at), toss))
	}
	return nodes
}

// Near returns how many of an item's replicas are its first's neighbours. In a small job that is all of them.
func (t *Topology) Near() int {
	if len(t.ring) <= nearReplicas+farReplicas {
		return len(t.ring)
	}
	return nearReplicas
}

// farPoint returns where an item's far replicas begin, as a fraction of the ring. It goes by the item's hash, so that what a lost
// rack kept is spread thinly. A row's items have only so many points, which bounds the links of its nodes.
func (t *Topology) farPoint(id item.ID) uint64 {
	hash := binary.LittleEndian.Uint64(id[:])
	if len(t.ring) <= fullMesh {
		return hash
	}
	const step = math.MaxUint64 / fullMesh
	row := uint64(t.firstReplica(id) / t.rowLength())
	return hash/step*step + row*golden/fullMesh
}

// firstReplica returns a position on the ring.
func (t *Topology) firstReplica(id item.ID) int { return inLaps(id.Place(), len(t.ring)) }

// inLaps deals a file's chunks out to so many nodes, in laps, so that each gets an equal share. Each lap starts
// somewhere else, or ranks whose shards are a whole number of laps apart would all turn to one node at once.
func inLaps(chunk uint32, nodes int) int {
	size, place := uint64(nodes), uint64(chunk)
	start, _ := bits.Mul64(place/size*golden, size)
	return int((start + place) % size)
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
	size, length := len(t.ring), t.rowLength()
	at, row := int(t.places[n].ring), t.firstReplica(id)/length*length
	if at/length*length == row {
		return None
	}
	return t.ring[row+at%length%min(length, size-row)] // the last row may be short
}

func (t *Topology) rowLength() int { return int(math.Ceil(math.Sqrt(float64(len(t.ring))))) }
