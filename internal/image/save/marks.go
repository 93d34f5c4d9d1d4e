package save

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
)

// mostShallowest bounds the directories of packages that every launch lists.
const mostShallowest = 8

// marksOf completes marks with what the nodes of a tree show.
func marksOf(nodes []*node, marks format.Marks) format.Marks {
	marks.DataFiles = dataFiles(nodes)
	for _, n := range nodes {
		if marks.Newest.Before(n.Entry.Ctime) {
			marks.Newest = n.Entry.Ctime
		}
		if !n.Entry.IsDir() || n.Denied != 0 || n.parent != nil && !image.HoldsPackages(n.path()) {
			continue
		}
		var names item.Listing
		for _, child := range n.children {
			names = append(names, child.listed)
		}
		if more := marks.Packages + image.Fingerprint(n.path(), names); len(more) <= format.MaxPackages {
			marks.Packages = more
		}
		if below, _ := filepath.Rel(nodes[0].path(), n.path()); n.parent != nil && strings.Count(marks.Shallowest, "\x00") < mostShallowest &&
			len(marks.Shallowest)+len(below) < format.MaxShallowest {
			marks.Shallowest += below + "\x00"
		}
	}
	return marks
}

// layoutSum returns the mark of a layout that begins with hot.
func layoutSum(hot []*node) (sum uint64) {
	for _, n := range hot {
		sum = xxh3.HashStringSeed(fmt.Sprint(n.path(), slices.Sorted(maps.Keys(n.hot))), sum)
	}
	return sum
}

// ignoresCase asks the file system of dirs[0] for one of the names in dirs, in a case that is not listed.
func ignoresCase(dirs []*node) (bool, error) {
	for _, dir := range dirs {
		for _, n := range dir.children {
			other := filepath.Join(dir.path(), inOtherCase(n.Name))
			if dir.Entry.Volume != dirs[0].Entry.Volume || dir.find(other) != nil {
				continue
			}
			switch _, err := os.Lstat(other); {
			case errors.Is(err, fs.ErrNotExist):
				return false, nil
			case !errors.Is(err, fs.ErrPermission):
				return err == nil, err
			}
		}
	}
	return false, nil
}

func inOtherCase(name string) string {
	const caseBit = 'a' - 'A'
	other := []byte(name)
	for i, b := range other {
		if 'a' <= b|caseBit && b|caseBit <= 'z' {
			other[i] ^= caseBit
		}
	}
	return string(other)
}
