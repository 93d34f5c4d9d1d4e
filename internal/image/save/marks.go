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

// The header names the first fewShallowest directories of packages, and then only those that a launch would not find beside one of them.
const fewShallowest = 8

// marksOf completes marks with what the nodes of a tree show.
func marksOf(nodes []*node, marks format.Marks) format.Marks {
	marks.DataFiles, marks.LocksTested = dataFiles(nodes), true
	var named []string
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
		more := marks.Packages + image.Fingerprint(n.path(), names)
		if len(more) > format.MaxPackages {
			continue
		}
		marks.Packages = more
		below, _ := filepath.Rel(nodes[0].path(), n.path())
		isFound := len(named) >= fewShallowest && slices.ContainsFunc(named, func(other string) bool { return differInOneName(below, other) })
		if n.parent != nil && !isFound && len(marks.Shallowest)+len(below) < format.MaxShallowest {
			marks.Shallowest, named = marks.Shallowest+below+"\x00", append(named, below)
		}
	}
	return marks
}

// differInOneName is how image.Info.Installed finds the directories that the header does not name.
func differInOneName(a, b string) bool {
	differences := 0
	return slices.EqualFunc(strings.Split(a, "/"), strings.Split(b, "/"), func(x, y string) bool {
		if x != y {
			differences++
		}
		return differences <= 1
	})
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
