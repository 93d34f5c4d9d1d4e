package fuse

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/dchest/siphash"
	"github.com/hanwen/go-fuse/v2/fuse"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/view"
)

// maxKept is how many inodes there may be before small files' nodes are not kept.
// The kernel forgets nothing until memory is short, and a node is most of an
// inode's size.
const maxKept = 1 << 16

// An inode is a node that the kernel holds.
type inode struct {
	id uint64
	// node is nil for an inherited inode, and for a small file of a huge tree. See findByName, which may set found.
	node  view.Node
	found atomic.Pointer[view.Node]
	// link says how a symlink reads, which may depend on who first asked.
	link *retargeted
	// parent and name are where the node was first found. The root has no parent, and a blank neither.
	parent *inode
	name   string
	// others are the hard links by which it has been found since.
	others   atomic.Pointer[[]hardLink]
	identity identity
	acl      []byte

	// These are guarded by inodes.mu. It is saved in cell, and children counts the saved inodes and links that have it as their parent.
	lookups, children uint64
	cell              cell
}

func (n *inode) count(lookups uint64) {
	if n.lookups = lookups; n.cell != nil {
		n.cell.header().large.Store(lookups)
	}
}

func isSmallFile(e item.Entry) bool { return !e.IsDir() && !e.IsSymlink() && e.Size <= item.ChunkSize }

// Kept returns n's node if that is at hand.
func (n *inode) Kept() view.Node {
	if found := n.found.Load(); found != nil {
		return *found
	}
	return n.node
}

// findByName is find by n's first name alone.
func (n *inode) findByName(ctx context.Context) (view.Node, error) {
	if node := n.Kept(); node != nil {
		return node, nil
	}
	if n.parent == nil { // the kernel asks again for the attributes of a blank that the warmer may not read
		return nil, errors.ErrUnsupported
	}
	node, err := n.parent.lookUp(ctx, n.name)
	if errors.Is(err, item.ErrMissing) { // which must not pass for the answer to a lookup below it
		return nil, fmt.Errorf("%q was found once, but not again", n.Path())
	} else if err != nil {
		return nil, err
	}
	if n.link != nil {
		node = retargeted{node, n.link.target, n.link.shared}
	}
	if !isSmallFile(node.Entry()) {
		n.found.Store(&node)
	}
	return node, nil
}

// lookUp returns the child of a directory.
func (n *inode) lookUp(ctx context.Context, name string) (view.Node, error) {
	dir, err := n.findByName(ctx)
	if err != nil {
		return nil, err
	}
	return dir.Lookup(ctx, name)
}

func (n *inode) Place() (parent ask.Inode, name string) {
	if n.parent == nil {
		return nil, n.name
	}
	return n.parent, n.name
}

func (n *inode) Number() uint64 { return n.identity.number }

func (n *inode) Path() string {
	var buf [256]byte
	return string(n.appendPath(buf[:0]))
}

func (n *inode) appendPath(b []byte) []byte {
	if n.parent == nil {
		return append(b, n.name...)
	}
	return append(append(bytes.TrimSuffix(n.parent.appendPath(b), []byte("/")), '/'), n.name...)
}

// An identity is what makes an inode distinct. Hard links share one, and so their pages and locks. Two
// versions of a file never do, nor two paths to one directory, which the kernel cannot represent.
type identity struct {
	// parent and name are set for a directory.
	parent *inode
	name   string
	// number and version are set for all else. The version is a keyed hash of the attributes.
	number, version uint64
}

// inodes holds what the kernel knows by node IDs.
type inodes struct {
	key       [2]uint64
	numbering view.Numbering

	mu sync.RWMutex // guards the fields below, but for get
	records
	known            map[identity]*inode
	cells, linkCells slab
}

func newInodes(st *state, root view.Node, numbering view.Numbering) *inodes {
	t := &inodes{key: st.key, numbering: numbering, known: map[identity]*inode{}, cells: slab{state: st, kind: inodeCells}, linkCells: slab{state: st, kind: linkCells}}
	t.add(&inode{node: root, name: "/"})
	t.inherit()
	return t
}

func (t *inodes) aclOf(id uint64) []byte {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.get(id).acl
}

// identify returns the identity of anything but a directory. One export can hold several volumes, which
// repeat each other's inode numbers, and images are built with fixed times. So two names are taken
// for hard links only if they have links, and the same change time to the nanosecond.
func (t *inodes) identify(f view.File) identity {
	f.Inline, f.Blocks = false, 0 // which depend on how and when the file was asked for
	if f.Nlink > 1 && f.Ctime.Nsec != 0 {
		f.Path = ""
	}
	var buf [512]byte
	return identity{number: t.numbering.Of(f.Volume, f.Ino), version: siphash.Hash(t.key[0], t.key[1], f.Append(wire.Writer(buf[:0])).Text(f.Path))}
}

// hold counts one more lookup of parent's child, and returns its ID.
func (t *inodes) hold(parent *inode, name string, child view.Node) uint64 {
	entry := child.Entry()
	who := identity{parent: parent, name: name}
	if !entry.IsDir() {
		who = t.identify(view.File{Path: (&inode{parent: parent, name: name}).Path(), Entry: entry})
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.known[who]
	if n == nil {
		n = t.add(&inode{identity: who})
		t.known[who] = n
	}
	if n.count(n.lookups + 1); n.parent == nil { // no request has named it yet
		if t.len() > maxKept && isSmallFile(entry) {
			child = nil
		} else if entry.IsSymlink() {
			n.link = &retargeted{target: entry.Target, shared: entry.Shared}
		}
		n.node, n.parent, n.name, n.acl = child, parent, name, aclOf(entry)
		t.save(n)
	} else if entry.IsFile() {
		t.noteLink(n, parent, name)
	}
	return n.id
}

// has reports whether a lookup would find an inode.
func (t *inodes) has(who identity) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.known[who] != nil
}

// holdBlank counts one more lookup of an inode that no other lookup finds. With ID 0 it makes one.
// It returns 0 if the kernel has forgotten the inode.
func (t *inodes) holdBlank(id uint64, who identity, e item.Entry) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if id == 0 {
		n := t.add(&inode{identity: who, acl: aclOf(e), lookups: 1})
		t.save(n)
		return n.id
	}
	n := t.get(id)
	if n == nil {
		return 0
	}
	n.count(n.lookups + 1)
	return id
}

// publish lets lookups find a blank, unless they have made another inode for its file.
func (t *inodes) publish(id uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := t.get(id); n != nil && t.known[n.identity] == nil {
		t.known[n.identity] = n
		n.cell.header().small.Store(1)
	}
}

// forget undoes some calls to hold.
func (t *inodes) forget(id, lookups uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.get(id)
	if n == nil || id == fuse.FUSE_ROOT_ID {
		return
	}
	if n.count(n.lookups - min(n.lookups, lookups)); n.lookups == 0 {
		t.unsaveLinks(n)
		t.unsave(n)
		if t.remove(n); t.known[n.identity] == n {
			delete(t.known, n.identity)
		}
	}
}
