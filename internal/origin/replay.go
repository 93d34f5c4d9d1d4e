package origin

import (
	"cmp"
	"path"
	"slices"

	"kestrel.example/treecache/internal/item"
)

const (
	// replayedAtOnce is how many items of one resource are fetched at a time. Among those there is no order.
	replayedAtOnce = 32
	// statSpacing is how many operations storage is taken to serve while one is under way.
	statSpacing = 16
	// farSpacing is the same where storage is far away, or the way there is full. It then takes farAtOnce directories to keep it busy.
	farSpacing, farAtOnce = 96, 48
)

// replay fetches those of keys that no root has, in order, mostly in the time that nodes leave storage idle.
// Chunks do not wait their turn among the small items: they cost few operations, and take long.
func (r *Root) replay(keys []item.Key) {
	var lists [resources][]item.Key
	for _, key := range slices.DeleteFunc(keys, r.mayBeProved) {
		lists[resourceOf(key)] = append(lists[resourceOf(key)], key)
	}
	far := slices.DeleteFunc(slices.Clone(lists[operations]), func(key item.Key) bool { return !r.feedsProof(key) })
	if len(far) > 0 { // what follows the trace may be no more than guesses
		spaced(lists[operations][:slices.Index(lists[operations], far[len(far)-1])+1], statSpacing, r.Storage.ProvesInTurn)
		r.Scheduler.After(0, func() { r.proveFarAhead(far) })
	}
	before := r.fetchedBytes.Load()
	_ = r.forEach(len(lists), len(lists), func(res int) error { // fails only when the next root takes over
		return r.forEachKey(lists[res], replayedAtOnce, func(key item.Key) error {
			urgency := item.Idle
			if r.feedsProof(key) {
				urgency = item.Ahead
			}
			// An order does not show how much entries bring. What the caches cannot keep would cost a fetch for nothing.
			fits := !hasContent(key) || r.fetchedBytes.Load()-before < r.softwareRoom()
			if fits && r.Ledger.Fetches(r.id(key)) == 0 {
				_ = r.Cache.Await(r.ctx, key, urgency) // the tree may have changed since
			}
			return nil
		})
	})
}

// proveFarAhead goes through the same stats as the replay, but by directory, so that a slow one holds up no other.
// It gets only the room at storage that the replay leaves.
func (r *Root) proveFarAhead(stats []item.Key) {
	var dirs []string
	byDir := map[string][]item.Key{}
	for _, key := range spaced(stats, farSpacing, r.Storage.ProvesInTurn) {
		dir := path.Dir(key.Path)
		if byDir[dir] == nil {
			dirs = append(dirs, dir)
		}
		byDir[dir] = append(byDir[dir], key)
	}
	_ = r.forEach(len(dirs), farAtOnce, func(n int) error {
		return r.forEachKey(byDir[dirs[n]], laneWidth, func(key item.Key) error {
			_ = r.Cache.Await(r.ctx, key, item.Idle)
			return nil
		})
	})
}

// mayBeProved reports whether key is a stat that an earlier root may have made. Only a proof shows that for sure.
func (r *Root) mayBeProved(key item.Key) bool {
	if proof, ok := r.Memory.ProofOf(key); ok {
		_, published := r.Ledger.Get(r.id(proof))
		return published
	}
	return key.Kind == item.KindStat && r.hold.Load() == nil
}

// spaced moves keys forward, so that the stats that take turns in a directory are so many places apart. A directory
// that began only when ranks came to it would keep them waiting, with storage idle, for a round trip a name.
func spaced(keys []item.Key, spacing int, takesTurns func(dir string) bool) []item.Key {
	type dated struct {
		item.Key
		due int
	}
	all, next := make([]dated, len(keys)), map[string]int{}
	for place, key := range slices.Backward(keys) {
		all[place] = dated{key, place}
		dir := path.Dir(key.Path)
		if later, ok := next[dir]; key.Kind == item.KindStat && ok {
			all[place].due = min(place, later-spacing)
			next[dir] = all[place].due
		} else if key.Kind == item.KindStat && takesTurns(dir) {
			next[dir] = place
		}
	}
	// What would be due before the start can go no faster for that, and must not take every place meanwhile.
	earliest := map[string]int{}
	for place, key := range keys {
		if dir := path.Dir(key.Path); all[place].due < place {
			all[place].due = min(max(all[place].due, earliest[dir]), place)
			earliest[dir] += spacing
		}
	}
	slices.SortStableFunc(all, func(a, b dated) int { return cmp.Compare(a.due, b.due) })
	for i := range all {
		keys[i] = all[i].Key
	}
	return keys
}
