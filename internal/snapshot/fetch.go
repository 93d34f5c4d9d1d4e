package snapshot

import (
	"context"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/snapshot/format"
)

// FetchAll streams the whole of the snapshot's file into the node's cache, behind
// whatever ranks ask for. For ranks that read most of the tree, that is much
// quicker than a trip through the trees for each range in their own order. It
// stops at a failure, which ranks will meet for themselves if it matters.
func (s *Snapshot) FetchAll(ctx context.Context) {
	const window = 48 * item.ChunkSize
	s.source.Prefetch(format.HeaderOffset, window)
	for off := int64(format.HeaderOffset); off < s.header.Size(); off += item.ChunkSize {
		s.source.Prefetch(off+window, item.ChunkSize)
		if s.source.ReadAt(ctx, make([]byte, 1), off) != nil {
			return
		}
	}
}
