package route

import (
	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/ordered"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// A new chunk that only one node reads would visit four: its tree's head, its reader and two replicas.
// So a head that sees little else tells the root who reads each. The root then sends the chunk straight
// to its first replica, whose second copy goes to the reader. Only then does it answer the head, with
// a referral, which serves whoever still waits. In a large job the second copy goes to the next replica,
// so that is how the reader gets the chunk. See journal/cold-shards.md.

const (
	// A request that is the first for its chunk adds one to the evidence of shards, and any other takes off sharedCost.
	enoughEvidence, mostEvidence, sharedCost = 6, 16, 2
	// leastKept is what replicas must lately have confirmed. Below that only the root's link counts, and trees spare it best.
	// But a chunk never joins a long queue for its head, which may be the very reason that so little is confirmed.
	leastKept = 256 << 20
	// mostReaders is the largest job in which readers keep second copies. A replica must watch every node that has one of its own.
	mostReaders = 64
)

// shards is what a node knows of chunks that have one reader.
type shards struct {
	evidence int
	// withheld holds the answers that the root has yet to give.
	withheld ordered.Map[item.ID, *withheld]
}

// A withheld answer is to a head, for a chunk that is on its way to a replica.
type withheld struct {
	id            item.ID
	head, replica topology.Node
	due           health.Beats
	// hurried has the reasons that came after the replica was told of the chunk, so that its request lacks them.
	hurried protocol.Need
}

// A Shard is a new chunk's sole reader.
type Shard struct {
	// Readers has that node, if it is to keep the second copy.
	Readers []topology.Node
	// Bypass, unless it is 0, is the need of a reader who will not get the chunk by its tree.
	Bypass protocol.Need
}

// weigh takes a request as evidence. The root goes by what heads say. A hedge, or a request that comes back from replicas, says nothing.
func (r *Router) weigh(from topology.Node, w protocol.Want, id item.ID) {
	switch {
	case w.Repeat || w.Searched || w.Need&protocol.Keeping != 0 || r.lead.Leading && protocol.IsLocal(from):
	case r.lead.Leading && len(w.Readers) > 0,
		!r.lead.Leading && r.flights.Get(id) == nil && r.recent.requests(id) == 0 && r.handouts.Get(id) == nil:
		r.shards.evidence = min(r.shards.evidence+1, mostEvidence)
	default:
		r.shards.evidence = max(r.shards.evidence-sharedCost, 0)
	}
}

// SeesShards reports whether most chunks that were lately asked for have one reader.
func (r *Router) SeesShards() bool { return r.shards.evidence >= enoughEvidence }

func (r *Router) isLarge() bool { return r.Topology.Nodes() > mostReaders }

// soleReader returns the one node for which f's chunk is wanted, if that is worth telling to a source.
func (r *Router) soleReader(f *flight, source topology.Node) []topology.Node {
	// A short shard's first read is for a slice, which this node then cuts from the chunk. In a small job a reader
	// that is named would get the second replica's copy, which other nodes' slices are cut from.
	forSlices := r.isLarge() && !r.lead.Leading && len(f.askers) == 0 && f.need&(protocol.Demand|protocol.Keeping) == protocol.Demand
	forOne := len(f.askers) == 1 && len(f.waiters) == 0
	switch {
	case f.key.Kind != item.KindChunk || !forOne && !forSlices || len(f.borrowers) > 0:
		return nil
	case source == r.lead.Root && !r.SeesShards():
		return nil
	case forSlices || protocol.IsLocal(f.askers[0].node):
		return []topology.Node{r.Self}
	}
	return f.askers[0].readers
}

// Divert is told of a chunk that the root has just fetched, before Arrived. Kept must follow.
// While the job is roomy, the root may leave its own share of first copies to others. isBusy is replica.Keeper.IsBusy.
func (r *Router) Divert(id item.ID, roomy bool, isBusy func(item.ID, topology.Node) bool) (s Shard) {
	f := r.flights.Get(id)
	if f == nil || !r.lead.Leading || r.Topology.Nodes() < 3 {
		return s
	}
	readers := r.soleReader(f, r.Self)
	if len(readers) == 0 || r.recent.now.kept+r.recent.before.kept < leastKept && !isBusy(id, f.askers[0].node) {
		return s
	}
	if !r.isLarge() {
		s.Readers = readers
	}
	head, replicas := f.askers[0], r.Topology.Replicas(id)
	if replicas[0] == r.Self {
		if protocol.IsLocal(head.node) || s.Readers == nil {
			return Shard{}
		}
		if roomy && r.Topology.Rooms() == nil {
			replicas = replicas[1:] // as Entrust has it
		} else {
			s.Readers = nil // the root keeps the first copy, and the reader gets the chunk from the second
		}
	}
	if protocol.IsLocal(head.node) {
		s.Bypass = protocol.Keeping
		return s
	}
	first, second := replicas[0], replicas[1]
	if s.Readers != nil && s.Readers[0] != first {
		second = s.Readers[0]
	}
	onTheWay := (head.node == first || head.node == second) && !isBusy(id, head.node)
	if !onTheWay && head.maySearch() && !head.direct && r.Health.Verdict(first) == health.Up {
		s.Bypass, f.askers = head.need, nil
		r.shards.withheld.Push(id, &withheld{id: id, head: head.node, replica: first, due: r.Health.Now() + health.Doubt})
	}
	return s
}

// Kept reports that replicas are done with an item that the root has fetched.
func (r *Router) Kept(id item.ID, size int) {
	r.recent.now.kept += size
	if w := r.shards.withheld.Get(id); w != nil {
		r.referWithheld(w)
	}
}

func (r *Router) referWithheld(w *withheld) {
	r.shards.withheld.Delete(w.id)
	r.refuse(w.head, w.id, protocol.AskReplicas)
}

// hurryWithheld is for a rank that has come to a chunk which was fetched ahead.
func (r *Router) hurryWithheld(id item.ID, need protocol.Need) {
	if w := r.shards.withheld.Get(id); w != nil {
		w.hurried |= need
		for _, taker := range append(r.Topology.Replicas(id), r.Topology.Across(r.Self, id), r.Topology.Deputy(r.Self, id)) { // a busy replica passes its copy on
			r.Network.Hurry(taker, id, need)
		}
	}
}

// tickWithheld lets no reader wait long for a replica that is unwell or late.
func (r *Router) tickWithheld() {
	for _, w := range r.shards.withheld.All() {
		if r.Health.Now() >= w.due || r.Health.Verdict(w.replica) != health.Up {
			r.referWithheld(w)
		}
	}
}
