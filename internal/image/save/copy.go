package save

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"syscall"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
)

// A copier moves files' content into a snapshot.
type copier struct {
	*source
	old    *previous
	writer *pack.Writer
	// links maps each hard link that was not read to the name that was.
	links map[*node]*node
}

// A part is what comes next in a file: a chunk, a hole, or a denial.
type part struct {
	file   *node
	index  uint32
	chunk  pack.Chunk
	hole   int64
	denial error
}

var zeros [item.ChunkSize]byte

func partOf(n *node, index uint32, data []byte) part {
	if bytes.Equal(data, zeros[:len(data)]) {
		return part{file: n, hole: int64(len(data))}
	}
	return part{file: n, index: index, chunk: pack.NewChunk(data)}
}

// copy stores the leaves, which are all nodes but directories, and fills in their records. It is a
// pipeline of stats, reads and packing. The first two run many at once, but deliver in order.
func (c *copier) copy(ctx context.Context, leaves []*node) error {
	c.links = map[*node]*node{}
	for p, err := range inOrder(ctx, c.reads(ctx, leaves)) {
		switch n := p.file; {
		case err != nil:
		case p.denial != nil || n.Denied != 0:
			n.Extents, err = nil, n.deny(format.DenyRead, p.denial)
		case p.hole > 0:
			n.Extents = pack.Extend(n.Extents, format.Hole, p.hole)
		default:
			n.Extents, err = c.writer.Append(n.Extents, n.lane(p.index), p.chunk)
		}
		if err != nil {
			return err
		}
	}
	for link, first := range c.links {
		link.Extents, link.Denied = slices.Clone(first.Extents), first.Denied
	}
	return nil
}

// reads stats the leaves, and yields a task for each part of their content.
func (c *copier) reads(ctx context.Context, leaves []*node) iter.Seq[task[part]] {
	// A small file is read along with its entry, unless the previous snapshot may have it.
	stat := func(n *node) (part, error) {
		content, err := c.stat(ctx, n, n.previous == 0)
		if _, reused := c.old.extents(n); err == nil && reused && n.Entry.IsFile() && n.Entry.Size > 0 && !c.old.Marks().LocksTested {
			err = c.testLock(ctx, n)
		}
		return partOf(n, 0, content), err
	}
	return func(yield func(task[part]) bool) {
		read := map[item.Entry]*node{}
		for p, err := range each(ctx, leaves, stat) {
			c.progress.Done.Add(1)
			switch n := p.file; {
			case err != nil || p.hole > 0 || p.chunk.Length > 0: // the stat has brought all that there is
				if !yield(func() (part, error) { return p, err }) {
					return
				}
			case !n.Entry.IsFile() || n.Entry.Size == 0:
			case read[n.Entry] != nil:
				c.links[n] = read[n.Entry]
			default:
				// An export can repeat a number, but hardly along with a stamp of its own that has a fraction.
				if e := n.Entry; e.Nlink > 1 && e.Ctime.Nsec != 0 && !e.Copied {
					read[n.Entry] = n
				}
				if !c.readsOf(ctx, n, yield) {
					return
				}
			}
		}
	}
}

// readsOf yields a task for each part of n, and reports whether to go on.
func (c *copier) readsOf(ctx context.Context, n *node, yield func(task[part]) bool) bool {
	extents, unchanged := c.old.extents(n)
	if !unchanged {
		extents = findHoles(n.path(), n.Entry)
	}
	var off int64
	for _, x := range extents {
		if x.Start == format.Hole {
			hole := part{file: n, hole: x.End - off}
			off = x.End
			if !yield(func() (part, error) { return hole, nil }) {
				return false
			}
		}
		for start := x.Start; off < x.End; start, off = start+item.ChunkSize, off+item.ChunkSize {
			index, length := uint32(off/item.ChunkSize), int(min(x.End-off, item.ChunkSize))
			read := func() (part, error) {
				// What is damaged in the previous snapshot is read again.
				if unchanged {
					if chunk, err := c.old.chunk(ctx, start, length); err == nil {
						c.progress.Reused.Add(int64(length))
						return part{file: n, index: index, chunk: chunk}, nil
					}
				}
				return c.read(ctx, n, index)
			}
			if !yield(read) {
				return false
			}
		}
	}
	return true
}

func (c *copier) read(ctx context.Context, n *node, index uint32) (part, error) {
	data, err := c.chunk(ctx, n, index)
	if errors.Is(err, syscall.EACCES) {
		return part{file: n, denial: err}, nil
	}
	return partOf(n, index, data), err
}
