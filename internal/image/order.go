package image

import (
	"cmp"
	"path"
	"slices"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
)

// A Part is a chunk that an image stores or, with no Length, a file or link of which it stores none.
type Part struct {
	Key   item.Key
	Entry item.Entry
	format.Run
}

// Parts returns all parts of s, in the order of its stream.
func (s *Snapshot) Parts() (parts []Part) {
	var visit func(number int, parent string)
	visit = func(number int, parent string) {
		rec := s.manifest.Record(number)
		name, before := path.Join(parent, rec.Name), len(parts)
		var off int64
		for _, x := range rec.Extents {
			for start := x.Start; start != format.Hole && off < x.End; start, off = start+item.ChunkSize, off+item.ChunkSize {
				stored := format.Run{Start: start, Length: min(item.ChunkSize, x.End-off)}
				parts = append(parts, Part{item.ChunkOf(name, uint32(off/item.ChunkSize)), rec.Entry, stored})
			}
			off = x.End
		}
		if len(parts) == before && !rec.Entry.IsDir() {
			parts = append(parts, Part{Key: item.EntryOf(name), Entry: rec.Entry})
		}
		for child, end := s.manifest.Children(number); child < end; child++ {
			visit(child, name)
		}
	}
	visit(0, s.Dir())
	slices.SortStableFunc(parts, func(a, b Part) int { return cmp.Compare(a.Start, b.Start) })
	return parts
}

// Order returns the chunks that a recorded launch used, as s lays them out.
func (s *Snapshot) Order() (keys []item.Key) {
	if s.header.HotBytes == 0 {
		return nil
	}
	for _, part := range s.Parts() {
		if part.Length > 0 && s.manifest.Frame(s.manifest.FrameAt(part.Start)).Offset >= s.header.HotStart {
			keys = append(keys, part.Key)
		}
	}
	return keys
}
