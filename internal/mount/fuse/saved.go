package fuse

import (
	"cmp"

	"github.com/hanwen/go-fuse/v2/fuse"

	"kestrel.example/treecache/internal/item/wire"
)

// Each inode is saved in the connection's state before the kernel hears of it. A new mount process finds its node again
// when that is first needed, from its parent and name. Views never change, so that gives the same node.

// save writes n to a new cell. The caller holds t.mu.
func (t *inodes) save(n *inode) {
	var parent uint64
	if n.parent != nil {
		parent = t.saveParent(n.parent)
	}
	var buf [256]byte
	w := wire.Writer(buf[:0]).Uint(n.id).Uint(parent).Text(n.name).Bytes(n.acl).
		Bool(n.identity.parent != nil).Uint(n.identity.number).Uint(n.identity.version)
	if n.link != nil {
		w = w.Text(n.link.target).Bool(n.link.shared)
	}
	unnamed := n.cell
	if n.cell = t.cells.put(w, min(uint32(len(n.name)), 1), n.lookups); unnamed != nil {
		t.cells.free(unnamed)
	}
}

// saveParent keeps p saved for one more child, and returns its ID.
func (t *inodes) saveParent(p *inode) uint64 {
	if p.children++; p.cell == nil && p.id != fuse.FUSE_ROOT_ID {
		t.save(p)
	}
	return p.id
}

// saveLink writes another name of n to a new cell. The kernel keeps that name, so a new mount process would never be asked for it.
func (t *inodes) saveLink(n, parent *inode, name string) cell {
	return t.linkCells.put(wire.Writer(nil).Uint(n.id).Uint(t.saveParent(parent)).Text(name), 0, 0)
}

// unsaveLinks frees the cells of a forgotten inode's other names. The caller holds t.mu.
func (t *inodes) unsaveLinks(n *inode) {
	for _, l := range n.otherLinks() {
		t.linkCells.free(l.cell)
		l.parent.children--
		t.unsave(l.parent)
	}
}

// unsave frees the cell of an inode that the kernel has forgotten, unless it is on the way to another. That
// one may be held by a hard link in another directory. The caller holds t.mu.
func (t *inodes) unsave(n *inode) {
	for ; n != nil && n.cell != nil && n.lookups == 0 && n.children == 0; n = n.parent {
		t.cells.free(n.cell)
		if n.cell = nil; n.parent != nil {
			n.parent.children--
		}
	}
}

// inherit adds the inodes that earlier mount processes have saved.
func (t *inodes) inherit() {
	cells, links := t.cells.inherit(), t.linkCells.inherit()
	if len(cells) == 0 {
		return
	}
	all, parents := make([]inode, len(cells)), make([]uint64, len(cells))
	forgotten, highest := map[uint64]*inode{}, uint64(0)
	for i, c := range cells {
		n, r := &all[i], wire.NewReader(c.body())
		n.id, parents[i], n.name, n.acl = r.Uint(), r.Uint(), r.Text(), append([]byte(nil), r.Bytes()...)
		if isDir := r.Bool(); isDir {
			n.identity.name = n.name
		}
		if n.identity.number, n.identity.version = r.Uint(), r.Uint(); r.More() {
			n.link = &retargeted{target: r.Text(), shared: r.Bool()}
		}
		n.cell, n.lookups, highest = c, c.header().large.Load(), max(highest, n.id)
		t.extend(n.id)
		switch twin := t.get(n.id); {
		case n.lookups == 0:
			forgotten[n.id] = n
		case twin == nil:
			t.slot(n.id).Store(n)
		case n.name == "": // a blank that was just being given its name
			t.cells.free(c)
		default:
			t.cells.free(twin.cell)
			t.slot(n.id).Store(n)
		}
	}
	t.reuseAbove(highest)
	t.known = make(map[identity]*inode, len(all))
	parentOf := func(id uint64) *inode {
		p := cmp.Or(forgotten[id], t.get(id))
		if p != nil {
			p.children++
		}
		return p
	}
	for _, c := range links {
		r := wire.NewReader(c.body())
		if n := t.get(r.Uint()); n != nil {
			n.addLink(hardLink{parentOf(r.Uint()), r.Text(), c})
		} else { // it was just being forgotten
			t.linkCells.free(c)
		}
	}
	for i := range all {
		n := &all[i]
		n.parent = parentOf(parents[i])
		if n.identity.name != "" {
			n.identity.parent = n.parent
		}
		if t.get(n.id) == n && n.cell.header().small.Load() != 0 {
			t.known[n.identity] = n
		}
	}
}
