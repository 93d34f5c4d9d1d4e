package root

import (
	"sync"

	"kestrel.example/treecache/internal/item"
)

// Full caches give up their oldest chunks. But the chunk in which two shards meet has two readers, and so have
// those that one fetched ahead into the other's shard, and the second may come very late. Until it does, the
// rest of its shard is a gap in what has been fetched. So the root looks beside each chunk as that grows
// old, and has replicas renew those at the edge of a gap. See journal/shard-edges.md.

const (
	// edgeWidth is the fewest chunks that count as an edge: the shared one, and those that a kernel reads ahead into.
	edgeWidth = 3
	// widestWindow is how many chunks a node fetches ahead at most.
	widestWindow = 128
	// looksPerTurnover is how often an edge is looked at while the caches fill once.
	looksPerTurnover = 3
	// mostLooks ends the renewals beside a gap that nobody reads.
	mostLooks = 16 * looksPerTurnover
)

// An aging chunk waits for its next look.
type aging struct {
	key item.Key
	// chunks is how many its file has.
	chunks, looks uint32
	due           int64
}

// edges holds the chunks that may turn out to lie beside a gap.
type edges struct {
	mu sync.Mutex // guards the rest
	// clock counts the bytes that have been fetched or renewed.
	clock int64
	// credit is how many may be renewed. It is half of what is fetched, so they take about a third of the room at most.
	credit int64
	line   []aging
}

// renewEdges notes a fetch of so many bytes, and looks at the chunks that have aged by it.
func (r *Root) renewEdges(f *fetch, size int) {
	for _, key := range r.dueEdges(f, int64(size)) {
		r.Peers.Renew(key)
	}
}

func (r *Root) dueEdges(f *fetch, size int64) (renew []item.Key) {
	e, period := &r.edges, max(r.keepable()/looksPerTurnover, 1)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.clock, e.credit = e.clock+size, min(e.credit+size/2, period/2)
	if f.key.Kind == item.KindChunk && f.seen == 0 && f.urgency != item.Idle {
		e.line = append(e.line, aging{key: f.key, chunks: f.base.Chunks(), due: e.clock + period})
	}
	for len(e.line) > 0 && e.line[0].due <= e.clock {
		c := e.line[0]
		e.line = e.line[1:]
		// The more edges there are, the less of what was fetched ahead can each keep.
		edge := r.edgeAt(c, min(max(int(e.credit/item.ChunkSize/8), edgeWidth), widestWindow))
		if cost := int64(len(edge)) * item.ChunkSize; cost > 0 && cost <= e.credit && c.looks < mostLooks {
			e.clock, e.credit = e.clock+cost, e.credit-cost
			c.looks, c.due = c.looks+1, e.clock+period
			e.line, renew = append(e.line, c), append(renew, edge...)
		}
	}
	return renew
}

// edgeAt returns nothing unless c lies beside a gap. An edge before a gap takes in up to ahead chunks.
func (r *Root) edgeAt(c aging, ahead int) (edge []item.Key) {
	at := func(step int) (_ item.Key, inFile bool) {
		index := int(c.key.Index) + step
		return item.ChunkOf(c.key.Path, uint32(index)), index >= 0 && index < int(c.chunks)
	}
	isGap := func(step int) bool {
		key, inFile := at(step)
		return inFile && r.Ledger.Fetches(r.id(key)) == 0
	}
	var away, width int
	switch {
	case isGap(1):
		away, width = -1, ahead
	case isGap(-1):
		away, width = 1, edgeWidth
	}
	for i := range width {
		key, inFile := at(i * away)
		if !inFile || isGap(i*away) {
			break
		}
		edge = append(edge, key)
	}
	return edge
}
