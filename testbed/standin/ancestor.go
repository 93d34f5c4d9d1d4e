package standin

import (
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// firstAncestor comes after the handles of all trees.
const firstAncestor = handle(PageNames) << treeShift

// An ancestor is a directory on the way from the mount point to Config.Below. It
// holds only the next one.
type ancestor struct {
	computedFile
	source *source
	depth  int
}

// atDepth returns the directory that lies so far along that way.
func (s *source) atDepth(depth int) (file, error) {
	switch {
	case depth < len(s.below):
		return ancestor{emptyTop, s, depth}, nil
	case depth > len(s.below):
		return nil, syscall.ESTALE
	case s.disk == nil:
		return top{emptyTop, s}, nil
	}
	dir, err := s.disk.open(topHandle)
	return top{dir, s}, err
}

func handleAtDepth(depth int) handle {
	if depth == 0 {
		return topHandle
	}
	return firstAncestor + handle(depth)
}

func (a ancestor) handle() handle { return handleAtDepth(a.depth) }

// path is absolute, so that it is no path below the top.
func (a ancestor) path() string { return "/" + strings.Join(a.source.below[:a.depth], "/") }

func (a ancestor) stat() (fuse.Attr, error) {
	attr, err := a.computedFile.stat()
	attr.Ino = uint64(firstAncestor) + uint64(a.depth)
	return attr, err
}

func (a ancestor) lookup(name string) (file, error) {
	if name != a.source.below[a.depth] {
		return nil, syscall.ENOENT
	}
	return a.source.atDepth(a.depth + 1)
}

func (a ancestor) page(int64, int) ([]dirent, int64, error) {
	name := a.source.below[a.depth]
	next, err := a.lookup(name)
	if err != nil {
		return nil, 0, err
	}
	attr, err := next.stat()
	return []dirent{{[]byte(name), attr.Ino, syscall.S_IFDIR}}, 0, err
}
