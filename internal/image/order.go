package image

import (
	"cmp"
	"path"
	"slices"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
)

// Order returns the chunks that a recorded launch used, as s lays them out.
func (s *Snapshot) Order() []item.Key {
	if s.header.HotBytes == 0 {
		return nil
	}
	type use struct {
		key   item.Key
		start int64
	}
	var uses []use
	m := s.manifest
	var visit func(number int, name string)
	visit = func(number int, parent string) {
		rec := m.Record(number)
		name := path.Join(parent, rec.Name)
		var off int64
		for _, x := range rec.Extents {
			for start := x.Start; start != format.Hole && off < x.End; start, off = start+item.ChunkSize, off+item.ChunkSize {
				if m.Frame(m.FrameAt(start)).Offset >= s.header.HotStart {
					uses = append(uses, use{item.ChunkOf(name, uint32(off/item.ChunkSize)), start})
				}
			}
			off = x.End
		}
		for child, end := m.Children(number); child < end; child++ {
			visit(child, name)
		}
	}
	visit(0, s.Dir())

	slices.SortStableFunc(uses, func(a, b use) int { return cmp.Compare(a.start, b.start) })
	keys := make([]item.Key, len(uses))
	for i, u := range uses {
		keys[i] = u.key
	}
	return keys
}
