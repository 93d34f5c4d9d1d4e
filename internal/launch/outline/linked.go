package outline

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/loader"
)

// This file finds the code outside the frozen trees that their symlinks lead to.

// A Part is such code in one directory, to be saved without the rest of that.
type Part struct {
	job.Linked
	// wanted has its files, and the directories on the way to those and to Whole.
	wanted map[string]bool
}

// Omits reports whether p's snapshot leaves path out.
func (p Part) Omits(path string) bool { return !p.wanted[path] && !job.WithinAny(path, p.Whole) }

// A Reach says which targets of symlinks can be saved.
type Reach struct {
	// MountOf returns the mount point of a real path, if a job can be served that.
	MountOf func(path string) (point string, served bool)
	// Excluded are the paths that the user has left live.
	Excluded []string
	// Fits reports whether a directory is small enough to be the user's code.
	Fits func(dir string) bool
}

// largestData is the most that a file may take which is no code, and which an environment's symlink leads to.
const largestData = 256 << 20

// Parts returns what the symlinks of the snapshots so far lead to. The caller saves each, and has s read it.
func (s *Survey) Parts(r Reach) ([]Part, error) {
	type link struct{ path, first string } // the first is the frozen one that leads to it
	var links []link
	for _, f := range s.all.Files {
		if f.Mode.Type() == fs.ModeSymlink {
			links = append(links, link{f.Path, f.Path})
		}
	}
	var whole []string
	groups, ofEnvironment := map[string][]string{}, map[string]bool{}
	for i := 0; i < len(links); i++ {
		l := links[i]
		end, live := s.follow(l.path)
		point, served := r.MountOf(end)
		if _, frozen := s.all.at(end); frozen || !served || job.WithinAny(end, whole) || job.WithinAny(end, r.Excluded) || job.Within(l.first, end) {
			continue
		}
		info, err := os.Stat(end)
		inEnvironment := job.WithinAny(l.first, s.environment)
		switch {
		case err != nil: // the link leads nowhere, or to what is closed to the user
			continue
		case info.IsDir() && holdsCode(end):
			if !inEnvironment && !r.Fits(end) {
				return nil, fmt.Errorf("the symlink %q leads to %q, which holds code but is too large to freeze; leave it live with --exclude %s", l.first, end, shellescape.Quote(l.first))
			}
			for _, path := range linksIn(end) {
				links = append(links, link{path, l.first})
			}
			whole, live, ofEnvironment[end] = append(whole, end), nil, inEnvironment
		case !info.Mode().IsRegular(), (!inEnvironment || info.Size() > largestData) && !isCode(end, info.Mode()):
			continue
		}
		group := groupOf(end, l.first, point)
		groups[group] = append(groups[group], end)
		for _, link := range live { // such as a library's other names
			if to, _ := s.follow(link); to == end && filepath.Dir(link) == filepath.Dir(end) {
				groups[group] = append(groups[group], link)
			}
		}
	}
	for _, dir := range whole {
		if s.all.Dirs = append(s.all.Dirs, dir); ofEnvironment[dir] {
			s.environment = append(s.environment, dir)
		} else {
			s.code = append(s.code, dir)
		}
	}
	return partsOf(groups, whole), nil
}

// groupOf returns the highest directory that holds end and not link, and from which a save can list its way down.
func groupOf(end, link, point string) string {
	for ; end != point && !job.Within(link, filepath.Dir(end)); end = filepath.Dir(end) {
		if unix.Access(filepath.Dir(end), unix.R_OK) != nil {
			break
		}
	}
	return end
}

// partsOf makes a Part of the lowest directory that holds all of each group.
func partsOf(groups map[string][]string, whole []string) (parts []Part) {
	byDir := map[string][]string{}
	for _, paths := range groups {
		dir := paths[0]
		if !slices.Contains(whole, dir) {
			dir = filepath.Dir(dir)
		}
		for _, path := range paths {
			for !job.Within(path, dir) {
				dir = filepath.Dir(dir)
			}
		}
		byDir[dir] = append(byDir[dir], paths...)
	}
	for _, dir := range slices.Sorted(maps.Keys(byDir)) {
		p := Part{job.Linked{Dir: dir}, map[string]bool{}}
		for _, path := range byDir[dir] {
			if slices.Contains(whole, path) {
				p.Whole = append(p.Whole, path)
			}
			for ; path != dir; path = filepath.Dir(path) {
				p.wanted[path] = true
			}
		}
		parts = append(parts, p)
	}
	return parts
}

func linksIn(dir string) (links []string) {
	_ = filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error { // the save reports what cannot be read
		if err == nil && e.Type() == fs.ModeSymlink {
			links = append(links, path)
		}
		return nil
	})
	return links
}

func isNamedAsCode(path string) bool { return job.IsScript(path) || library.MatchString(path) }

// isCode reports whether a regular file is a script, a library or a program.
func isCode(file string, mode fs.FileMode) bool {
	if isNamedAsCode(file) || mode&0o111 == 0 {
		return isNamedAsCode(file)
	}
	head := Layout{}.Head(file) // some storage marks every file as executable
	return strings.HasPrefix(head, "#!") || loader.Loads([]byte(head))
}

// holdsCode reports whether there is code near the top of dir. That may be a data set, so it reads few names.
func holdsCode(top string) bool {
	const deepest, mostNames, mostDirs = 2, 500, 20
	dirs := []string{top}
	for i := 0; i < min(len(dirs), mostDirs); i++ {
		dir, err := os.Open(dirs[i])
		if err != nil {
			continue
		}
		entries, _ := dir.ReadDir(mostNames) // the rest cannot be saved either
		dir.Close()
		for _, e := range entries {
			path := filepath.Join(dirs[i], e.Name())
			switch {
			case e.IsDir() && e.Name()[0] != '.' && strings.Count(path[len(top):], "/") <= deepest:
				dirs = append(dirs, path)
			case !e.IsDir() && (isNamedAsCode(path) || filepath.Base(dirs[i]) == "bin"):
				return true
			}
		}
	}
	return false
}
