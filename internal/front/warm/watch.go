package warm

import (
	"context"
	"path"
	"sync"

	"kestrel.example/treecache/internal/front/view"
	"kestrel.example/treecache/internal/plan/imports"
	"kestrel.example/treecache/internal/plan/loader"
)

// Orders is who does the warming.
type Orders interface {
	// Give does not wait.
	Give(Order)
	// Sweep has a directory warmed after all else, and waits while many others are due.
	Sweep(dir string)
}

// Stakes say what a wrong guess in a tree costs. What the helper reads passes for
// used, so no bound on unused guesses holds it back.
type Stakes int

// The stakes.
const (
	// Dear guesses take room in the job's caches. Of the directories that ranks
	// enter, only the small files are warmed.
	Dear Stakes = iota
	// Cheap guesses are in a tree that fits the node's cache, which is also swept.
	Cheap
)

// onEntry returns the order for a directory that ranks find cold.
func (s Stakes) onEntry() Reason {
	if s == Cheap {
		return Entered
	}
	return Sampled
}

// Watch returns tree, whose path on storage is top, and gives helper orders as
// ranks read it, until ctx ends.
func Watch(ctx context.Context, tree view.Node, top string, stakes Stakes, helper Orders) view.Node {
	w := &watcher{sweep: sweep{
		tree: tree, top: top, helper: helper, cold: make(chan struct{}, 1), done: map[string]bool{},
		habit: &habit{stakes: stakes, visits: map[string]*visit{}},
	}}
	if stakes == Cheap {
		go w.run(ctx)
	}
	return &directory{Node: tree, path: top, watcher: w}
}

// A watcher is what the nodes of one watched tree share.
type watcher struct {
	sweep
	// warmed holds the pieces of large programs and libraries that are being
	// warmed. One that is loaded has its first piece here.
	warmed sync.Map
}

type filePiece struct {
	dir, name string
	number    uint32
}

type directory struct {
	view.Node
	path    string
	watcher *watcher
}

func (d *directory) Lookup(ctx context.Context, name string) (view.Node, error) {
	child, err := d.Node.Lookup(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case child.Entry().IsDir():
		return &directory{Node: child, path: path.Join(d.path, name), watcher: d.watcher}, nil
	case d.Entry().ByName: // too large to list, let alone to warm
		return child, nil
	}
	return file{child, d, name}, nil
}

type file struct {
	view.Node
	dir  *directory
	name string
}

func (f file) path() string { return path.Join(f.dir.path, f.name) }

// ReadAt counts a file as begun at its first byte, which the kernel asks for once.
func (f file) ReadAt(ctx context.Context, p []byte, off int64) error {
	w := f.dir.watcher
	defer w.habit.bytesRead(f.dir.path, len(p))
	if off != 0 {
		f.readWithin(off, len(p))
		return f.Node.ReadAt(ctx, p, off)
	}
	// The listing is at hand since the file's lookup.
	if names, err := f.dir.List(ctx); err == nil && w.habit.fileBegun(f.dir.path, names, f.Entry().Size) {
		w.helper.Give(Order{Why: w.habit.stakes.onEntry(), Path: f.dir.path})
		offer(w.cold, struct{}{})
	}
	err := f.Node.ReadAt(ctx, p, off)
	if err == nil {
		f.began(p)
	}
	return err
}

// began is told the bytes that f starts with.
func (f file) began(start []byte) {
	switch w := f.dir.watcher; {
	case path.Base(f.dir.path) == imports.CacheDir:
		w.helper.Give(Order{Why: Imported, Path: f.path()})
	case loader.Loads(start):
		w.helper.Give(Order{Why: Loaded, Path: f.path()})
		if f.Entry().Size > loader.DenseSegment {
			w.warmed.Store(filePiece{f.dir.path, f.name, 0}, nil)
		}
	}
}

// readWithin warms the piece around a page fault in a large library. Once one of
// its pages is touched, about half of them will be.
func (f file) readWithin(off int64, length int) {
	w, at := f.dir.watcher, filePiece{f.dir.path, f.name, 0}
	if _, loaded := w.warmed.Load(at); !loaded || length > view.KernelRead {
		return
	}
	at.number = uint32((off + int64(length)/2) / piece)
	if _, known := w.warmed.LoadOrStore(at, nil); !known {
		w.helper.Give(Order{Faulted, f.path(), at.number})
	}
}
