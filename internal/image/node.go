package image

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync"
	"syscall"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// A node is one record of a snapshot, as a view.Node.
type node struct {
	snapshot *Snapshot
	parent   *node
	number   int
	record   format.Record

	listOnce sync.Once
	listing  item.Listing
}

func (s *Snapshot) node(number int, parent *node) *node {
	n := &node{snapshot: s, parent: parent, number: number, record: s.manifest.Record(number)}
	if e := &n.record.Entry; !e.Shared && path.IsAbs(e.Target) && s.LeadsToStorage != nil {
		e.Shared = s.LeadsToStorage(e.Target)
	}
	return n
}

func (n *node) path() string {
	if n.parent == nil {
		return n.snapshot.Dir()
	}
	return path.Join(n.parent.path(), n.record.Name)
}

func (n *node) Entry() item.Entry {
	e := n.snapshot.shown(n.record.Entry)
	e.ByName = e.IsDir() && n.record.Denied != 0
	return e
}

// shown returns e as ranks see it. Since the save, storage may have given its inode number to
// another file. A volume of the snapshot's own keeps the two from passing for hard links.
func (s *Snapshot) shown(e item.Entry) item.Entry {
	e.Volume ^= uint64(s.header.Instant.UnixNano())
	return e
}

func (n *node) Lookup(ctx context.Context, name string) (view.Node, error) {
	s := n.snapshot
	switch {
	case !n.record.Entry.IsDir():
		return nil, &item.Refusal{Errno: syscall.ENOTDIR}
	case n.record.Denied != 0:
		dir, err := n.live(ctx)
		if err != nil {
			return nil, err
		}
		return dir.Lookup(ctx, name)
	}
	number, ok := s.manifest.Child(n.number, name)
	if !ok && s.header.IgnoresCase && n.record.Entry.Volume == s.manifest.Record(0).Entry.Volume {
		number, ok = s.manifest.Child(n.number, n.names().InAnyCase(name))
	}
	if !ok {
		return nil, item.ErrMissing
	}
	child := s.node(number, n)
	if child.record.Denied == 0 {
		return child, nil
	}
	// Only storage knows what an ACL gives this user. Where it has no answer, saved attributes still do for a stat.
	live, err := child.live(ctx)
	if item.IsRefusal(err) && child.record.Denied&format.DenyStat == 0 {
		return child, child.takeLiveRights(ctx)
	}
	return live, err
}

func (n *node) List(ctx context.Context) (item.Listing, error) {
	switch {
	case !n.record.Entry.IsDir():
		return nil, &item.Refusal{Errno: syscall.ENOTDIR}
	case n.record.Denied != 0:
		dir, err := n.live(ctx)
		if err != nil {
			return nil, err
		}
		return dir.List(ctx)
	}
	return n.names(), nil
}

// names lists a directory that was saved.
func (n *node) names() item.Listing {
	n.listOnce.Do(func() {
		first, end := n.snapshot.manifest.Children(n.number)
		n.listing = make(item.Listing, end-first)
		for i := range n.listing {
			child := n.snapshot.node(first+i, n)
			e := child.Entry()
			if child.record.Denied&format.DenyStat == 0 {
				e.Ino = view.InodeIn(n.Entry(), e)
			}
			n.listing[i] = item.Name{Name: child.record.Name, Ino: e.Ino, Type: uint8(e.Mode >> 12)}
		}
	})
	return n.listing
}

func (n *node) ReadAt(ctx context.Context, p []byte, off int64) error {
	switch e := n.record.Entry; {
	case n.record.Denied != 0:
		file, err := n.live(ctx)
		if err != nil {
			return err
		}
		return file.ReadAt(ctx, p, off)
	case !e.IsFile() || off < 0 || off > e.Size-int64(len(p)):
		return fmt.Errorf("%q has no %d bytes at offset %d", n.path(), len(p), off)
	}
	// Whoever starts on a file of one chunk nearly always reads it all.
	if size := n.record.Entry.Size; off == 0 && len(p) <= view.KernelRead && format.MaxFrame < size && size <= item.ChunkSize {
		if start := n.record.Extents[0].Start; start != format.Hole {
			first := n.snapshot.manifest.FrameAt(start)
			n.snapshot.decodeAhead(first, n.snapshot.manifest.FrameAt(start+n.record.Extents[0].End-1)-first)
		}
	}
	err := n.snapshot.ReadExtents(context.WithValue(ctx, view.OtherSourceKey{}, true), n.record.Extents, p, off)
	if err != nil && !errors.Is(err, format.ErrDamaged) && n.readLive(ctx, p, off) {
		return nil
	}
	if errors.Is(err, item.ErrOutOfReach) {
		return n.snapshot.ReadExtents(ctx, n.record.Extents, p, off)
	}
	return err
}

// ReadExtents fills p from an offset of the file that has the given extents.
func (s *Snapshot) ReadExtents(ctx context.Context, extents []format.Extent, p []byte, off int64) error {
	for r := range format.Runs(extents, off, int64(len(p))) {
		if r.Start == format.Hole {
			clear(p[:r.Length])
		} else if err := s.ReadStream(ctx, p[:r.Length], r.Start); err != nil {
			return err
		}
		p = p[r.Length:]
	}
	return nil
}

func (n *node) Await(ctx context.Context, off, length int64) error {
	for r := range format.Runs(n.record.Extents, off, length) {
		if r.Start != format.Hole {
			from, to := n.snapshot.manifest.Stored(r.Start, r.Length)
			if err := n.snapshot.source.Await(ctx, from, to-from); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *node) Prefetch(off, length int64) {
	for r := range format.Runs(n.record.Extents, off, length) {
		if r.Start != format.Hole {
			from, to := n.snapshot.manifest.Stored(r.Start, r.Length)
			n.snapshot.source.Prefetch(from, to-from)
		}
	}
}
