package view

import (
	"hash/maphash"

	"kestrel.example/treecache/internal/item"
)

const (
	// A file is fetched whole after a seek for every chunksPerSeek of its chunks, and at least as many.
	chunksPerSeek = 8
	// denseSeeks is how many seeks to a chunk show that it is used up while the node has it.
	denseSeeks = 4
)

// seeks judges a node's scattered reads. If their files are small it fetches those whole.
// If they outgrow the job's caches it has each read fetch only its own pages.
type seeks struct {
	// files is the size of the files that have had any, and filled how much of them was fetched on a guess.
	files, filled int64
	// byFile counts each file's.
	byFile map[fileID]int64
	// A round lasts until its chunks would fill half of the node's cache. It has had count seeks,
	// of which firsts were the first in their file.
	chunks        map[soughtChunk]bool
	count, firsts int64
	// crowded says that, by the last round, scattered reads would evict each other's chunks.
	// Each would then be fetched again for its other parts, until it had no fetch left.
	crowded bool
}

type fileChunk struct {
	file  *liveNode
	index uint32
}

// A fileID stands for a path. A file's node does not: it is made anew once the kernel has forgotten it.
type fileID uint64

var fileSeed = maphash.MakeSeed()

func idOf(file *liveNode) fileID { return fileID(maphash.String(fileSeed, file.path())) }

type soughtChunk struct {
	file  fileID
	index uint32
}

// note counts a seek, and returns a range to fetch. Once a reader has been all over a file that fits
// the budget, each seek brings in more of it, since a chunk costs far less in a pipeline than alone.
func (s *seeks) note(room Room, file *liveNode, off int64) (from, to int64) {
	const stride = chunksPerSeek * item.ChunkSize
	id, size := idOf(file), file.entry.Size
	if s.byFile[id]++; s.byFile[id] == 1 {
		s.files, s.firsts = s.files+size, s.firsts+1
	}
	s.chunks[soughtChunk{id, chunkAt(off)}] = true
	if s.count++; int64(len(s.chunks))*item.ChunkSize > room.Node/2 {
		// The more seeks met a new file, the more files there are yet to meet.
		all := s.files / max(s.count-s.firsts, 1) * s.count
		s.crowded = all > room.Job && s.count < denseSeeks*int64(len(s.chunks))
		s.count, s.firsts = 0, 0
		clear(s.chunks)
	}
	from = (s.byFile[id] - max(size/stride, chunksPerSeek) - 1) * stride
	if from < 0 || from >= size || size > room.Ahead || file.sparse() || s.filled > room.Node/8 {
		return 0, 0
	}
	to = min(from+stride, size)
	s.filled += to - from
	return from, to
}

// forget takes back a seek that has led to a stream.
func (s *seeks) forget(file *liveNode, off int64) {
	delete(s.chunks, soughtChunk{idOf(file), chunkAt(off)})
	s.count = max(s.count-1, s.firsts)
}
