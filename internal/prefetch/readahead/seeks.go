package readahead

import (
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

const (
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
	// count is how many seeks there have been.
	count int64
	// chunks counts those of a round, which lasts until its chunks would fill half of the node's cache.
	chunks map[fileChunk]int
	// spread says that a round has had more than fewChunks.
	spread bool
}

// note counts r's latest read if it was a seek, and takes back one that has led to a stream.
func (s *seeks) note(r *run, off int64, sought bool) {
	if r.credit >= item.ChunkSize {
		if r.sought {
			delete(s.chunks, fileChunk{r.id, chunkAt(r.start)})
			s.spread, r.sought = len(s.chunks) > fewChunks, false
		}
		return
	}
	if !sought {
		return
	}
	if !s.byFile[r.id] {
		s.byFile[r.id], s.files = true, s.files+r.Size
	}
	s.chunks[fileChunk{r.id, chunkAt(off)}]++
	s.count, s.spread, r.sought = s.count+1, s.spread || len(s.chunks) > fewChunks, true
	if int64(len(s.chunks))*item.ChunkSize > s.room.Node/2 {
		clear(s.chunks)
	}
}

// kindFor returns what r's read at off should ask for, if its whole chunk may be fetched.
func (s *seeks) kindFor(r *run, off int64) item.Kind {
	switch {
	case r.isStream() || r.Streamed || r.Size > item.MaxPieced:
		return item.KindChunk
	case r.dense || r.credit >= minRun || r.library || !s.spread || s.chunks[fileChunk{r.id, chunkAt(off)}] > slicesPerChunk:
		return item.KindChunk
	case s.room.Job <= s.room.Node: // no other node could hold the chunk
		return item.KindChunk
	case s.files/item.ChunkSize < s.room.Job/max(s.room.Node, 1): // a few replicas would serve all nodes, which is a tree's job
		return item.KindChunk
	}
	return item.KindSlice
}

// isWide reports whether ranks seek in more than the job could keep for good, should all of that run out of fetches.
func (s *seeks) isWide() bool {
	// The more seeks met a new file, the more files there are yet to meet.
	return float64(s.files)*float64(s.count)/float64(max(s.count-int64(len(s.byFile)), 1)) > float64(s.room.Job/4)
}
