package snapshot

import (
	"context"
	"sync/atomic"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/snapshot/format"
)

// reach is how many ranges to each side count as near.
const reach = 4

// What has happened to a range.
const (
	untouched = iota
	prefetched
	read
)

// A nearby source fetches around any two ranges that are read near each other. A
// snapshot keeps each package together, and a launch that uses two parts of one mostly
// uses more. It finds them one by one, and each would cost a trip through the trees.
type nearby struct {
	Source
	ranges []atomic.Int32
}

// FetchNearby has s trade bytes for trips. It must come before any read of its tree.
func (s *Snapshot) FetchNearby() {
	s.forRanks = &nearby{s.source, make([]atomic.Int32, s.header.ManifestOffset()/item.ChunkSize+1)}
}

func (n *nearby) ReadAt(ctx context.Context, p []byte, off int64) error {
	if at := int(off / item.ChunkSize); n.ranges[at].Swap(read) != read {
		first, end := max(at-reach, format.FramesOffset/item.ChunkSize), min(at+reach+1, len(n.ranges))
		reads := 0
		for i := first; i < end; i++ {
			if n.ranges[i].Load() == read {
				reads++
			}
		}
		if reads > 1 {
			n.Prefetch(off, int64(len(p))) // first in line
			for i := first; i < end; i++ {
				if n.ranges[i].CompareAndSwap(untouched, prefetched) {
					n.Prefetch(int64(i)*item.ChunkSize, item.ChunkSize)
				}
			}
		}
	}
	return n.Source.ReadAt(ctx, p, off)
}
