package view

import (
	"path"
	"time"

	"kestrel.example/treecache/internal/item"
)

// topUpEvery is how often the pipeline is filled up while a read waits.
const topUpEvery = 10 * time.Millisecond

// Streamed returns a live file for a reader that knows which parts of it will be
// needed. Only the next chunks of a run of reads are fetched ahead: never the
// rest of the file, nor its neighbours.
func Streamed(file Node) Node {
	n, live := file.(*liveNode)
	if !live {
		return file
	}
	return &liveNode{tree: n.tree, parent: n.parent, name: n.name, entry: n.entry, streamed: true}
}

// fetchAhead notes a read of a large file, and fetches what is likely to follow.
// It may go on doing so until done is called, when the read is over.
func (n *liveNode) fetchAhead(off, length int64) (done func()) {
	tree, dir := n.tree, n.parent
	var t *tour
	if !n.streamed {
		t = dir.tour.Load()
	}
	if t != nil && off == 0 {
		t.begin(n.name, n.entry.Size)
	}
	next := tree.streams.note(read{file: n, off: off, length: length, credit: t.credit(), thrifty: tree.thrifty(), at: time.Now()})
	n.Prefetch(next.from, next.to-next.from)
	if t == nil {
		if !n.streamed && (next.whole || next.ending && off >= longRun) {
			dir.tour.CompareAndSwap(nil, newTour(tree.streams.budget/2, n.name, off+length))
		}
		return func() {}
	}
	if next.whole {
		t.finish(n.name, n.entry.Size)
	}
	if !next.ending {
		return func() {}
	}
	t.readers.Add(1)
	if t.hasRoom() && t.guessing.TryLock() {
		go dir.guessAfter(n.name, t)
	}
	return func() { t.readers.Add(-1) }
}

// thrifty reports whether the node has fetched as much in vain as it may.
func (t *liveTree) thrifty() bool { return t.pipeline.Unread() > t.streams.budget }

// guessAfter keeps the pipeline full while reads wait, and unlocks t.guessing.
func (n *liveNode) guessAfter(name string, t *tour) {
	defer t.guessing.Unlock()
	for n.topUp(name, t) && t.readers.Load() > 0 {
		time.Sleep(topUpEvery)
	}
}

// topUp fetches the starts of the directory's files that t expects to follow
// name, and reports whether that filled the pipeline. A rank will meet any
// failure for itself.
func (n *liveNode) topUp(name string, t *tour) (full bool) {
	tree := n.tree
	if tree.pipeline.Pending() >= fullPipeline || tree.thrifty() {
		return true
	}
	if n.entry.ByName || n.unlisted.Load() {
		return false
	}
	listing, err := n.List(tree.ctx)
	if err != nil {
		return false
	}
	names := t.after(name, listing)
	for _, name := range names {
		tree.items.Prefetch(item.EntryOf(path.Join(n.path(), name)))
	}
	for _, name := range names {
		file, err := n.Lookup(tree.ctx, name)
		if err != nil || !t.hasRoom() || tree.thrifty() {
			return false
		}
		idle := fullPipeline - tree.pipeline.Pending()
		if idle <= 0 {
			break
		}
		from, to := t.guess(name, file.Entry().Size, int64(idle))
		file.Prefetch(from, to-from)
	}
	return len(names) > 0
}
