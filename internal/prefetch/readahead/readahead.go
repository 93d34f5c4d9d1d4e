// Package readahead decides what a node fetches for the ranks that read its large files. It has no clock or I/O.
//
// There is one rule. A run is a guess that a row of blocks will be read, at even steps. Each read is
// credited to the run that foresaw it best, which is then fetched as far as a multiple of its credit,
// within a budget that all runs share. So what is wasted is bounded by what is used.
//
// No pattern is detected. A read that was not foreseen just begins three runs, most of which come to nothing:
//
//	the chunks that follow           which a stream or a mapping bears out
//	its thread's last step, again    a stride
//	a page in each chunk of the file  scattered reads
package readahead

import (
	"context"
	"sync"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

const (
	maxWindow = 96 << 20
	// A run's window is so many times what it has read. A reader that starts at
	// the start mostly goes on to the end, but the loader reads little of a library.
	growth, growthFromStart, libraryGrowth = 2, 8, 1
	// A job that keeps this many times a node's cache has enough readers to keep storage busy.
	manyNodes = 4
)

// Items is the part of view.Items that a Rule uses. It never lets a read wait.
type Items interface {
	Prefetch(item.Key)
	ReadAt(ctx context.Context, key item.Key, p []byte, off int) error
}

// A Rule is one node's view.ReadAhead. It is safe for concurrent use.
type Rule struct {
	items Items
	room  view.Room
	// crowded reports whether the job has had to give up items for lack of room.
	crowded func() bool

	mu    sync.Mutex // guards the fields below
	runs  runs
	seeks seeks
	debt  debt
	pager pager
	// filled is the cost of all that was fetched for scattered reads.
	filled int64
}

// New returns a Rule that has seen no read.
func New(items Items, room view.Room, crowded func() bool, paging Paging) *Rule {
	return &Rule{
		items: items, room: room, crowded: crowded, runs: runs{anywhere: map[fileID]*run{}},
		seeks: seeks{room: room, byFile: map[fileID]bool{}, chunks: map[fileChunk]int{}},
		debt:  debt{cache: room.Node, loans: map[fileChunk]*loan{}},
		pager: pager{Paging: paging, items: items, lead: min(room.Ahead/2, maxLead), maxTrail: firstTrail, dropped: map[fileChunk]int{}},
	}
}

// Note fetches ahead of a rank's read, and returns the kind of item that the read itself should ask for.
func (a *Rule) Note(file view.LargeFile, read view.Read) item.Kind {
	a.mu.Lock()
	defer a.mu.Unlock()
	f := fileOf(file)
	// A chunk costs far less in a pipeline than alone, so it pays to fetch all of a small file.
	mayScatter := f.Size <= a.room.Ahead && a.filled <= a.room.Node/8
	r, sought := a.runs.add(f, read, mayScatter)
	a.seeks.note(r.onward, read.Off, sought)
	kind := a.seeks.kindFor(r.onward, read.Off)
	if a.owes(r) {
		a.debt.begin(r, read.Off)
		why := forSeek
		if r.onward.isStream() {
			why = forStream
		}
		if !a.debt.take(r, read.Off, why) || !a.debt.take(r, read.Off+read.Length-1, why) {
			kind = item.KindPiece
		}
		defer a.debt.repay(r, read.Off, read.Off+read.Length)
	}
	if r.proved() && kind != item.KindPiece { // which leaves no room for a guess
		a.fetch(r, kind)
		a.pager.follow(r.onward)
	}
	return kind
}

// owes reports whether the chunks that r takes count as a debt.
func (a *Rule) owes(r *run) bool {
	return !r.sparse() && r.Size <= item.MaxPieced && a.seeks.isWide() && a.crowded()
}

// fetch asks for as many of r's blocks as its window pays for, each only once.
func (a *Rule) fetch(r *run, kind item.Kind) {
	size, window := min(r.Size, item.MaxOffset), a.window(r)
	var last item.Key
	for block := max(r.fetched-r.next+r.step/2, 0) / r.step; block*r.cost() < window && r.next+block*r.step < size; block++ {
		off := r.next + block*r.step
		if a.owes(r) && !a.debt.take(r, off, forWindow) {
			return
		}
		if r.fetched = off + r.step; r.scattered() {
			a.filled += r.cost()
		}
		for key := range item.Cover(kind, r.Path, off, min(off+r.length, size)) {
			if key != last {
				a.items.Prefetch(key)
			}
			last = key
		}
	}
}

// window returns how many bytes to fetch ahead of r.
func (a *Rule) window(r *run) int64 {
	if r.scattered() { // its whole file fits the budget
		return min(r.credit*growthFromStart, r.fetched+a.room.Node/8-a.filled)
	}
	// Nothing tells that a run has ended. It has no share in the budget if it has not
	// read since r began, or while others have read twice the budget.
	rivals, wasted, ended, lengths := int64(1), a.runs.wasted, int64(0), int64(0)
	var last, lastButOne *run // of those that have ended
	for _, other := range a.runs.all {
		switch {
		case other == r || !other.proved():
		case other.latest > max(r.began, a.runs.clock-2*a.room.Ahead):
			rivals += min(other.unread(), 1)
		case other.reached() < other.Size:
			wasted, ended, lengths = wasted+other.unread(), ended+1, lengths+other.shard()
			if last == nil || other.latest > last.latest {
				last, lastButOne = other, last
			} else if lastButOne == nil || other.latest > lastButOne.latest {
				lastButOne = other
			}
		}
	}
	read := r.credit
	window := read * growth
	switch {
	case r.library:
		window = read * libraryGrowth
	case r.start == 0:
		window = read * growthFromStart
	case a.room.Job > manyNodes*a.room.Node:
		window /= rivals // what lies past a shard's end may be another node's, and rivals keep the link busy anyway
	}
	if ended > 1 && r.start > 0 && !r.sparse() && r.inOrder() {
		// Shards are alike, and short ones would end before their windows had grown. See journal/root-bulk-path.md.
		window = max(window, min(last.shard(), lastButOne.shard())-r.shard())
	}
	if wasted > a.room.Ahead && ended > 0 {
		// What nobody reads still takes room on its replicas. So r is taken to
		// end where earlier runs did, until it has gone twice as far.
		usual, read := lengths/ended, r.shard()
		window = min(window, max(usual-read, read/8/item.ChunkSize*item.ChunkSize, read-2*usual))
	}
	window = min(window, maxWindow, max(a.room.Ahead/rivals, item.ChunkSize))
	if r.inOrder() {
		window -= chunkEnd(r.end) - r.end // which comes with the read itself
	}
	return window
}

func chunkAt(off int64) uint32 { return uint32(off / item.ChunkSize) }

// chunkEnd rounds off up to a chunk's boundary.
func chunkEnd(off int64) int64 { return (off + item.ChunkSize - 1) / item.ChunkSize * item.ChunkSize }
