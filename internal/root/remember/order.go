package remember

import (
	"path"
	"slices"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/prefetch/trace"
)

// Order returns the order that a centre's snapshots were saved with, which serves until the program has a trace.
func (r *Reader) Order() []item.Key { return r.earlier.Load().SavedOrder(r.spec.Memory.Dirs) }

// Runs returns those that nodes cut the program's trace into, or else the job's order.
func (r *Reader) Runs(order func() []item.Key) memory.Runs {
	e := r.earlier.Load()
	t, _ := e.hints()
	if !r.follows(t) {
		t = trace.OfOrder(order())
	}
	paths := t.Paths()
	r.want(paths)
	return e.Runs(r.spec, paths)
}

// want has listings bring the attributes of paths, where storage can.
func (r *Reader) want(paths []string) {
	wanted := map[string][]string{}
	for _, name := range paths {
		if name != "" {
			wanted[path.Dir(name)] = append(wanted[path.Dir(name)], path.Base(name))
		}
	}
	r.wanted.Store(&wanted)
}

func (r *Reader) follows(t *trace.Trace) bool { return r.spec.Order == "" && len(t.Uses) > 0 }

// Follow is called when ranks may run. It returns the items that nodes will ask for as they follow the
// program's trace, or else the job's order, and then its roster, as far as those fit in room bytes. It also says whether there is a trace.
func (r *Reader) Follow(order []item.Key, room int64) (keys []item.Key, traced bool) {
	r.started.Store(true)
	e := r.earlier.Load()
	t, roster := e.hints()
	if traced = r.follows(t); traced {
		order = e.keysOf(t)
	}
	seen, wanted := map[item.Key]bool{}, []string(nil)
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
				wanted = append(wanted, key.Path)
			}
		}
	}
	r.want(wanted)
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
	remembered := e.Find(name).HasFile()
	if len(u.Read) == 0 && !u.Unsure && remembered {
		return []item.Key{item.StatOf(name)}
	}
	keys := []item.Key{item.EntryOf(name)}
	// A file that was read no further than its first chunk may have that in its entry.
	if last := len(u.Read) - 1; last >= 0 && (remembered || u.Read[last].Offset+u.Read[last].Length > item.ChunkSize) {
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
