package save

import (
	"context"
	"errors"
	"fmt"
	"os"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
)

// A previous is the snapshot that a save replaces. A nil one has nothing.
type previous struct {
	*image.Snapshot
	chunks *image.ChunkIndex
}

// openPrevious returns nil unless file, which may be nil, is a snapshot that can be read.
func openPrevious(ctx context.Context, file *os.File) *previous {
	if file == nil {
		return nil
	}
	f, err := image.Read(file)
	if err != nil {
		return nil
	}
	chunks, err := f.ChunkIndex(ctx)
	if err != nil {
		return nil
	}
	return &previous{f, chunks}
}

func (old *previous) order() []item.Key {
	if old == nil {
		return nil
	}
	return old.Order()
}

// match finds the previous records of the nodes below dir.
func (old *previous) match(dir *node) {
	if old == nil {
		return
	}
	for _, n := range dir.children {
		if number, ok := old.Manifest().Child(dir.previous, n.Name); ok {
			n.previous = number
			old.match(n)
		}
	}
}

// checkPurged returns an error if dir, whose nodes are given, looks like what a purge of scratch storage has left of the
// version that is to be replaced, which may then be the only copy. Replaced may be nil, and old is nil too if it is damaged.
func checkPurged(dir string, nodes []*node, replaced *os.File, old *previous) error {
	const remedy = "if they were purged, keep using that; otherwise save with --shrink"
	files := countFiles(nodes)
	switch {
	case replaced == nil:
	case files == 0 && (old == nil || old.Manifest().Files > 0):
		return fmt.Errorf("%q has no files, unlike the snapshot that it would replace: %s", dir, remedy)
	case old != nil && old.looksPurged(nodes, files):
		return fmt.Errorf("%q has lost most of the %d files in the snapshot that it would replace: %s", dir, old.Manifest().Files, remedy)
	}
	return nil
}

// looksPurged reports whether a tree with so many files has lost nine in ten, or has lost over half and kept their
// directories. A purge leaves directories, which removing a package does not.
func (old *previous) looksPurged(nodes []*node, files int64) bool {
	const few = 8 // as are removed by hand
	m := old.Manifest()
	var lost int64
	for _, n := range nodes {
		if n.Entry.IsDir() && (n.parent == nil || n.previous != 0) {
			var had int64
			for child, end := m.Children(n.previous); child < end; child++ {
				if m.Record(child).Entry.IsFile() {
					had++
				}
			}
			lost += max(0, had-countFiles(n.children))
		}
	}
	return m.Files >= 10*max(files, 1) || lost > max(m.Files/2, few)
}

func countFiles(nodes []*node) (files int64) {
	for _, n := range nodes {
		if n.Entry.IsFile() {
			files++
		}
	}
	return files
}

// checkDenials returns an error if any of nodes is denied, though the previous snapshot holds it
// and its permissions are the same. It is then the user who has lost a right, as when a login
// is not given all of their groups, and the new snapshot would be the worse one.
func (old *previous) checkDenials(nodes []*node) error {
	for _, n := range nodes {
		if n.Denied == 0 || n.previous == 0 || old.Manifest().Record(n.previous).Denied != 0 {
			continue
		}
		decides := n
		if n.Denied&format.DenyStat != 0 {
			decides = n.parent
		}
		if was := old.Manifest().Record(decides.previous).Entry; storage.Same(was, decides.Entry) && was.Mode == decides.Entry.Mode {
			return fmt.Errorf("you may not read %q, though the last save could and it has not changed: "+
				"check your groups with id, or save under another name to leave it out", n.path())
		}
	}
	return nil
}

// extents returns where the previous snapshot holds n, if n has not changed since.
func (old *previous) extents(n *node) ([]format.Extent, bool) {
	if n.previous == 0 {
		return nil, false
	}
	rec := old.Manifest().Record(n.previous)
	if rec.Denied != 0 || !old.Holds(rec, n.Entry) {
		return nil, false
	}
	for _, x := range rec.Extents {
		if x.End%item.ChunkSize != 0 && x.End != rec.Entry.Size {
			return nil, false
		}
	}
	return rec.Extents, true
}

// chunk returns the chunk at an offset of the stream. One that has its own
// frames is not decoded, and so need not be compressed again.
func (old *previous) chunk(ctx context.Context, start int64, length int) (pack.Chunk, error) {
	c, m := pack.Chunk{Chunk: old.chunks.At(start)}, old.Manifest()
	if c.Length != length {
		return c, errors.New("no chunk is there")
	}
	end := start + int64(length)
	first, last := m.FrameAt(start), m.FrameAt(end-1)
	if f := m.Frame(last); length <= pack.Shared || m.Frame(first).Start != start || f.Start+int64(f.Raw) != end {
		c.Data = make([]byte, length)
		return c, old.ReadStream(ctx, c.Data, start)
	}
	for i := first; i <= last; i++ {
		stored, err := old.Stored(ctx, i)
		if err != nil {
			return c, err
		}
		c.Frames = append(c.Frames, pack.Frame{Block: m.Frame(i).Block, Bytes: stored})
	}
	return c, nil
}
