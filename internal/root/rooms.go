package root

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/topology"
)

// Nodes get equal shares of the items, which spreads the traffic best. If their caches differ, and the smallest
// is on its way to filling, the root publishes their sizes, and shares go by those. See journal/unequal-caches.md.

// firstSurvey is how much is fetched for each node before the root asks how much room they have. The least cache keeps twice that.
const firstSurvey = 2 << 20

// roomsNote is the ledger's entry for the job's topology.Rooms.
var roomsNote = note("rooms")

// rooms has the most that each node has had, since a disk may be full for only a while.
type rooms struct {
	mu   sync.Mutex
	most topology.Rooms
}

// note takes in a survey. It returns the rooms so far, with usual for a node that has never answered.
func (r *rooms) note(readings map[int]Reading, nodes int, usual int64) topology.Rooms {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.most == nil {
		r.most = make(topology.Rooms, nodes)
	}
	all := make(topology.Rooms, nodes)
	for node := range all {
		r.most[node] = max(r.most[node], readings[node].Room)
		all[node] = cmp.Or(r.most[node], usual)
	}
	return all
}

// allCaches returns the size of the job's caches together.
func (r *Root) allCaches() int64 { return r.meanRoom.Load() * int64(len(r.Spec.Nodes)) }

// keepable returns how much of storage the job's caches can keep.
func (r *Root) keepable() int64 { return status.Keepable(r.meanRoom.Load(), len(r.Spec.Nodes)) }

// survey asks the nodes what they have just read, and notes how much room they have.
func (r *Root) survey() (latest map[int][]item.ID) {
	readings := r.Peers.Readings(r.ctx)
	if len(readings) == 0 {
		return nil
	}
	latest = map[int][]item.ID{}
	total, least := int64(0), int64(math.MaxInt64)
	for node, reading := range readings {
		latest[node], total, least = reading.Latest, total+reading.Room, min(least, reading.Room)
	}
	r.meanRoom.Store(total / int64(len(readings)))
	// The smallest evicts soonest. That goes for shares by room too, since a lost node's items fall back to small ones.
	r.readers.resize(status.Keepable(least, len(r.Spec.Nodes)))
	r.weigh(readings)
	return latest
}

// weigh has shares go by the job's table of rooms, which it publishes when that is due.
func (r *Root) weigh(readings map[int]Reading) {
	nodes := len(r.Spec.Nodes)
	table, published := r.Ledger.Get(r.id(roomsNote))
	if !published {
		all := r.rooms.note(readings, nodes, r.meanRoom.Load())
		least := slices.Min(all)
		if least >= all.Mean()/10*9 || r.fetchedBytes.Load() < status.Keepable(least, nodes)/2 && !r.Peers.Crowded() {
			return
		}
		table, _ = r.Ledger.Publish(r.ctx, r.id(roomsNote), all.Encode()) // fails only when the next root takes over
	}
	r.readers.reachOver(r.keepable())
	r.Peers.Weigh(table)
}

// reachOver has a node be waited for from as far behind as all caches together allow. If a large
// one is lost, most of the window is fetched again, and slow nodes fall back by that much.
func (w *slidingWindow) reachOver(keepable int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reach = max(w.reach, keepable/5*6)
}
