package view

import (
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
)

const (
	// maxWindow fills a 2 GB/s path whose round trip, through storage and the
	// trees, takes 25 ms.
	maxWindow = 48 << 20
	// A stream's window is so many times what it has read, which bounds what is
	// wasted on it. A reader that starts at the start mostly goes on to the end.
	growth, growthFromStart = 2, 8
	// slack is how far out of order the kernel's own reads ahead may come.
	slack = 512 << 10
	// minRun is the least that tells a stream from a look at a file's header.
	minRun = 64 << 10

	maxStreams = 256
	// A stream that has not read for this long has no share in the budget.
	streamIdle = 2 * time.Second
)

// A stream is a run of reads that follow each other in one file.
type stream struct {
	file       *liveNode
	start, end int64 // of what was read
	bytes      int64 // read between them
	fetched    int64 // the end of what was fetched ahead
	latest     time.Time
}

// streams decides what to fetch ahead of a node's readers. It does no I/O. Reads
// carry no file handle, so a stream is known by where it left off.
type streams struct {
	// budget is the most bytes ahead of all streams together.
	budget int64

	mu  sync.Mutex // guards all
	all []stream
}

// note records a read, and returns a range of the file to fetch, which is mostly empty.
func (ss *streams) note(file *liveNode, off, length int64, now time.Time) (from, to int64) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.find(file, off)
	before := s.bytes
	s.end, s.bytes, s.latest = max(s.end, off+length), s.bytes+length, now

	// One read in the middle of a file is no stream: a page fault looks the same.
	evidence, factor := before, int64(growth)
	if s.start == 0 {
		evidence, factor = s.bytes, growthFromStart
	}
	if evidence < minRun {
		return 0, 0
	}
	share := max(ss.budget/ss.rivals(s, now), item.ChunkSize)
	from = max(s.fetched, chunkEnd(s.end))
	to = min(chunkEnd(s.end+min(evidence*factor, maxWindow, share)), file.entry.Size)
	if from >= to {
		return 0, 0
	}
	s.fetched = to
	return from, to
}

// find returns the stream that a read at off continues, or else a new one.
func (ss *streams) find(file *liveNode, off int64) *stream {
	oldest := 0
	for i := range ss.all {
		s := &ss.all[i]
		if s.file == file && s.end-slack <= off && off <= s.end+slack {
			return s
		}
		if s.latest.Before(ss.all[oldest].latest) {
			oldest = i
		}
	}
	if len(ss.all) < maxStreams {
		oldest, ss.all = len(ss.all), append(ss.all, stream{})
	}
	ss.all[oldest] = stream{file: file, start: off, end: off}
	return &ss.all[oldest]
}

// rivals counts s and the other streams that are using the budget.
func (ss *streams) rivals(s *stream, now time.Time) int64 {
	n := int64(1)
	for i := range ss.all {
		if other := &ss.all[i]; other != s && other.fetched > other.end && now.Sub(other.latest) < streamIdle {
			n++
		}
	}
	return n
}

// chunkEnd rounds off up to a chunk's boundary.
func chunkEnd(off int64) int64 { return (off + item.ChunkSize - 1) / item.ChunkSize * item.ChunkSize }
