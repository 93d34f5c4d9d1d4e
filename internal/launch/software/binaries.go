package software

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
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
	for _, e := range f.Files.List(dir) {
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
		entries, _ := os.ReadDir(queue[i]) // and not through Files, whose pins go to every node
		for _, e := range entries {
			path := filepath.Join(queue[i], e.Name())
			if e.IsDir() && e.Name() != "__pycache__" && e.Name()[0] != '.' {
				queue = append(queue, path)
			} else if !e.IsDir() && mayBeBinary(queue[i], e.Name()) {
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

// followBinary deals with the directories of shared storage that a program or library names, and
// then with its libraries there. What a named tree's binaries need goes in place with it.
func (f *finder) followBinary(file string) {
	if file == "" || !f.serves(filepath.Dir(file)) || f.isEnvironment(filepath.Dir(filepath.Dir(file))) {
		return
	}
	tree, _ := job.TreeOf(file, f.spec.Trees)
	resolved := realPath(file)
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
		case optedIn || job.WithinAny(realPath(dir), f.Named):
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
			if _, listed := f.Files.List(dir).Find(library); listed {
				f.followBinary(filepath.Join(dir, library))
				break
			}
		}
	}
}

// linkage returns the absolute directories that a binary names, and the names of its libraries.
func (f *finder) linkage(file string) (dirs, libraries []string) {
	if info, err := os.Stat(file); err != nil || info.Mode()&0o111 == 0 && !strings.Contains(filepath.Base(file), ".so") {
		return nil, nil
	}
	content, err := f.Files.Open(file)
	if err != nil {
		return nil, nil
	}
	defer content.Close()
	plan := loader.PlanFor(content)
	dirs = plan.Searched
	for _, library := range plan.Needed {
		dirs, libraries = append(dirs, filepath.Dir(library)), append(libraries, filepath.Base(library))
	}
	dirs = slices.DeleteFunc(dirs, func(dir string) bool { return !filepath.IsAbs(dir) })
	for i := range dirs {
		dirs[i] = filepath.Clean(dirs[i])
	}
	return dirs, libraries
}
