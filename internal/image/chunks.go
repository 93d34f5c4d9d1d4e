package image

import (
	"context"
	"fmt"
	"slices"

	"kestrel.example/treecache/internal/image/format"
)

// Chunks reads the table of the stream's chunks.
func (s *Snapshot) Chunks(ctx context.Context) ([]format.Chunk, error) {
	raw, err := s.table(ctx, s.header.Chunks, s.header.ChunksOffset())
	if err != nil {
		return nil, named(s.file, fmt.Errorf("its chunk table: %w", err))
	}
	chunks, err := format.ParseChunks(raw, s.manifest.StreamLength())
	if err != nil {
		return nil, named(s.file, err)
	}
	return chunks, nil
}

// A ChunkIndex finds a snapshot's chunks by their offsets in the stream.
type ChunkIndex struct {
	chunks []format.Chunk
	starts []int64
}

// At returns the chunk that begins at start, or one of no length.
func (x *ChunkIndex) At(start int64) format.Chunk {
	if i, found := slices.BinarySearch(x.starts, start); found {
		return x.chunks[i]
	}
	return format.Chunk{}
}

// ChunkIndex reads the chunk table, and keeps it for later calls.
func (s *Snapshot) ChunkIndex(ctx context.Context) (*ChunkIndex, error) {
	if known := s.chunks.Load(); known != nil {
		return known, nil
	}
	chunks, err := s.Chunks(ctx)
	if err != nil {
		return nil, err
	}
	x := &ChunkIndex{chunks, make([]int64, len(chunks))}
	for i := 1; i < len(chunks); i++ {
		x.starts[i] = x.starts[i-1] + int64(chunks[i-1].Length)
	}
	s.chunks.Store(x)
	return x, nil
}
