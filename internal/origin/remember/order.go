package remember

import (
	"path"
	"slices"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/plan/trace"
)

// Order returns the order that a centre's snapshots were saved with, which serves until the program has a trace.
func (r *Reader) Order() []item.Key { return r.earlier.Load().SavedOrder(r.spec.Memory.Dirs) }

// Run returns one of the runs that nodes cut the program's trace into, or else the job's order.
func (r *Reader) Run(number int, order func() []item.Key) memory.Run {
	return r.cut(order).Run(number)
}

// ProofOf returns the proof that stands for a stat, if there is one.
func (r *Reader) ProofOf(stat item.Key) (_ item.Key, ok bool) {
	if proof := (*r.proofs.Load())[stat.Path]; proof != nil && stat.Kind == item.KindStat {
		return *proof, true
	}
	return item.Key{}, false
}

func (r *Reader) cut(order func() []item.Key) memory.Runs {
	r.cutting.Do(func() {
		e := r.earlier.Load()
		t, _ := e.hints()
		if !r.follows(t) {
			t = trace.OfOrder(order())
		}
		r.runs = e.Runs(r.spec, t.Paths())
		proofs := map[string]*item.Key{}
		for number := range r.runs.Len() {
			run := r.runs.Run(number)
			key := run.Key
			for _, question := range run.Questions {
				proofs[question.Path] = &key
			}
		}
		r.proofs.Store(&proofs)
	})
	return r.runs
}

func (r *Reader) follows(t *trace.Trace) bool { return r.spec.Order == "" && len(t.Uses) > 0 }

// Follow is called when ranks may run. It returns the items that nodes will ask for as they follow the
// program's trace, or else the job's order, and then its roster, as far as those fit in room bytes. It also says whether there is a trace.
func (r *Reader) Follow(order []item.Key, room int64) (keys []item.Key, traced bool) {
	r.started.Store(true)
	e := r.earlier.Load()
	t, roster := e.hints()
	r.cut(func() []item.Key { return order })
	if traced = r.follows(t); traced {
		order = e.keysOf(t)
	}
	seen, wanted := map[item.Key]bool{}, map[string][]string{}
	for _, use := range slices.Concat(order, roster) {
		if r.spec.Saved(use.Path) {
			continue
		}
		for _, key := range e.Sources(use) {
			if seen[key] || room < 0 {
				continue
			}
			_, length := key.Range()
			seen[key], keys, room = true, append(keys, key), room-length
			if key.Kind == item.KindEntry || key.Kind == item.KindStat {
				wanted[path.Dir(key.Path)] = append(wanted[path.Dir(key.Path)], path.Base(key.Path))
			}
		}
	}
	r.wanted.Store(&wanted)
	return keys, traced
}

// keysOf returns the items that answer t's uses and misses.
func (e *earlier) keysOf(t *trace.Trace) (keys []item.Key) {
	searched := make([]bool, len(t.Dirs))
	for _, u := range t.Uses {
		if u.Base != "" {
			keys = append(keys, e.keysOfUse(t.Path(u.Name), u)...)
		}
		for dir := range t.Misses(u) {
			if !searched[dir] {
				searched[dir], keys = true, append(keys, item.ListingOf(t.Dirs[dir], 0))
			}
		}
	}
	return keys
}

func (e *earlier) keysOfUse(name string, u trace.Use) []item.Key {
	if len(u.Read) == 0 && !u.Unsure && e.HasFile(name) {
		return []item.Key{item.StatOf(name)}
	}
	keys := []item.Key{item.EntryOf(name)}
	// A file that was read no further than its first chunk may have that in its entry.
	if last := len(u.Read) - 1; last >= 0 && (e.HasFile(name) || u.Read[last].Offset+u.Read[last].Length > item.ChunkSize) {
		for _, read := range u.Read {
			for index := read.Offset / item.ChunkSize; index*item.ChunkSize < read.Offset+min(read.Length, longestRead); index++ {
				keys = append(keys, item.ChunkOf(name, uint32(index)))
			}
		}
	}
	return keys
}

// longestRead bounds the work that a damaged trace can make.
const longestRead = 8 << 30
