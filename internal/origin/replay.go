package origin

import (
	"slices"

	"kestrel.example/treecache/internal/item"
)

// replayedAtOnce is how many items of one resource are fetched at a time. Among those there is no order.
const replayedAtOnce = 32

// replay fetches those of keys that no root has, in order, in the time that nodes and proofs leave storage idle.
// Chunks do not wait their turn among the small items: they cost few operations, and take long.
func (r *Root) replay(keys []item.Key) {
	var lists [resources][]item.Key
	for _, key := range slices.DeleteFunc(keys, r.mayBeProved) {
		lists[resourceOf(key)] = append(lists[resourceOf(key)], key)
	}
	before := r.fetchedBytes.Load()
	_ = r.forEach(len(lists), len(lists), func(res int) error { // fails only when the next root takes over
		return r.forEachKey(lists[res], replayedAtOnce, func(key item.Key) error {
			// An order does not show how much entries bring. What the caches cannot keep would cost a fetch for nothing.
			fits := !hasContent(key) || r.fetchedBytes.Load()-before < r.softwareRoom()
			if fits && r.Ledger.Fetches(r.id(key)) == 0 {
				_ = r.Cache.Await(r.ctx, key, item.Idle) // the tree may have changed since
			}
			return nil
		})
	})
}

// mayBeProved reports whether key is a stat that a proof stands for, or that an earlier root may have made.
func (r *Root) mayBeProved(key item.Key) bool {
	return r.checkOf(key) != nil || key.Kind == item.KindStat && r.hold.Load() == nil
}
