package root

import "kestrel.example/treecache/internal/item"

const (
	// replayedAtOnce is how many items of one kind are fetched at a time. Among those there is no order.
	replayedAtOnce = 32
	// validationsAhead is by how many runs content is fetched before its validation, without which no node can use it.
	// If it came much sooner it would go to disk, at the root and at its replicas, and have to be read back.
	validationsAhead = 8
)

// replay fetches those of keys that no root has, in order, in the time that nodes and validations leave storage idle.
// Chunks do not wait their turn among the small items: they cost few operations, and take long.
func (r *Root) replay(p *validator, keys []item.Key) {
	var lists [2][]item.Key // small items, and chunks
	var earlier, awaited *run
	// after has the run that a chunk waits for. A batch waits for one, so that its reads share a stat.
	after := map[item.Key]*run{}
	for _, key := range keys {
		if c := r.checkOf(key); c != nil && c.run.number >= validationsAhead {
			earlier = p.runs[c.run.number-validationsAhead]
		}
		if r.mayBeValidated(key) {
			continue
		}
		if !isRange(key) {
			lists[0] = append(lists[0], key)
			continue
		}
		if len(lists[1])%replayedAtOnce == 0 {
			awaited = earlier
		}
		after[key], lists[1] = awaited, append(lists[1], key)
	}
	before := r.fetchedBytes.Load()
	_ = r.forEach(len(lists), len(lists), func(res int) error { // fails only when the next root takes over
		return r.forEachKey(lists[res], replayedAtOnce, func(key item.Key) error {
			if run := after[key]; run != nil && r.await(r.ctx, &run.ended) != nil {
				return r.ctx.Err()
			}
			// An order does not show how much entries bring. What the caches cannot keep would cost a fetch for nothing.
			fits := !hasContent(key) || r.fetchedBytes.Load()-before < r.softwareRoom()
			if fits && r.Ledger.Fetches(r.id(key)) == 0 {
				_ = r.Cache.Await(r.ctx, key, item.Idle) // the tree may have changed since
			}
			return nil
		})
	})
}

// mayBeValidated reports whether key is a stat that a validation stands for, or that an earlier root may have made.
func (r *Root) mayBeValidated(key item.Key) bool {
	return r.checkOf(key) != nil || key.Kind == item.KindStat && r.hold.Load() == nil
}
