package view

import (
	"strings"
	"sync"

	"kestrel.example/treecache/internal/item"
)

const (
	maxWindow = 96 << 20
	// A stream's window is so many times what it has read, which bounds what is wasted on it.
	// A reader that starts at the start mostly goes on to the end, but the loader reads little of a library.
	growth, growthFromStart, libraryGrowth = 2, 8, 1
	// minRun is the least that tells a stream from a look at a file's header.
	minRun = 64 << 10
	// slack is how far out of order the kernel's own reads ahead may come.
	slack = 4 * KernelRead
	// gapWeight is how much a skipped byte counts against a stream. Shuffled reads that fall together skip many.
	gapWeight = 4
	// A job that keeps this many times a node's cache has enough readers to keep storage busy.
	manyNodes  = 4
	maxStreams = 256
)

// Room is the sizes that bound a node's reading ahead.
type Room struct {
	// Ahead is the most bytes ahead of all the node's readers together.
	Ahead int64
	// Node is the size of its cache, and Job how much the job's caches can keep.
	Node, Job int64
	Paging    Paging
}

// A stream is a run of reads that follow each other in one file. Its window runs from end to fetched.
type stream struct {
	file *liveNode
	// The reads go from start to end, and have skipped gaps bytes. They are evidence from proof on.
	start, proof, end, gaps int64
	// fetched is the end of what was fetched ahead, paged of what was put in the page
	// cache, and passed of what has joined the trail.
	fetched, paged, passed int64
	// began and latest are the clock at its first read and its last.
	began, latest int64
}

// evidence returns how many bytes speak for more reads in order.
func (s *stream) evidence() int64 {
	if s.file.sparse() {
		return max(s.end-s.proof-s.gaps, 0)
	}
	return max(s.end-s.proof-gapWeight*s.gaps, 0)
}

// unread returns how much was fetched ahead that its reader may never come to.
func (s *stream) unread() int64 { return max(s.fetched-max(s.end, s.paged), 0) }

// streams decides what to fetch for a node's readers of large files. It does no I/O.
// Reads carry no file handle, so a stream is known by where it left off.
type streams struct {
	room Room

	mu  sync.Mutex // guards the fields below
	all []stream
	// clock counts the bytes that all have read, and wasted what forgotten ones left unread.
	clock, wasted int64
	seeks         seeks
	pager         pager
}

func newStreams(room Room) *streams {
	return &streams{
		room: room, seeks: seeks{byFile: map[fileID]int64{}, chunks: map[soughtChunk]bool{}},
		pager: pager{Paging: room.Paging, lead: min(room.Ahead/2, maxLead), maxTrail: firstTrail, dropped: map[fileChunk]int{}},
	}
}

// An outlook is what follows from a read.
type outlook struct {
	from, to int64 // the range of the file to fetch ahead, which is mostly empty
	// byPieces says to ask for no more than the read needs.
	byPieces bool
}

// Streamed returns a live file for a reader that knows which parts of it will be
// needed. Only the next chunks of a run of reads are fetched ahead.
func Streamed(file Node) Node {
	n, live := file.(*liveNode)
	if !live {
		return file
	}
	return &liveNode{tree: n.tree, parent: n.parent, name: n.name, entry: n.entry, statOnly: n.statOnly, streamed: true}
}

// sparse reports whether n's reader skips about even when it goes in order.
func (n *liveNode) sparse() bool { return n.streamed || isLibrary(n.name) }

// note records a rank's read.
func (ss *streams) note(file *liveNode, off, length int64) (next outlook) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s, isNew := ss.find(file, off, length)
	before, reached := s.evidence(), max(s.end, s.paged)
	if off < s.end {
		s.gaps = max(s.gaps-length, 0)
	}
	advance := max(off+length-s.end, length)
	s.gaps, s.end = s.gaps+max(off-reached, 0), max(s.end, off+length)
	ss.clock += advance
	s.latest = ss.clock

	switch young := s.evidence() < item.ChunkSize; {
	case s.start == 0 && s.gaps == 0:
	case young:
		if isNew || off != reached {
			next.from, next.to = ss.seeks.note(ss.room, file, off)
		}
		next.byPieces = ss.seeks.crowded && !file.streamed && file.entry.Size <= item.MaxPieced
	case before < item.ChunkSize: // that seek was to the start of a shard
		ss.seeks.forget(file, s.start)
	}
	if next.byPieces || s.evidence() < minRun {
		return next
	}
	if from, to := max(s.fetched, chunkEnd(s.end)), min(chunkEnd(s.end+ss.window(s)), file.entry.Size); from < to {
		next.from, next.to, s.fetched = from, to, to
	}
	ss.pager.follow(s)
	return next
}

// window returns how far to fetch ahead of s.
func (ss *streams) window(s *stream) int64 {
	// Nothing tells that a stream has ended. It has no share in the budget if it has not
	// read since s began, or while others have read twice the budget.
	rivals, wasted, ended, lengths := int64(1), ss.wasted, int64(0), int64(0)
	for i := range ss.all {
		switch other := &ss.all[i]; {
		case other == s:
		case other.latest > max(s.began, ss.clock-2*ss.room.Ahead):
			rivals += min(other.unread(), 1)
		case other.evidence() >= minRun && max(other.end, other.paged) < other.file.entry.Size:
			wasted, ended, lengths = wasted+other.unread(), ended+1, lengths+other.evidence()
		}
	}
	read := s.evidence()
	window := read * growth
	switch {
	case isLibrary(s.file.name):
		window = read * libraryGrowth
	case s.start == 0:
		window = read * growthFromStart
	case ss.room.Job > manyNodes*ss.room.Node:
		window /= rivals // what lies past a shard's end may be another node's, and rivals keep the link busy anyway
	}
	if wasted > ss.room.Ahead && ended > 0 {
		// What nobody reads still takes room on its keepers. So s is taken to
		// end where earlier streams did, until it has gone twice as far.
		usual := lengths / ended
		window = min(window, max(usual-read, read/8/item.ChunkSize*item.ChunkSize, read-2*usual))
	}
	return min(window, maxWindow, max(ss.room.Ahead/rivals, item.ChunkSize))
}

// find returns the stream that a read at off continues, or else a new one.
func (ss *streams) find(file *liveNode, off, length int64) (_ *stream, isNew bool) {
	oldest := 0
	for i := range ss.all {
		s := &ss.all[i]
		if s.file == file {
			if near := min(max(slack, s.evidence()/2), maxLead); max(s.start, s.end-near) <= off && off <= max(s.end+near, s.paged+slack) {
				return s, false
			}
		}
		if s.latest < ss.all[oldest].latest {
			oldest = i
		}
	}
	if len(ss.all) < maxStreams {
		oldest, ss.all = len(ss.all), append(ss.all, stream{})
	}
	s := &ss.all[oldest]
	ss.wasted += s.unread()
	*s = stream{file: file, start: off, end: off, began: ss.clock}
	if off > 0 { // one read in the middle of a file is no stream: a page fault looks the same
		s.proof = off + length
	}
	return s, true
}

func isLibrary(name string) bool {
	return strings.HasSuffix(name, ".so") || strings.Contains(name, ".so.")
}

// chunkEnd rounds off up to a chunk's boundary.
func chunkEnd(off int64) int64 { return (off + item.ChunkSize - 1) / item.ChunkSize * item.ChunkSize }
