package standin

import (
	"fmt"
	"io"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"kestrel.example/treecache/testbed/seeded"
)

// A file is anything that a handle can name. Errors are syscall.Errno values.
type file interface {
	io.ReaderAt
	handle() handle
	// path is where the file's fetches are counted.
	path() string
	stat() (fuse.Attr, error)
	lookup(name string) (file, error)
	readlink() (string, error)
	// page returns up to limit names from cookie on, and the cookie of the rest or 0.
	page(cookie int64, limit int) ([]dirent, int64, error)
}

// A source is all that a server serves: a real directory, with seeded trees
// added to its top.
type source struct {
	disk  *disk // nil if there is no real directory
	trees []*computedTree
	below []string // the names in Config.Below
}

// A handle's high bits are 0 for a real file, or one more than the index of its tree.
const treeShift = 48

func newSource(c Config) (*source, error) {
	s := &source{below: strings.FieldsFunc(c.Below, func(r rune) bool { return r == '/' })}
	if len(c.Trees) >= PageNames {
		return nil, fmt.Errorf("%d trees: the limit is %d", len(c.Trees), PageNames-1)
	}
	for _, t := range c.Trees {
		name := t.Name
		if name == "" {
			name = string(t.Spec.Kind)
		}
		if strings.Contains(name, "/") || s.tree(name) != nil {
			return nil, fmt.Errorf("tree name %q is taken or has a slash", name)
		}
		tree, err := newComputedTree(name, handle(len(s.trees)+1)<<treeShift, t.Spec)
		if err != nil {
			return nil, err
		}
		s.trees = append(s.trees, tree)
	}
	var err error
	if c.Dir != "" {
		s.disk, err = openDisk(c.Dir, c.Age, c.Restamp)
	}
	return s, err
}

func (s *source) tree(name string) file {
	for _, t := range s.trees {
		if t.name == name {
			return computedFile{t, 0}
		}
	}
	return nil
}

func (s *source) open(h handle) (file, error) {
	switch tree := int(h >> treeShift); {
	case h == topHandle:
		return s.atDepth(0)
	case tree == PageNames:
		return s.atDepth(int(h - firstAncestor))
	case tree == 0 && s.disk != nil:
		return s.disk.open(h)
	case tree > 0 && tree <= len(s.trees):
		return s.trees[tree-1].open(h)
	}
	return nil, syscall.ESTALE
}

var emptyTop = computedFile{tree: &computedTree{name: ".", base: topHandle, seeded: new(seeded.Tree), dirs: 1, size: 1}}

// top is a directory with the source's trees added to it.
type top struct {
	file
	source *source
}

func (t top) handle() handle { return handleAtDepth(len(t.source.below)) }

func (t top) lookup(name string) (file, error) {
	if tree := t.source.tree(name); tree != nil {
		return tree, nil
	}
	return t.file.lookup(name)
}

func (t top) page(cookie int64, limit int) ([]dirent, int64, error) {
	var names []dirent
	if cookie == 0 {
		for _, tree := range t.source.trees {
			names = append(names, dirent{[]byte(tree.name), uint64(tree.base), syscall.S_IFDIR})
		}
	}
	rest, next, err := t.file.page(cookie, limit-len(names))
	return append(names, rest...), next, err
}
