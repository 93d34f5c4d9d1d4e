package save

import (
	"path"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
)

// A node is a name in the tree that is being read.
type node struct {
	format.Record
	parent   *node
	children []*node
	// listed is the node's row in its directory's listing. The top's Name is its whole path.
	listed item.Name
	// hasEntry says that Entry is filled in.
	hasEntry bool
	// previous is the number of the record with this path in the previous
	// snapshot, or 0 if there is none.
	previous int
	// hot holds the chunks that a recorded launch used.
	hot map[uint32]bool
}

func (n *node) path() string {
	if n.parent == nil {
		return n.listed.Name
	}
	return path.Join(n.parent.path(), n.Name)
}

// find returns the node at an absolute path, if it is below n.
func (n *node) find(name string) *node {
	rest, below := strings.CutPrefix(name, n.path()+"/")
	if !below {
		return nil
	}
	for step := range strings.SplitSeq(rest, "/") {
		i, found := slices.BinarySearchFunc(n.children, step, func(c *node, s string) int { return strings.Compare(c.Name, s) })
		if !found {
			return nil
		}
		n = n.children[i]
	}
	return n
}

// all returns the tree from n in the manifest's order.
func (n *node) all() []*node {
	nodes := []*node{n}
	for i := 0; i < len(nodes); i++ {
		nodes = append(nodes, nodes[i].children...)
	}
	return nodes
}

func recordsOf(nodes []*node) []format.Record {
	records := make([]format.Record, len(nodes))
	for i, n := range nodes {
		records[i] = n.Record
		records[i].Children = len(n.children)
	}
	return records
}

// unsaved returns the paths of those of nodes whose content a snapshot lacks.
func unsaved(nodes []*node) (paths []string) {
	for _, n := range nodes {
		if n.Denied != 0 {
			paths = append(paths, n.path())
		}
	}
	return paths
}

// layOut returns all nodes but directories in the order in which to store them,
// and how many of the first are there because order names them. The rest go
// directory by directory, which is how programs mostly use them.
func layOut(top *node, order []item.Key) (leaves []*node, hot int) {
	for _, key := range order {
		n := top.find(key.Path)
		if n == nil || n.Entry.IsDir() || key.Kind == item.KindListing {
			continue
		}
		if n.hot == nil {
			n.hot, leaves = map[uint32]bool{}, append(leaves, n)
		}
		if key.Kind == item.KindChunk {
			n.hot[key.Index] = true
		}
	}
	hot = len(leaves)

	var visit func(dir *node)
	visit = func(dir *node) {
		for _, n := range dir.children {
			if !n.Entry.IsDir() && n.hot == nil {
				leaves = append(leaves, n)
			}
		}
		for _, n := range dir.children {
			visit(n)
		}
	}
	visit(top)
	return leaves, hot
}

// lane returns where a chunk of n belongs. A file of one chunk travels with its
// entry in a live launch, so the order cannot say whether it was read.
func (n *node) lane(index uint32) pack.Lane {
	hot := n.hot[index] || n.hot != nil && n.Entry.Size <= item.ChunkSize
	switch {
	case !hot:
		return pack.Main
	case path.Ext(n.Name) == ".py":
		return pack.HotSource
	}
	return pack.Hot
}
