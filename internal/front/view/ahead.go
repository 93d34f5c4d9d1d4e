package view

import (
	"strings"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
)

const (
	// quickWindow just fills storage and the trees. Beyond it a window only rides
	// out late chunks, which is worth less, so it grows at half the reader's pace.
	quickWindow, maxWindow = 24 << 20, 96 << 20
	// A stream's window is so many times what it has read, which bounds what is
	// wasted on it. A reader that starts at the start mostly goes on to the end.
	growth, growthFromStart = 2, 8
	// The loader reads the tables at a library's start, and little of the rest.
	libraryGrowth = 1
	// A thrifty stream's window is so small a share of what it has read.
	thrift = 16
	// slack is how far out of order the kernel's own reads ahead may come.
	slack = 512 << 10
	// minRun is the least that tells a stream from a look at a file's header.
	minRun = 64 << 10
	// A file is fetched whole after a seek for every chunksPerSeek of its chunks,
	// and at least minSeeks.
	chunksPerSeek, minSeeks = 8, 8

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

	mu  sync.Mutex // guards all, and each file's seeks
	all []stream
}

// A read is one that a rank has made.
type read struct {
	file        *liveNode
	off, length int64
	// credit is what a stream from the start inherits from the files read before it.
	credit int64
	// thrifty allows only a window that is small beside what the stream itself has read.
	thrifty bool
	at      time.Time
}

// An outlook is what follows from a read.
type outlook struct {
	from, to int64 // the range of the file to fetch, which is mostly empty
	// ending says that the file is being read from its start, and all of the rest
	// has been asked for. With whole, this read was the last.
	ending, whole bool
}

// note records a read.
func (ss *streams) note(r read) (next outlook) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s, size := ss.find(r.file, r.off), r.file.entry.Size
	before := *s
	s.end, s.bytes, s.latest = max(s.end, r.off+r.length), s.bytes+r.length, r.at

	// One read in the middle of a file is no stream: a page fault looks the same.
	evidence, factor := before.bytes, int64(growth)
	if s.start == 0 {
		evidence, factor = s.bytes, growthFromStart
	}
	if before.bytes == 0 && r.off > 0 && !r.thrifty {
		next.from, next.to = ss.afterSeek(r.file)
	}
	if evidence < minRun {
		return next
	}
	if isLibrary(r.file.name) {
		factor = libraryGrowth
	}
	if s.start == 0 {
		evidence += r.credit
	}
	share := max(ss.budget/ss.rivals(s, r.at), item.ChunkSize)
	window := min(evidence*factor, quickWindow+evidence/2, maxWindow, share)
	if r.thrifty {
		window = min(window, s.bytes/thrift/item.ChunkSize*item.ChunkSize)
	}
	from, to := max(s.fetched, chunkEnd(s.end)), min(chunkEnd(s.end+window), size)
	if from < to {
		next.from, next.to, s.fetched = from, to, to
	}
	next.ending = s.start == 0 && to == size
	next.whole = next.ending && before.bytes < size && s.bytes >= size
	return next
}

// afterSeek notes a read that continues no stream, and returns the range to fetch.
// Once a reader has been all over a file that fits the budget, each seek brings in
// more of it, since a chunk costs far less in a pipeline than alone.
func (ss *streams) afterSeek(file *liveNode) (from, to int64) {
	size := file.entry.Size
	if size > ss.budget || file.streamed || isLibrary(file.name) {
		return 0, 0
	}
	const stride = chunksPerSeek * item.ChunkSize
	file.seeks++
	if from = (int64(file.seeks) - max(size/stride, minSeeks) - 1) * stride; from < 0 || from >= size {
		return 0, 0
	}
	return from, min(from+stride, size)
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

func isLibrary(name string) bool {
	return strings.HasSuffix(name, ".so") || strings.Contains(name, ".so.")
}

// chunkEnd rounds off up to a chunk's boundary.
func chunkEnd(off int64) int64 { return (off + item.ChunkSize - 1) / item.ChunkSize * item.ChunkSize }
