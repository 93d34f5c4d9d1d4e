package mount

import (
	"path"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/zeebo/xxh3"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// An inode is a node that the kernel holds.
type inode struct {
	node view.Node
	// parent and name are where the node was first found. The root has no
	// parent, and its whole path for a name.
	parent  *inode
	name    string
	lookups uint64 // guarded by inodes.mu
}

func (n *inode) path() string {
	if n.parent == nil {
		return n.name
	}
	return path.Join(n.parent.path(), n.name)
}

// inodes maps the kernel's node IDs to inodes. An ID is a hash of what makes a
// node distinct, so one map serves to find both known IDs and known nodes.
type inodes struct {
	mu   sync.RWMutex // guards byID
	byID map[uint64]*inode
}

func newInodes(root view.Node, top string) *inodes {
	return &inodes{byID: map[uint64]*inode{fuse.FUSE_ROOT_ID: {node: root, name: top}}}
}

func (t *inodes) get(id uint64) *inode {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.byID[id]
}

// hold counts one more lookup of parent's child, and returns its ID.
//
// Hard links share an ID, and so their pages and locks. Two versions of a file
// never do, nor two paths to one directory, which the kernel cannot represent.
func (t *inodes) hold(parent *inode, name string, child view.Node) uint64 {
	entry := child.Entry()
	id := view.Inode(entry.Volume, entry.Ino)
	if entry.IsDir() {
		id = xxh3.HashStringSeed(name, id)
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	for ; ; id = xxh3.HashStringSeed("next", id) {
		known := t.byID[id]
		switch {
		case id <= fuse.FUSE_ROOT_ID || id == ^uint64(0): // reserved
		case known == nil:
			t.byID[id] = &inode{node: child, parent: parent, name: name, lookups: 1}
			return id
		case known.is(parent, name, entry):
			known.lookups++
			return id
		}
	}
}

func (n *inode) is(parent *inode, name string, entry item.Entry) bool {
	return n.parent == parent && n.name == name || !entry.IsDir() && n.node.Entry() == entry
}

// forget undoes some calls to hold.
func (t *inodes) forget(id, lookups uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.byID[id]
	if n == nil || id == fuse.FUSE_ROOT_ID {
		return
	}
	if n.lookups -= min(n.lookups, lookups); n.lookups == 0 {
		delete(t.byID, id)
	}
}
