// Package readahead decides what a node fetches for the ranks that read its large files. It has no clock or I/O.
//
// Every read joins a run, and every run forecasts a row of blocks at even steps:
//
//	a stream or a mapping   the chunks that follow
//	a stride                blocks like the last, as far apart as the last two
//	scattered reads         one page in each chunk of the file
//
// One rule, [Rule.fetch], serves them all: it fetches the forecast as far as a multiple of what the run
// has read, within a budget that all runs share. So what is wasted is bounded by what is used.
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

	mu    sync.Mutex // guards the fields below
	runs  runs
	seeks seeks
	pager pager
}

// New returns a Rule that has seen no read.
func New(items Items, room view.Room, paging Paging) *Rule {
	return &Rule{
		items: items, room: room,
		seeks: seeks{room: room, byFile: map[fileID]*scatter{}, chunks: map[fileChunk]int{}},
		pager: pager{Paging: paging, items: items, lead: min(room.Ahead/2, maxLead), maxTrail: firstTrail, dropped: map[fileChunk]int{}},
	}
}

// Note fetches ahead of a rank's read, and returns the kind of item that the read itself should ask for.
func (a *Rule) Note(file view.LargeFile, read view.Read) item.Kind {
	a.mu.Lock()
	defer a.mu.Unlock()
	r, sought := a.runs.add(file, read)
	a.seeks.note(r, read.Off, sought)
	kind := a.seeks.kindFor(r, read.Off)
	switch {
	case kind == item.KindPiece: // there is no room for a guess
	case r.strides() || r.streams():
		a.fetch(file, kind, r.forecast(), a.window(r))
		a.pager.follow(r)
	case sought:
		all, window := a.seeks.forecast(r)
		a.seeks.filled += a.fetch(file, kind, all, window)
	}
	return kind
}

// A forecast says that blocks of one length will be read at next, a step later, and so on.
type forecast struct {
	next, step, length int64
	// fetched is where those blocks begin that have yet to be asked for.
	fetched *int64
}

// cost returns how much the job takes from storage for each block.
func (f forecast) cost() int64 { return max(f.length, min(f.step, item.ChunkSize)) }

// fetch asks for as many blocks as cost window bytes, each only once. It returns the cost of the new ones.
func (a *Rule) fetch(file view.LargeFile, kind item.Kind, f forecast, window int64) (cost int64) {
	size := min(file.Size, item.MaxOffset)
	var last item.Key
	for block := max(*f.fetched-f.next+f.step/2, 0) / f.step; block*f.cost() < window && f.next+block*f.step < size; block++ {
		off := f.next + block*f.step
		*f.fetched, cost = off+f.step, cost+f.cost()
		for key := range item.Cover(kind, file.Path, off, min(off+f.length, size)) {
			if key != last {
				a.items.Prefetch(key)
			}
			last = key
		}
	}
	return cost
}

// window returns how many bytes to fetch ahead of r.
func (a *Rule) window(r *run) int64 {
	// Nothing tells that a run has ended. It has no share in the budget if it has not
	// read since r began, or while others have read twice the budget.
	rivals, wasted, ended, lengths := int64(1), a.runs.wasted, int64(0), int64(0)
	var last, lastButOne *run // of those that have ended
	for i := range a.runs.all {
		switch other := &a.runs.all[i]; {
		case other == r:
		case other.latest > max(r.began, a.runs.clock-2*a.room.Ahead):
			rivals += min(other.unread(), 1)
		case other.used() >= minRun && other.reached() < other.file.Size:
			wasted, ended, lengths = wasted+other.unread(), ended+1, lengths+other.used()
			if last == nil || other.latest > last.latest {
				last, lastButOne = other, last
			} else if lastButOne == nil || other.latest > lastButOne.latest {
				lastButOne = other
			}
		}
	}
	read := r.used()
	window := read * growth
	switch {
	case r.library:
		window = read * libraryGrowth
	case r.start == 0:
		window = read * growthFromStart
	case a.room.Job > manyNodes*a.room.Node:
		window /= rivals // what lies past a shard's end may be another node's, and rivals keep the link busy anyway
	}
	if ended > 1 && r.start > 0 && !r.sparse() && !r.strides() {
		// Shards are alike, and short ones would end before their windows had grown. See journal/root-bulk-path.md.
		window = max(window, min(last.used(), lastButOne.used())-read)
	}
	if wasted > a.room.Ahead && ended > 0 {
		// What nobody reads still takes room on its keepers. So r is taken to
		// end where earlier runs did, until it has gone twice as far.
		usual := lengths / ended
		window = min(window, max(usual-read, read/8/item.ChunkSize*item.ChunkSize, read-2*usual))
	}
	window = min(window, maxWindow, max(a.room.Ahead/rivals, item.ChunkSize))
	if !r.strides() {
		window -= chunkEnd(r.end) - r.end // which comes with the read itself
	}
	return window
}

func chunkAt(off int64) uint32 { return uint32(off / item.ChunkSize) }

// chunkEnd rounds off up to a chunk's boundary.
func chunkEnd(off int64) int64 { return (off + item.ChunkSize - 1) / item.ChunkSize * item.ChunkSize }
