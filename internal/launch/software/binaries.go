package software

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/outline"
	"kestrel.example/treecache/internal/prefetch/loader"
)

// This file reads ELF headers, whose absolute paths would lead ranks out of the prefix.

// These bound what a launch reads to check one tree, and to follow all dependencies.
const mostDirs, mostBinaries = 500, 200

// mayBeBinary judges a file in dir by its name.
func mayBeBinary(dir, name string) bool {
	return strings.HasSuffix(name, ".so") || strings.Contains(name, ".so.") || !strings.Contains(name, ".") || filepath.Base(dir) == "bin"
}

// sampleBinaries follows the first few binaries of a directory.
func (f *finder) sampleBinaries(dir string) {
	left := 2
	for _, e := range f.list(dir) {
		if left > 0 && e.Type != syscall.DT_DIR && mayBeBinary(dir, e.Name) {
			f.followBinary(filepath.Join(dir, e.Name))
			left--
		}
	}
}

// checkBinaries follows all binaries of a named tree, until one has put it in place. It reports false if there are too many.
func (f *finder) checkBinaries(top string) bool {
	queue, binaries := []string{top}, 0
	for i := 0; i < len(queue); i++ {
		if i == mostDirs {
			return false
		}
		if f.isEnvironment(queue[i]) || job.WithinAny(queue[i], f.spec.Excluded) {
			continue
		}
		for _, e := range f.Layout.List(queue[i], listUnpinned) {
			path, isDir := filepath.Join(queue[i], e.Name), e.Type == syscall.DT_DIR
			if isDir && e.Name != "__pycache__" && e.Name[0] != '.' {
				queue = append(queue, path)
			} else if !isDir && mayBeBinary(queue[i], e.Name) {
				f.followBinary(path)
				binaries++
			}
			if tree, _ := job.TreeOf(top, f.spec.Trees); tree.Kind == job.Fixed || binaries > mostBinaries {
				return tree.Kind == job.Fixed
			}
		}
	}
	return true
}

// listUnpinned does not read through Files, whose pins go to every node.
func listUnpinned(dir string) (names item.Listing) {
	entries, _ := os.ReadDir(dir) // what cannot be listed holds no binary that ranks could find by a search
	for _, e := range entries {
		names = append(names, item.Name{Name: e.Name(), Type: outline.TypeOf(e.Type())})
	}
	return names
}

// followBinary deals with the directories of shared storage that a program or library names, and
// then with its libraries there. What a named tree's binaries need goes in place with it.
func (f *finder) followBinary(file string) {
	if file == "" || !f.serves(filepath.Dir(file)) || f.isEnvironment(filepath.Dir(filepath.Dir(file))) {
		return
	}
	tree, _ := job.TreeOf(file, f.spec.Trees)
	resolved := f.realPath(file)
	if tree.Real == "" {
		tree, _ = job.TreeOf(resolved, f.spec.Trees)
	}
	optedIn := tree.Real != "" && !job.Within(f.WorkDir, tree.Real) || f.isInPlace(file)
	if f.binaries >= 5*mostBinaries || !f.firstVisit("binary", resolved) {
		return
	}
	f.binaries++
	dirs, libraries := f.linkage(file)
	if optedIn && tree.Real != "" && !job.Within(resolved, tree.Real) && f.serves(filepath.Dir(resolved)) { // as in a Spack view
		f.needsOwnPath(filepath.Dir(file), fmt.Sprintf("%q is a symlink to another tree", file))
		dirs = append(dirs, filepath.Dir(resolved))
	}
	why := fmt.Sprintf("%q names it", file)
	for _, dir := range dirs {
		switch {
		case !f.serves(dir):
		case optedIn || job.WithinAny(f.realPath(dir), f.Named):
			f.needsOwnPath(dir, why)
		default:
			f.leave(dir, why)
		}
	}
	if tree.Real == "" || tree.Kind == job.MountPoint && !f.PrefixOnly {
		return // its libraries are examined if they are named, or are all in place
	}
	for _, library := range libraries {
		for _, dir := range slices.Concat(dirs, f.paths("LD_LIBRARY_PATH")) {
			if _, listed := f.list(dir).Find(library); listed {
				f.followBinary(filepath.Join(dir, library))
				break
			}
		}
	}
}

// linkage returns the absolute directories that a binary names, and the names of its libraries.
func (f *finder) linkage(file string) (dirs, libraries []string) {
	searched, needed := f.linkageOf(file)
	dirs = slices.Clone(searched)
	for _, library := range needed {
		dirs, libraries = append(dirs, filepath.Dir(library)), append(libraries, filepath.Base(library))
	}
	dirs = slices.DeleteFunc(dirs, func(dir string) bool { return !filepath.IsAbs(dir) })
	for i := range dirs {
		dirs[i] = filepath.Clean(dirs[i])
	}
	return dirs, libraries
}

// linkageOf returns those as the binary has them.
func (f *finder) linkageOf(file string) (searched, needed []string) {
	if saved, frozen := f.Layout.Frozen(file); frozen {
		binary := cmp.Or(saved.Binary, new(outline.Binary))
		return binary.Searched, binary.Needed
	}
	if info, err := os.Stat(file); err != nil || info.Mode()&0o111 == 0 && !strings.Contains(filepath.Base(file), ".so") {
		return nil, nil
	}
	content, err := f.Files.Open(file)
	if err != nil {
		return nil, nil
	}
	defer content.Close()
	plan := loader.PlanFor(content)
	return plan.Searched, plan.Needed
}
