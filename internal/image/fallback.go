package image

import (
	"context"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// readLive reads the file itself, if storage still has it as it was saved, and
// reports whether that worked. Files share the snapshot's ranges, so in a job
// with small caches a range can use up its fetches before all of them are read.
func (n *node) readLive(ctx context.Context, p []byte, off int64) bool {
	s, size := n.snapshot, n.record.Entry.Size
	if s.live == nil || ctx.Err() != nil {
		return false
	}
	file, err := view.Resolve(ctx, s.live, n.path())
	if err != nil || !file.Entry().IsFile() || file.Entry().Size != size {
		return false
	}
	if s.Holds(n.record, file.Entry()) {
		return file.ReadAt(ctx, p, off) == nil
	}
	// Stamps cannot say, so each chunk must have the address that it was saved with.
	chunks, err := s.ChunkIndex(ctx)
	if err != nil {
		return false
	}
	for at := off - off%item.ChunkSize; len(p) > 0; at += item.ChunkSize {
		data := make([]byte, min(item.ChunkSize, size-at))
		for r := range format.Runs(n.record.Extents, at, int64(len(data))) {
			if r.Length != int64(len(data)) ||
				r.Start != format.Hole && (file.ReadAt(ctx, data, at) != nil || format.AddressOf(data) != chunks.At(r.Start).Address) {
				return false
			}
		}
		p = p[copy(p, data[max(off-at, 0):]):]
	}
	return true
}
