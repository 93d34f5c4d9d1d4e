package readahead

import (
	"cmp"
	"hash/maphash"
	"math"
	"path"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

const (
	// minRun is the least that tells a stream from a look at a file's header.
	minRun = 64 << 10
	// minRepeats is how often a step must come again to be no accident.
	minRepeats = 2
	// Seeks are all over a file once it has had one for every chunksPerSeek of its chunks, and at least as many.
	chunksPerSeek = 8
	// slack is how far out of order the kernel's own reads ahead may come.
	slack = 4 * view.KernelRead
	// disorder is how far a program's may: memcpy touches the end of a block before the rest.
	disorder = item.ChunkSize + slack
	// gapWeight is how much a skipped byte counts against a run. Shuffled reads that fall together skip many.
	gapWeight = 4
	maxRuns   = 512
)

// A fileID stands for a file, in less room.
type fileID uint64

var fileSeed = maphash.MakeSeed()

type fileChunk struct {
	file  fileID
	index uint32
}

type file struct {
	id fileID
	view.LargeFile
	// library says that it is named like a library or a program, of which the loader reads little.
	library bool
}

func fileOf(f view.LargeFile) file {
	dir, name := path.Split(f.Path)
	library := strings.HasSuffix(name, ".so") || strings.Contains(name, ".so.") || strings.HasSuffix(dir, "/bin/")
	return file{fileID(maphash.Comparable(fileSeed, f)), f, library}
}

// sparse reports whether f's reader skips about even when it goes in order.
func (f *file) sparse() bool { return f.library || f.Streamed }

// A run is a guess that blocks of one length will be read at next, a step later, and so on.
type run struct {
	file
	next, step, length int64
	// It foresees a read that begins between from and to.
	from, to int64
	// credit is what those reads have cost storage. Nothing is fetched until that comes to proof.
	credit, proof int64
	// fetched is where the blocks begin that have yet to be asked for.
	fetched int64
	// began and latest are the clock at its first read and its last.
	began, latest int64
	// extent has the latest read.
	*extent
}

// An extent is a range that has been read, in any order, but for some gaps.
type extent struct {
	// onward is the run which says that it will go on growing.
	onward           *run
	start, end, gaps int64
	// thread made the latest read, and left says that it has since sought elsewhere.
	thread uint32
	left   bool
	// inherited is what had been read when another thread last went on from where one had left.
	inherited int64
	// paged is the end of what was put in the page cache, and passed of what has joined the trail.
	paged, passed int64
	bout          bout
	// sought says that its start counts as a seek, and dense that it belongs to a stride which reads much of each chunk.
	sought, dense bool
}

// reached returns the end of what e's reader can have without a request.
func (e *extent) reached() int64 { return max(e.end, e.paged) }

// inOrder reports whether r foresees the growth of one extent, and scattered whether it foresees any read of its file.
func (r *run) inOrder() bool   { return r.onward == r }
func (r *run) scattered() bool { return r.to == math.MaxInt64 }

// cost returns how much the job takes from storage for each block.
func (r *run) cost() int64 { return max(r.length, min(r.step, item.ChunkSize)) }

// shard returns how much of r's credit is its latest reader's. A rank that is behind begins just where its neighbour has ended.
func (r *run) shard() int64 { return max(r.credit-r.inherited, 0) }

// isStream reports whether r has read a chunk's worth, or from the start with nothing skipped and no seek in between.
func (r *run) isStream() bool { return r.credit == r.end || r.credit >= item.ChunkSize }

func (r *run) proved() bool { return r.credit >= r.proof }

// unread returns the cost of what was fetched ahead that r's reader may never come to.
func (r *run) unread() int64 {
	return max(r.fetched-r.reached(), 0) / r.step * r.cost()
}

const unforeseen = math.MaxInt64

// misfit returns how far a read is from where r most expects one.
func (r *run) misfit(read view.Read) int64 {
	own := r.thread == read.Thread // or ranks that begin equal shards would be a stride, and shards that meet one extent
	switch {
	case r.inOrder() && read.Off+read.Length == r.start && (own || r.end-r.start <= disorder):
		return 0
	case read.Off < r.from || read.Off > r.to:
		return unforeseen
	case r.inOrder():
		return max(read.Off-r.reached(), r.end-read.Off, 0)
	case own && r.end-r.start < minPaged: // a longer block is a stream of its own
		return item.MaxOffset - r.credit
	}
	return unforeseen
}

// runs holds a node's latest. Reads carry no file handle, so a run is known only by what it foresees.
type runs struct {
	all []*run
	// anywhere holds, by file, those that foresee any seek which the others do not. They are seldom borne out, and must outlast those.
	anywhere map[fileID]*run
	// clock counts the bytes that all have read, and wasted what forgotten ones left unread.
	clock, wasted int64
}

// add credits a read to the run that foresaw it best, or else to a new one. A read that
// joins no extent is a seek. With mayScatter, that may be the first of many all over its file.
func (rs *runs) add(f file, read view.Read, mayScatter bool) (r *run, sought bool) {
	var foresaw []*run
	for _, r := range rs.all {
		if r.id == f.id && r.misfit(read) != unforeseen {
			foresaw = append(foresaw, r)
		}
	}
	if len(foresaw) > 0 {
		r = slices.MinFunc(foresaw, func(a, b *run) int { return cmp.Compare(a.misfit(read), b.misfit(read)) })
	}
	if sought = r == nil || !r.inOrder(); sought {
		r = rs.seek(r, f, read, mayScatter)
	} else {
		if r.left && r.thread != read.Thread {
			r.inherited = max(r.credit, 0)
		}
		rs.clock, r.left = rs.clock+max(read.Off-r.end, 0), false
		r.grow(read.Off, read.Off+read.Length)
		for _, other := range foresaw {
			if other != r && other.inOrder() && other.start <= r.end && r.start <= other.end {
				r.absorb(other)
				rs.remove(other)
			}
		}
	}
	rs.clock += read.Length
	r.thread, r.latest, r.onward.latest = read.Thread, rs.clock, rs.clock
	return r, sought && read.Off > 0
}

// grow adds a range to the extent of a run that is in order.
func (r *run) grow(off, end int64) {
	added := max(end-r.end, 0) + max(r.start-off, 0)
	gaps := max(r.gaps-max(min(end, r.end)-max(off, r.start), 0), 0) + max(off-r.reached(), 0)
	weight, near := int64(gapWeight), min(2*(r.credit+added), slack)
	if r.sparse() {
		weight, near = 1, slack
	}
	r.credit += added - weight*(gaps-r.gaps)
	r.start, r.end, r.gaps = min(r.start, off), max(r.end, end), gaps
	near = min(max(near, r.credit/2/weight, 0), maxLead) // so no skip takes over half of a long run's credit
	r.next, r.from, r.to = chunkEnd(r.end), max(r.end-max(near, disorder), r.start), max(r.to, r.reached()+near)
}

// absorb joins two runs whose extents have met.
func (r *run) absorb(other *run) {
	credit := r.credit + other.credit
	r.fetched, r.paged, r.passed = max(r.fetched, other.fetched), max(r.paged, other.paged), max(r.passed, other.passed)
	r.grow(other.start, other.end)
	r.credit = min(r.credit, credit)
}

// seek begins an extent, and returns the run that has the credit for it: r, unless that is nil.
func (rs *runs) seek(r *run, f file, read view.Read, mayScatter bool) *run {
	for _, other := range rs.all {
		other.left = other.left || other.thread == read.Thread
	}
	e := &extent{start: read.Off, end: read.Off, thread: read.Thread}
	e.onward = rs.begin(run{file: f, extent: e, step: item.ChunkSize, length: item.ChunkSize, proof: minRun})
	if read.Off > 0 {
		e.onward.credit = -read.Length // one read in the middle of a file is no stream: a page fault looks the same
	}
	e.onward.grow(read.Off, read.Off+read.Length)
	switch {
	case f.sparse() || read.Off == 0:
		return e.onward
	case r != nil:
		rs.remove(r.onward)
		r.length = r.end - r.start
		r.stepOn(e, e.start-r.start)
		if r.credit, r.proof = r.credit+r.cost(), minRepeats*(r.cost()-item.MinPiece); r.proved() {
			e.onward.proof, e.dense = r.length+slack, r.length > view.KernelRead || r.step < view.KernelRead+r.length
		}
		return r
	case rs.anywhere[f.id] == nil && mayScatter:
		if len(rs.anywhere) == maxRuns {
			clear(rs.anywhere)
		}
		doubt := max(f.Size/item.ChunkSize/chunksPerSeek, chunksPerSeek) * item.ChunkSize
		rs.anywhere[f.id] = &run{file: f, step: item.ChunkSize, length: item.MinPiece, to: math.MaxInt64, credit: -doubt, proof: minRun}
	}
	if step := rs.leave(f, read); step > 0 {
		rs.begin(run{file: f, proof: minRun}).stepOn(e, step)
	}
	if r = rs.anywhere[f.id]; r == nil {
		return e.onward
	}
	r.extent, r.credit = e, r.credit+r.cost()
	return r
}

// stepOn has r foresee a read that is a step past e's start. The kernel rounds reads to pages.
func (r *run) stepOn(e *extent, step int64) {
	r.extent, r.step, r.next = e, step, e.start+step
	r.from, r.to = max(r.next-item.MinPiece, e.start+1), r.next+item.MinPiece
}

// leave takes half the credit of the short runs that a seek has belied. It returns the step from the nearest of its thread's extents, or 0.
func (rs *runs) leave(f file, read view.Read) (step int64) {
	for _, r := range rs.all {
		if r.thread != read.Thread || !r.inOrder() || r.sparse() {
			continue
		}
		if 0 < r.credit && r.credit < item.ChunkSize {
			r.credit /= 2
		}
		if r.id == f.id && r.start < read.Off && (step == 0 || read.Off-r.start < step) {
			step = read.Off - r.start
		}
	}
	return step
}

// begin adds a run, in the place of the oldest if need be.
func (rs *runs) begin(r run) *run {
	if len(rs.all) == maxRuns {
		oldest := slices.MinFunc(rs.all, func(a, b *run) int { return cmp.Compare(a.latest, b.latest) })
		rs.remove(oldest)
		rs.wasted += oldest.unread()
	}
	r.began, r.latest, rs.all = rs.clock, rs.clock, append(rs.all, &r)
	return &r
}

func (rs *runs) remove(r *run) {
	if at := slices.Index(rs.all, r); at >= 0 {
		rs.all = slices.Delete(rs.all, at, at+1)
	}
}
