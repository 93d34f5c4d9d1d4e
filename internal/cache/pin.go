package cache

import (
	"time"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/item"
)

// In a full job no replica may have room for an item's last fetch. So while a rank waits for such an item, no
// burst of others may evict it. They wait for room instead, in the heap, which the number of waiting calls bounds.

const (
	// pinFor is the longest that an item waits for its rank, which may only have wanted attributes, or a part.
	pinFor = 5 * health.Beat
	// pinPoll is how often the arena is looked at meanwhile, since the mount process does not say what it reads.
	pinPoll = health.Beat / 20
)

// pin stores such an item, which stays until release is called. If it has long found no room, it is only stored.
func (n *node) pin(id item.ID, sealed item.Sealed) (release func()) {
	for until := time.Now().Add(n.spec.Patience() / 5); time.Now().Before(until); time.Sleep(pinPoll) {
		if release, err := n.store.PutHeld(id, sealed, nil); err == nil {
			return release
		}
	}
	n.store.Put(id, sealed)
	return func() {}
}

// onceRead puts release off until an item has been read, if a rank here waits for it. The caller holds n.mu.
func (n *node) onceRead(id item.ID, release func()) func() {
	if !n.core.Router.IsDemandedHere(id) {
		return release
	}
	return func() { go n.unpinOnceRead(id, release) }
}

func (n *node) unpinOnceRead(id item.ID, release func()) {
	defer release()
	for until := time.Now().Add(pinFor); n.store.Marks(id)&store.Delivered == 0 && time.Now().Before(until); {
		time.Sleep(pinPoll)
	}
}
