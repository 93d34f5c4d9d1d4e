package route

import (
	"slices"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/window"
)

// A line holds the flights that wait for one kind of room, or have it.
type line = window.Queue[item.ID, *flight]

// priority returns f's place in a line. A guess gets only the room that demands leave. The root
// fetches no more until replicas have their copies, so those must not queue behind items that it has yet to fetch.
func (f *flight) priority() window.Priority {
	if f.need&protocol.Keeping != 0 {
		return window.Exempt
	}
	return window.Exempt + 1 + window.Priority(f.need.Urgency())
}

// smallItem stands for the size of an item that is not part of a large file. The true one
// is not known until it comes.
const smallItem = 16 << 10

func weight(key item.Key) int {
	if key.Kind == item.KindStat {
		return smallItem / 8
	}
	_, length := key.Range()
	return max(int(length), smallItem)
}

// What this node's own mount process asks for early passes a congestion window. An item that is being
// sent cannot be overtaken, so on a slow link a deep read-ahead would keep ranks waiting for
// many seconds. The window is what has arrived for the mount process in the last second or two, which
// doubles it with each round trip until the link is full. What other nodes ask for is never
// held back, or two nodes could wait for each other's windows.

// initialWindow is how many bytes of prefetches may always be on their way.
const initialWindow = 2 * item.ChunkSize

// isForMountProcess reports whether this node's mount process has asked for f's item.
func (f *flight) isForMountProcess() bool {
	return slices.ContainsFunc(f.askers, func(a asker) bool { return protocol.IsLocal(a.node) })
}

// IsDemanded reports whether a rank waits for an item that is on its way.
func (r *Router) IsDemanded(id item.ID) bool {
	f := r.flights.Get(id)
	return f != nil && f.need&protocol.Demand != 0
}

// IsDemandedHere is IsDemanded for an item that this node's mount process has asked for.
func (r *Router) IsDemandedHere(id item.ID) bool {
	return r.IsDemanded(id) && r.flights.Get(id).isForMountProcess()
}

// IsReadingLate reports whether this node has stopped being the root, and may yet get an item from storage.
func (r *Router) IsReadingLate(id item.ID) bool { return r.fetching[id] && !r.lead.Leading }

// isPrefetch reports whether only this node's mount process wants f's item, and not yet.
func (f *flight) isPrefetch() bool {
	return f.need&(protocol.Demand|protocol.Keeping) == 0 && len(f.waiters) == 0 && !slices.ContainsFunc(f.askers, asker.isPeer)
}

// pumpPrefetches starts the prefetches for which the window has room.
func (r *Router) pumpPrefetches() {
	limit := initialWindow + r.recent.now.forMountProcess + r.recent.before.forMountProcess
	for f, ok := r.prefetches.Start(limit); ok; f, ok = r.prefetches.Start(limit) {
		r.advance(f)
	}
}
