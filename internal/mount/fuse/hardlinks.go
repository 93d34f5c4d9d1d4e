package fuse

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/view"
)

// Hard links share an inode, and a request does not say by which of them its file was opened.
// But each name has fetches and directories of its own, so a read goes on to the next when one has no fetch left, or is stale.

// mostLinks bounds the names of one inode.
const mostLinks = 1024

type hardLink struct {
	parent *inode
	name   string
}

func (n *inode) otherLinks() []hardLink {
	if links := n.others.Load(); links != nil {
		return *links
	}
	return nil
}

// noteLink is told a name by which n has been found. The caller holds inodes.mu.
func (n *inode) noteLink(l hardLink) {
	if links := n.otherLinks(); l != (hardLink{n.parent, n.name}) && len(links) < mostLinks && !slices.Contains(links, l) {
		n.others.Store(new(append(links, l)))
	}
}

// readAt reads n, which is file by its first name.
func (n *inode) readAt(ctx context.Context, file view.Node, p []byte, off int64) error {
	return n.byAnyName(ctx, file, func(_ *inode, file view.Node) error { return file.ReadAt(ctx, p, off) })
}

// byAnyName calls use for n, which is file by its first name, and then for its other names while one of them may do better.
func (n *inode) byAnyName(ctx context.Context, file view.Node, use func(name *inode, file view.Node) error) error {
	err := use(n, file)
	for _, l := range slices.Backward(n.otherLinks()) { // the latest is likeliest to have a fetch left
		if !errors.Is(err, item.ErrSpent) && ask.Errno(err) != syscall.ESTALE {
			break
		}
		name := &inode{parent: l.parent, name: l.name}
		if file, err = name.find(ctx); err == nil {
			err = use(name, file)
		}
	}
	return err
}
