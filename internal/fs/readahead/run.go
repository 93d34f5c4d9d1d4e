package readahead

import (
	"hash/maphash"
	"math"
	"path"
	"strings"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

const (
	// minRun is the least that tells a stream from a look at a file's header.
	minRun = 64 << 10
	// slack is how far out of order the kernel's own reads ahead may come.
	slack = 4 * view.KernelRead
	// reach is how far out of order a program's may: memcpy touches the end of a block before the rest.
	reach = item.ChunkSize + slack
	// gapWeight is how much a skipped byte counts against a stream. Shuffled reads that fall together skip many.
	gapWeight = 4
	// minRepeats is how often a step must come again to be no accident.
	minRepeats = 2
	maxRuns    = 256
)

// A fileID stands for a file, in less room.
type fileID uint64

var fileSeed = maphash.MakeSeed()

type fileChunk struct {
	file  fileID
	index uint32
}

// A run is a series of reads in one file, each near the last or a known step after it.
type run struct {
	file    view.LargeFile
	id      fileID
	library bool
	// thread made the latest read.
	thread uint32
	// The reads go from start to end, and are evidence from proof on. The latest was at last.
	start, proof, end, last int64
	// They have skipped gaps bytes, and then another pending, which they may yet come back for.
	gaps, pending int64
	// The latest skip led to block. The block before was length long and began a step earlier, as repeats more had.
	block, step, length, repeats int64
	// fetched is the end of what was fetched ahead, paged of what was put in the page
	// cache, and passed of what has joined the trail.
	fetched, paged, passed int64
	// began and latest are the clock at its first read and its last.
	began, latest int64
	// sought says that its start counts as a seek.
	sought bool
}

// sparse reports whether r's reader skips about even when it goes in order.
func (r *run) sparse() bool { return r.library || r.file.Streamed }

// evidence returns how many bytes speak for more reads in order.
func (r *run) evidence() int64 {
	weight := int64(gapWeight)
	if r.sparse() {
		weight = 1
	}
	return max(r.end-r.proof-r.pending-weight*r.gaps, 0)
}

func (r *run) streams() bool { return r.evidence() >= minRun }
func (r *run) strides() bool { return r.repeats >= minRepeats }

// reached returns the end of what r's reader can have without a request.
func (r *run) reached() int64 { return max(r.end, r.paged) }

func (r *run) forecast() forecast {
	if r.strides() {
		return forecast{r.block + r.step, r.step, r.length, &r.fetched}
	}
	return forecast{chunkEnd(r.end), item.ChunkSize, item.ChunkSize, &r.fetched}
}

// used returns the cost of the reads that bear r's forecast out.
func (r *run) used() int64 {
	if r.strides() {
		return r.repeats * r.forecast().cost()
	}
	return r.evidence()
}

// unread returns the cost of what was fetched ahead that r's reader may never come to.
func (r *run) unread() int64 {
	ahead := max(r.fetched-r.reached(), 0)
	if r.strides() {
		return ahead / r.step * r.forecast().cost()
	}
	return ahead
}

// isNear reports whether a read at off goes on from the last ones, give or take their disorder.
func (r *run) isNear(off, length int64) bool {
	near := int64(reach)
	if r.sparse() {
		near = slack
	} else if off+length == r.last {
		return true
	}
	near = min(max(near, r.evidence()/2), maxLead)
	return max(r.start, r.end-near) <= off && off <= max(r.end+near, r.paged+slack)
}

// isStep reports whether a read at off repeats r's last skip. The kernel rounds reads to pages. Ranks
// that begin equal shards are no stride, and a block that is long enough to be paged is a stream of its own.
func (r *run) isStep(read view.Read) bool {
	off := read.Off
	return r.step > 0 && r.thread == read.Thread && off > r.reached() && distance(off, r.block+r.step) <= item.MinPiece && r.end-r.block < minPaged && !r.sparse()
}

// add takes a read, and reports whether it was a seek.
func (r *run) add(read view.Read) (sought bool) {
	off, length := read.Off, read.Length
	skipped := off - r.reached()
	switch {
	case r.isStep(read):
		r.step, r.length, r.repeats = off-r.block, r.end-r.block, r.repeats+1
		r.start, r.block, r.proof, r.gaps, r.pending = off, off, off+length, 0, 0
	case skipped > 0:
		r.endStride()
		r.step, r.block = off-r.block, off
		if r.gaps, r.pending = r.gaps+r.pending, 0; r.evidence() >= slack {
			r.pending = skipped
		} else {
			r.gaps += skipped
		}
	case off < r.start:
		r.endStride()
		r.start, r.proof, r.step = off, off+length, 0
	case off < r.end:
		r.gaps, r.pending = max(r.gaps-max(length-r.pending, 0), 0), max(r.pending-length, 0)
		if off < r.block { // so that was no skip
			r.endStride()
			r.step = 0
		}
	case off > r.block+r.length+slack:
		r.endStride()
	}
	sought = skipped > 0 || skipped < 0 && distance(off, r.last) > view.KernelRead
	r.end, r.last, r.thread = max(r.end, off+length), off, read.Thread
	return sought
}

func (r *run) endStride() {
	if r.strides() {
		r.fetched = 0
	}
	r.repeats = 0
}

// runs holds a node's latest. Reads carry no file handle, so a run is known by where it left off.
type runs struct {
	all []run
	// clock counts the bytes that all have read, and wasted what forgotten ones left unread.
	clock, wasted int64
}

// add gives a read to the run that it continues, or else to a new one, and reports whether it was a seek.
func (rs *runs) add(file view.LargeFile, read view.Read) (r *run, sought bool) {
	id, advance := fileID(maphash.Comparable(fileSeed, file)), read.Length
	if r = rs.find(id, read); r == nil {
		r, sought = rs.begin(file, id, read), read.Off > 0
	} else {
		if !r.isStep(read) {
			advance = read.Length + max(read.Off-r.end, 0)
		}
		sought = r.add(read)
		rs.join(r)
	}
	rs.clock += advance
	r.latest = rs.clock
	return r, sought
}

// find returns the run that a read at off fits best, if any: a stream, or else a stride, or else the nearest.
func (rs *runs) find(id fileID, read view.Read) (best *run) {
	least := int64(math.MaxInt64)
	for i := range rs.all {
		r := &rs.all[i]
		if r.id != id {
			continue
		}
		misfit := distance(read.Off, r.reached())
		switch near := r.isNear(read.Off, read.Length); {
		case near && r.streams():
		case r.isStep(read):
			misfit = item.MaxOffset - r.repeats
		case near:
			misfit += item.MaxOffset
		default:
			continue
		}
		if misfit < least {
			best, least = r, misfit
		}
	}
	return best
}

// join adds to r a run that has come down to its end. memcpy may go through each block backwards.
func (rs *runs) join(r *run) {
	for i := range rs.all {
		if above := &rs.all[i]; above.start == r.end && above.id == r.id && above.last == above.start && above.streams() {
			r.end, r.fetched, r.paged = above.end, max(r.fetched, above.fetched), max(r.paged, above.paged)
			*above = run{}
		}
	}
}

// begin starts a run, in the place of the oldest if need be. Its step is from its thread's nearest one before it.
func (rs *runs) begin(file view.LargeFile, id fileID, read view.Read) *run {
	name, off := path.Base(file.Path), read.Off
	r := run{
		file: file, id: id, library: strings.HasSuffix(name, ".so") || strings.Contains(name, ".so."),
		start: off, block: off, last: off, end: off + read.Length, thread: read.Thread, began: rs.clock,
	}
	if off > 0 { // one read in the middle of a file is no stream: a page fault looks the same
		r.proof = r.end
	}
	oldest := 0
	for i := range rs.all {
		other := &rs.all[i]
		if step := off - other.block; other.id == id && other.thread == r.thread && step > 0 && (r.step == 0 || step < r.step) {
			r.step = step
		}
		if other.latest < rs.all[oldest].latest {
			oldest = i
		}
	}
	if len(rs.all) < maxRuns {
		oldest, rs.all = len(rs.all), append(rs.all, run{})
	}
	rs.wasted += rs.all[oldest].unread()
	rs.all[oldest] = r
	return &rs.all[oldest]
}

func distance(a, b int64) int64 { return max(a-b, b-a) }
