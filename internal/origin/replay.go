package origin

import (
	"cmp"
	"path"
	"slices"

	"kestrel.example/treecache/internal/item"
)

const (
	// replayedAtOnce is how many items or directories of each sort are fetched at a time. Among those there is no order.
	replayedAtOnce = 32
	// A directory with more stats than longSeries takes so long, one name at a time, that it must not wait for idle time.
	longSeries = 64
)

// replay fetches those of keys that no root has, in order, in the time that nodes leave storage idle.
// Stats, chunks and the rest go side by side, so that none waits while another waits for links or the ledger.
func (r *Root) replay(keys []item.Key) {
	var others [resources][]item.Key
	for _, key := range keys {
		if key.Kind != item.KindStat {
			others[resourceOf(key)] = append(others[resourceOf(key)], key)
		}
	}
	stats, before := r.spawn(func() error { return r.replayStats(keys) }), r.fetchedBytes.Load()
	_ = r.forEach(len(others), len(others), func(res int) error { // fails only when the next root takes over
		return r.forEachKey(others[res], replayedAtOnce, func(key item.Key) error {
			// An order does not show how much entries bring. What the caches cannot keep would cost a fetch for nothing.
			fits := !hasContent(key) || r.fetchedBytes.Load()-before < r.keepable()
			if fits && r.Ledger.Fetches(r.id(key)) == 0 {
				_ = r.Cache.Await(r.ctx, key, item.Idle) // the tree may have changed since
			}
			return nil
		})
	})
	_ = r.await(r.ctx, stats)
}

// replayStats makes those that feed proofs first. The others may be no more than guesses.
func (r *Root) replayStats(keys []item.Key) error {
	var sure, unsure []item.Key
	for _, key := range keys {
		if proof, ok := r.Memory.ProofOf(key); ok {
			if _, published := r.Ledger.Get(r.id(proof)); !published {
				sure = append(sure, key)
			}
		} else if r.hold.Load() != nil { // the ledger does not show which of these an earlier root has made
			unsure = append(unsure, key)
		}
	}
	all := slices.Concat(seriesOf(sure), seriesOf(unsure))
	return r.forEach(len(all), replayedAtOnce, func(n int) error {
		urgency, width := item.Idle, longSeries
		if r.Storage.ProvesInTurn(path.Dir(all[n].stats[0].Path)) {
			if width = laneWidth; len(all[n].stats) > longSeries && r.feedsProof(all[n].stats[0]) {
				urgency = item.Ahead
			}
		}
		return r.forEachKey(all[n].stats, width, func(key item.Key) error {
			_ = r.Cache.Await(r.ctx, key, urgency)
			return nil
		})
	})
}

// A series is the stats of one directory.
type series struct {
	stats []item.Key
	// start is the place among all stats at which it must begin, so as to end when ranks come to it.
	start int
}

// seriesOf returns the series of the stats among keys, in the order in which they must begin. Each gets
// only its share of storage, so a large directory that began in its turn would keep ranks waiting long.
func seriesOf(keys []item.Key) (all []*series) {
	byDir, place := map[string]*series{}, 0
	for _, key := range keys {
		if key.Kind != item.KindStat {
			continue
		}
		s := byDir[path.Dir(key.Path)]
		if place++; s == nil {
			s = &series{start: place}
			all, byDir[path.Dir(key.Path)] = append(all, s), s
		}
		s.stats, s.start = append(s.stats, key), s.start-replayedAtOnce
	}
	slices.SortStableFunc(all, func(a, b *series) int { return cmp.Compare(a.start, b.start) })
	return all
}
