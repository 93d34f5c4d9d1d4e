package route

import (
	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// A hedge asks a second node for an item that is late. Under overload every item is late,
// and hedging them all would multiply the traffic. So the bytes come out of a budget.
const (
	hedgeShare   = 20 // the budget grows by this fraction of all that arrives
	hedgePerBeat = item.ChunkSize / 100
	hedgeBurst   = 2 * item.ChunkSize
)

// A budget is a token bucket of bytes. It starts full.
type budget struct{ spent int }

func (b *budget) earn(bytes int)  { b.spent = max(b.spent-bytes, 0) }
func (b *budget) spend(bytes int) { b.spent += bytes }

// mayHedge reports whether so many bytes, which were due at doubtAt, may be asked of a second
// node. If the way to that is congested too, the bottleneck is this node's own link. So it may
// well be while other items keep coming, and then the first node gets longer.
func (r *Router) mayHedge(second topology.Node, bytes int, doubtAt health.Beats) bool {
	now := r.Health.Now()
	busy := now < r.receivedAt+health.Hesitation && now < doubtAt+health.Doubt
	return now >= doubtAt && !busy && r.hedges.spent+bytes <= hedgeBurst && !r.Health.Congested(second)
}
