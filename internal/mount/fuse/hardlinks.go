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
	// cell is where it is saved.
	cell cell
}

func (n *inode) otherLinks() []hardLink {
	if links := n.others.Load(); links != nil {
		return *links
	}
	return nil
}

func (n *inode) addLink(l hardLink) { n.others.Store(new(append(n.otherLinks(), l))) }

// noteLink is told a name by which n has been found. The caller holds t.mu.
func (t *inodes) noteLink(n, parent *inode, name string) {
	isSame := func(l hardLink) bool { return l.parent == parent && l.name == name }
	if links := n.otherLinks(); !isSame(hardLink{parent: n.parent, name: n.name}) && len(links) < mostLinks && !slices.ContainsFunc(links, isSame) {
		n.addLink(hardLink{parent, name, t.saveLink(n, parent, name)})
	}
}

// find returns n's node, which it looks up again if that was not kept.
func (n *inode) find(ctx context.Context) (found view.Node, _ error) {
	err := n.byAnyName(ctx, func(_ *inode, node view.Node) error { found = node; return nil })
	return found, err
}

// byAnyName calls use for n's node by its first name, and then by its other names while one of them may do better.
func (n *inode) byAnyName(ctx context.Context, use func(name *inode, node view.Node) error) error {
	try := func(name *inode) error {
		node, err := name.findByName(ctx)
		if err != nil {
			return err
		}
		return use(name, node)
	}
	err := try(n)
	for _, l := range slices.Backward(n.otherLinks()) { // the latest is likeliest to have a fetch left
		if !errors.Is(err, item.ErrSpent) && ask.Errno(err) != syscall.ESTALE {
			break
		}
		err = try(&inode{parent: l.parent, name: l.name})
	}
	return err
}
