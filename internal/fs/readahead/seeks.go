package readahead

import (
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

const (
	// denseSeeks is how many seeks to a chunk show that it is used up while the node has it.
	denseSeeks = 4
	// fewChunks is how many a node takes whole before it asks for slices. Headers and indexes are the same for all nodes.
	fewChunks = 16
	// slicesPerChunk is how many slices take as much CPU as their whole chunk.
	slicesPerChunk = 32
)

// seeks counts the reads that continue no stream. Those decide how much of a chunk a read should bring.
type seeks struct {
	room view.Room
	// files is the size of the files that have had any.
	files  int64
	byFile map[fileID]bool
	// A round lasts until its chunks would fill half of the node's cache. It has had count seeks,
	// of which firsts were the first in their file.
	chunks        map[fileChunk]int
	count, firsts int64
	// spread says that a round has had more than fewChunks.
	spread bool
	// crowded says that, by the last round, scattered reads would evict each other's chunks.
	// Each would then be fetched again for its other parts, until it had no fetch left.
	crowded bool
}

// note counts r's latest read if it was a seek, and takes back one that has led to a stream.
func (s *seeks) note(r *run, off int64, sought bool) {
	if r.credit >= item.ChunkSize {
		if r.sought {
			delete(s.chunks, fileChunk{r.id, chunkAt(r.start)})
			s.count, s.spread, r.sought = max(s.count-1, s.firsts), len(s.chunks) > fewChunks, false
		}
		return
	}
	if !sought {
		return
	}
	if !s.byFile[r.id] {
		s.byFile[r.id], s.files, s.firsts = true, s.files+r.Size, s.firsts+1
	}
	s.chunks[fileChunk{r.id, chunkAt(off)}]++
	s.count, s.spread, r.sought = s.count+1, s.spread || len(s.chunks) > fewChunks, true
	if int64(len(s.chunks))*item.ChunkSize > s.room.Node/2 {
		// The more seeks met a new file, the more files there are yet to meet.
		all := s.files / max(s.count-s.firsts, 1) * s.count
		s.crowded = all > s.room.Job && s.count < denseSeeks*int64(len(s.chunks))
		s.count, s.firsts = 0, 0
		clear(s.chunks)
	}
}

// kindFor returns what r's read at off should ask for.
func (s *seeks) kindFor(r *run, off int64) item.Kind {
	fromStart := r.credit == r.end // with nothing skipped, and no seek in between
	switch {
	case fromStart || r.credit >= item.ChunkSize || r.Streamed || r.Size > item.MaxPieced:
		return item.KindChunk
	case s.crowded:
		return item.KindPiece
	case r.dense || r.credit >= minRun || r.library || !s.spread || s.chunks[fileChunk{r.id, chunkAt(off)}] > slicesPerChunk:
		return item.KindChunk
	case s.room.Job <= s.room.Node: // no other node could hold the chunk
		return item.KindChunk
	case s.files/item.ChunkSize < s.room.Job/max(s.room.Node, 1): // a few keepers would serve all nodes, which is a tree's job
		return item.KindChunk
	}
	return item.KindSlice
}
