package mount

import (
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// maxKept is how many inodes there may be before small files' nodes are not kept.
// The kernel forgets nothing until memory is short, and a node is most of an
// inode's size.
const maxKept = 1 << 16

// An inode is a node that the kernel holds.
type inode struct {
	id uint64
	// node is always set for a directory or symlink. For others, see find.
	node view.Node
	// parent and name are where the node was first found. The root has no parent, and a blank neither.
	parent   *inode
	name     string
	identity identity
	lookups  uint64 // guarded by inodes.mu
	acl      []byte
}

// find returns n's node, which it looks up again if that was not kept.
func (n *inode) find(ctx context.Context) (view.Node, error) {
	if n.node != nil {
		return n.node, nil
	}
	if n.parent == nil { // the kernel asks again for the attributes of a blank that the warmer may not read
		return nil, errors.ErrUnsupported
	}
	return n.parent.node.Lookup(ctx, n.name)
}

func (n *inode) path() string {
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
	seed maphash.Seed

	mu sync.RWMutex // guards the fields below, but for get
	records
	known map[identity]*inode
}

func newInodes(root view.Node) *inodes {
	t := &inodes{seed: maphash.MakeSeed(), known: map[identity]*inode{}}
	t.add(&inode{node: root, name: "/"})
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
	return identity{number: view.Inode(f.Volume, f.Ino), version: maphash.Comparable(t.seed, f)}
}

// hold counts one more lookup of parent's child, and returns its ID.
func (t *inodes) hold(parent *inode, name string, child view.Node) uint64 {
	entry := child.Entry()
	who := identity{parent: parent, name: name}
	if !entry.IsDir() {
		who = t.identify(view.File{Path: (&inode{parent: parent, name: name}).path(), Entry: entry})
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.known[who]
	if n == nil {
		n = t.add(&inode{identity: who})
		t.known[who] = n
	}
	if n.parent == nil { // no request has named it yet
		if t.len() > maxKept && !entry.IsDir() && entry.Size <= item.ChunkSize && !entry.IsSymlink() {
			child = nil
		}
		n.node, n.parent, n.name, n.acl = child, parent, name, aclOf(entry)
	}
	n.lookups++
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
		id = t.add(&inode{identity: who, acl: aclOf(e)}).id
	}
	n := t.get(id)
	if n == nil {
		return 0
	}
	n.lookups++
	return id
}

// publish lets lookups find a blank, unless they have made another inode for its file.
func (t *inodes) publish(id uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := t.get(id); n != nil && t.known[n.identity] == nil {
		t.known[n.identity] = n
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
	if n.lookups -= min(n.lookups, lookups); n.lookups == 0 {
		if t.remove(n); t.known[n.identity] == n {
			delete(t.known, n.identity)
		}
	}
}
