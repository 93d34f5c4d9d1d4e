package root

import (
	"math"
	"time"

	"kestrel.example/treecache/internal/item"
)

const (
	// leastWeight is what a tiny item counts for while unkept, which bounds how many there are.
	leastWeight = 16 << 10
	// What nobody waits for may be as much as keepers confirm in about idleFor, and leastIdle bytes more. By
	// Little's law it then queues no longer than that on slow links, and a few slow keepers hold up nothing.
	idleFor, leastIdle = time.Second, 8 << 20
)

// A backlog is what the root has fetched and no keeper has confirmed. That would be lost with the
// root, and takes its memory, so storage is read no faster than keepers take it.
type backlog struct {
	// unkept and kept are the bytes that keepers have yet to confirm, and have confirmed.
	unkept, kept int64
	weight, most int64
	// lately is kept too, but fades over idleFor. It was last brought up to date at latest.
	lately float64
	latest time.Time
}

// hasRoom reports whether a fetch may start while so many more chunks are being read. What is
// not needed at once leaves an eighth of the room to what is.
func (b *backlog) hasRoom(u item.Urgency, chunks int) bool {
	if u == item.Demand {
		return b.weight < b.most
	}
	return b.weight+int64(chunks)*item.ChunkSize < b.most-b.most/8 && (u < item.Idle || b.unkept < leastIdle+int64(b.lately))
}

func (b *backlog) add(size int) {
	b.unkept, b.weight = b.unkept+int64(size), b.weight+int64(max(size, leastWeight))
}

func (b *backlog) confirm(size int, now time.Time) {
	b.unkept, b.weight, b.kept = b.unkept-int64(size), b.weight-int64(max(size, leastWeight)), b.kept+int64(size)
	b.lately, b.latest = b.lately*math.Exp(-now.Sub(b.latest).Seconds()/idleFor.Seconds())+float64(size), now
}
