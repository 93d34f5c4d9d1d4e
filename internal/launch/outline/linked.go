package outline

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
)

// This file deals with what the frozen trees' symlinks lead to. That is live, unless it is a file
// of a package that was installed by symlinks. See journal/outline.md.

// A Part is such code below one directory, to be saved without the rest of that.
type Part struct {
	Dir string
	// wanted has its files, and the directories on the way to those.
	wanted map[string]bool
}

// Omits reports whether p's snapshot leaves path out.
func (p Part) Omits(path string) bool { return !p.wanted[path] }

// A Reach says which targets of symlinks can be saved.
type Reach struct {
	// MountOf returns the mount point of a real path, if a job can be served that.
	MountOf func(path string) (point string, served bool)
	// Excluded are the paths that the user has left live.
	Excluded []string
}

// A link is a frozen symlink that leads to live storage.
type link struct {
	path, end, mountPoint string
	mode                  fs.FileMode
}

// liveLinks returns those that lead out of all that s has read.
func (s *Survey) liveLinks(r Reach) (links []link) {
	for _, f := range s.all.Files {
		if f.Mode.Type() != fs.ModeSymlink {
			continue
		}
		end, _ := s.follow(f.Path)
		point, served := r.MountOf(end)
		if _, frozen := s.all.at(end); frozen || !served || job.WithinAny(end, r.Excluded) || job.Within(f.Path, end) {
			continue
		}
		if info, err := os.Stat(end); err == nil { // or else it leads nowhere, or to what is closed to the user
			links = append(links, link{f.Path, end, point, info.Mode()})
		}
	}
	return links
}

// Parts returns what can be saved of the symlinks' targets. The caller saves each, and has s read it.
func (s *Survey) Parts(r Reach) []Part {
	groups := map[string][]string{}
	for _, l := range s.liveLinks(r) {
		if !l.mode.IsRegular() || !isInstalled(l.path, l.end) {
			continue
		}
		if store := s.storeOf(l); store != l.end {
			groups[store] = append(groups[store], l.end)
		}
	}
	return partsOf(slices.Collect(maps.Values(groups)))
}

// Unfrozen returns the directories that would have to be frozen too, for no symlink to lead to live code. It follows the reading of the Parts.
func (s *Survey) Unfrozen(r Reach) []string {
	dirs := map[string]bool{}
	for _, l := range s.liveLinks(r) {
		switch dir := filepath.Dir(l.end); {
		case l.mode.IsDir():
			dirs[l.end] = true
		case dirs[dir] || !l.mode.IsRegular() || !isCode(l.end, l.mode):
		case filepath.Base(dir) == "bin" && !job.Within(l.path, filepath.Dir(dir)): // whose libraries lie beside it
			dirs[filepath.Dir(dir)] = true
		default:
			dirs[dir] = true
		}
	}
	return job.Outermost(slices.Sorted(maps.Keys(dirs)))
}

// storeOf returns the highest directory that holds l's target and nothing frozen, and from which a save can list its way down. With none, it returns the target.
func (s *Survey) storeOf(l link) string {
	top := l.end
	for top != l.mountPoint && !job.Holds(filepath.Dir(top), s.all.Dirs...) && unix.Access(filepath.Dir(top), unix.R_OK) == nil {
		top = filepath.Dir(top)
	}
	return top
}

// partsOf makes a Part of the lowest directory that holds all of each group of files.
func partsOf(groups [][]string) (parts []Part) {
	byDir := map[string][]string{}
	for _, paths := range groups {
		dir := filepath.Dir(paths[0])
		for _, path := range paths {
			for !job.Within(path, dir) {
				dir = filepath.Dir(dir)
			}
		}
		byDir[dir] = append(byDir[dir], paths...)
	}
	for _, dir := range slices.Sorted(maps.Keys(byDir)) {
		p := Part{dir, map[string]bool{}}
		for _, path := range byDir[dir] {
			for ; path != dir; path = filepath.Dir(path) {
				p.wanted[path] = true
			}
		}
		parts = append(parts, p)
	}
	return parts
}
