package view

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/item"
)

// Live returns the root of the job's snapshot of live storage.
func Live(ctx context.Context, items Items) (Node, error) {
	return (&liveTree{items: items}).open(ctx)
}

// LiveAhead is Live for ranks. It tells ahead of their reads of large files.
func LiveAhead(ctx context.Context, items Items, room Room, ahead ReadAhead) (Node, error) {
	t := &liveTree{items: items, ahead: ahead}
	t.unread.limit = min(room.Node/4, room.Job/4, mostUnread)
	return t.open(ctx)
}

// A liveTree is what all nodes of one live view share.
type liveTree struct {
	items    Items
	listings *listings
	// ahead is nil unless the view fetches ahead.
	ahead  ReadAhead
	unread unreadContent
}

func (t *liveTree) open(ctx context.Context) (Node, error) {
	entry, err := t.items.Entry(ctx, "/")
	if err != nil {
		return nil, err
	}
	t.listings = newListings(t.items, MaxNames)
	return &liveNode{tree: t, entry: entry}, nil
}

// A liveNode is a path on live storage. The kernel may hold one for every file
// of a large tree, so it keeps its name and not its whole path.
type liveNode struct {
	tree   *liveTree
	parent *liveNode // nil at the root
	name   string
	entry  item.Entry
	// unlisted is set once a directory's listing has been refused.
	unlisted atomic.Bool
	// streamed marks a file that Streamed returned, and statOnly one whose entry is from a KindStat item.
	streamed, statOnly bool
	// pageStarts has the place of each page but the first, as far as ReadDir has come.
	pageStarts atomic.Pointer[[]int]
}

func (n *liveNode) Entry() item.Entry { return n.entry }

func (n *liveNode) path() string {
	if n.parent == nil {
		return "/"
	}
	var buf [256]byte
	return string(n.appendPath(buf[:0]))
}

func (n *liveNode) appendPath(b []byte) []byte {
	if n.parent == nil {
		return b
	}
	return append(append(n.parent.appendPath(b), '/'), n.name...)
}

func (n *liveNode) Lookup(ctx context.Context, name string) (Node, error) {
	if err := n.ruleOut(ctx, name); err != nil {
		return nil, err
	}
	child := &liveNode{tree: n.tree, parent: n, name: name}
	if err := child.getEntry(ctx); err != nil {
		return nil, err
	}
	return child, nil
}

// ruleOut returns item.ErrMissing if the directory's listing shows that name is
// not there, and nil if the name has to be asked for.
func (n *liveNode) ruleOut(ctx context.Context, name string) error {
	if n.unlisted.Load() {
		return nil
	}
	listing, err := n.modestList(ctx)
	if item.IsRefusal(err) {
		n.unlisted.Store(true)
		return nil
	}
	if err != nil {
		return err
	}
	if listing.RulesOut(name) {
		return item.ErrMissing
	}
	return nil
}

// modestList is List, but gives item.ErrHuge for a directory that goes by name.
func (n *liveNode) modestList(ctx context.Context) (item.Listing, error) {
	if n.entry.ByName {
		return nil, item.ErrHuge
	}
	all, err := n.tree.listings.get(ctx, part{n, modestPages})
	return all.Names, err
}

func (n *liveNode) List(ctx context.Context) (item.Listing, error) {
	if names, err := n.modestList(ctx); !errors.Is(err, item.ErrHuge) {
		return names, err
	}
	all, err := n.tree.listings.get(ctx, part{n, allPages})
	return all.Names, err
}

func (n *liveNode) ReadAt(ctx context.Context, p []byte, off int64) error {
	if len(p) == 0 {
		return nil
	}
	items, path := n.tree.items, n.path()
	if off+int64(len(p)) > item.MaxOffset {
		return fmt.Errorf("only the first %d bytes of %q can be read through the cache", int64(item.MaxOffset), path)
	}
	if inline, err := n.isInline(ctx); err != nil {
		return err
	} else if inline {
		if item.UrgencyOf(ctx) == item.Demand {
			n.tree.unread.read(len(p))
		}
		return items.ReadAt(ctx, item.EntryOf(path), p, int(off))
	}
	kind, end := item.KindChunk, off+int64(len(p))
	byWarmer, _ := ctx.Value(WarmerKey{}).(bool)
	isRanks := n.entry.Chunks() > 1 && n.tree.ahead != nil && !byWarmer && item.UrgencyOf(ctx) == item.Demand
	if isRanks {
		thread, _ := ctx.Value(ThreadKey{}).(uint32)
		kind = n.tree.ahead.Note(LargeFile{path, n.entry.Size, n.streamed}, Read{off, int64(len(p)), thread})
	}
	if kind != item.KindPiece {
		// The bytes that have no fetch left may be only those of the chunk's other readers.
		err := readItems(ctx, items, item.Cover(kind, path, off, end), p, off)
		if !isRanks || n.streamed || n.entry.Size > item.MaxPieced || !errors.Is(err, item.ErrSpent) {
			return err
		}
	}
	pieces, err := piecesFor(ctx, LargeFile{Path: path, Size: n.entry.Size}, off, end)
	if err != nil {
		return err
	}
	return readItems(ctx, items, slices.Values(pieces), p, off)
}

// readItems fills p from the items that cover it, side by side.
func readItems(ctx context.Context, items Items, keys iter.Seq[item.Key], p []byte, off int64) (err error) {
	var reads errgroup.Group
	end := off + int64(len(p))
	for key := range keys {
		start, length := key.Range()
		part, skip := p[max(start-off, 0):min(start+length, end)-off], int(max(off-start, 0))
		if start+length < end {
			reads.Go(func() error { return items.ReadAt(ctx, key, part, skip) })
		} else {
			err = items.ReadAt(ctx, key, part, skip)
		}
	}
	return cmp.Or(err, reads.Wait())
}

func (n *liveNode) Await(ctx context.Context, off, length int64) error {
	end := min(off+length, n.entry.Size, item.MaxOffset)
	if off >= end {
		return nil
	}
	inline, err := n.isInline(ctx)
	if inline && err == nil {
		return n.tree.items.ReadAt(ctx, item.EntryOf(n.path()), nil, 0)
	}
	for index := chunkAt(off); index <= chunkAt(end-1) && err == nil; index++ {
		err = n.tree.items.ReadAt(ctx, item.ChunkOf(n.path(), index), nil, 0)
	}
	return err
}

func (n *liveNode) Prefetch(off, length int64) {
	end := min(off+length, n.entry.Size, item.MaxOffset)
	if n.entry.Chunks() == 0 || n.statOnly && n.entry.Size <= item.ChunkSize || off >= end {
		return
	}
	path := n.path()
	for index := chunkAt(off); index <= chunkAt(end-1); index++ {
		n.tree.items.Prefetch(item.ChunkOf(path, index))
	}
}

func chunkAt(off int64) uint32 { return uint32(off / item.ChunkSize) }
