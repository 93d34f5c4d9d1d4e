package outline

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"al.essio.dev/pkg/shellescape"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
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
	// MostFiles and MostBytes bound what one symlink in the user's code may add.
	MostFiles, MostBytes int64
}

// largestData is the most that a file may take which is no code, and which an environment's symlink leads to.
const largestData = 256 << 20

// A lead is a path that may lead to code.
type lead struct {
	// first is the frozen symlink by which it was found.
	path, first string
	// beside is the directory of that link's script, if it was found by the imports of that.
	beside string
}

// Parts returns what the symlinks of the snapshots so far lead to. The caller saves each, and has s read it.
// A linked directory is saved only if it is a package or an environment links to it, since any other may hold data or results.
// Unfrozen are those others that have code at their top.
func (s *Survey) Parts(r Reach) (_ []Part, unfrozen []string, _ error) {
	var leads []lead
	for _, f := range s.all.Files {
		if f.Mode.Type() == fs.ModeSymlink {
			leads = append(leads, lead{path: f.Path, first: f.Path})
		}
	}
	var whole []string
	groups, ofEnvironment, seen, added := map[string][]string{}, map[string]bool{}, map[lead]bool{}, map[string]size{}
	for i := 0; i < len(leads); i++ {
		l := leads[i]
		end, live := s.follow(l.path)
		point, served := r.MountOf(end)
		if _, frozen := s.all.at(end); frozen || !served || job.WithinAny(end, whole) || job.WithinAny(end, r.Excluded) || job.Within(l.first, end) {
			continue
		}
		info, err := os.Stat(end)
		if err != nil { // the link leads nowhere, or to what is closed to the user
			continue
		}
		inEnvironment := job.WithinAny(l.first, s.environment)
		var next []string
		group, taken := groupOf(end, l.first, point), size{1, info.Size()}
		isWhole := info.IsDir() && inEnvironment && holdsCode(end, nearTop)
		if !inEnvironment && isPackage(end) {
			taken = r.sizeOf(end)
			isWhole = r.allows(taken)
		}
		switch {
		case isWhole:
			next = filesIn(end, func(e fs.DirEntry) bool { return e.Type() == fs.ModeSymlink })
			whole, ofEnvironment[end] = append(whole, end), inEnvironment
			groups[group] = append(groups[group], end)
		case info.IsDir() && filepath.Dir(l.path) == l.beside && !isPackage(end) && s.hasPackage(filepath.Base(l.path)): // which Python takes instead
			continue
		case info.IsDir() && l.path == end && !isEnvironment(end) && holdsCode(end, nearTop): // no link leads here, but a script's import
			next, taken = mayBeCodeIn(end), size{}
		case info.IsDir() && holdsCode(end, atTop):
			unfrozen = append(unfrozen, end)
			continue
		case info.Mode().IsRegular() && (inEnvironment && info.Size() <= largestData || isCode(end, info.Mode())):
			groups[group] = append(groups[group], end)
			for _, link := range live { // such as a library's other names
				if to, _ := s.follow(link); to == end && filepath.Dir(link) == filepath.Dir(end) {
					its := groupOf(link, l.first, point)
					groups[its] = append(groups[its], link)
				}
			}
			if !inEnvironment && l.path == l.first {
				l.beside = filepath.Dir(end)
			}
		default:
			continue
		}
		if seen[lead{end, l.first, l.beside}] {
			continue
		}
		seen[lead{end, l.first, l.beside}] = true
		if added[l.first] = added[l.first].plus(taken); !inEnvironment && !r.allows(added[l.first]) {
			return nil, nil, fmt.Errorf("the symlink %q leads to more code than can be frozen; leave it live with --exclude %s", l.first, shellescape.Quote(l.first))
		}
		if l.beside != "" && (isWhole || !info.IsDir()) {
			next = append(next, importedBy(end, l.beside)...)
		}
		for _, path := range next {
			leads = append(leads, lead{path, l.first, l.beside})
		}
	}
	for _, dir := range whole {
		if s.all.Dirs = append(s.all.Dirs, dir); ofEnvironment[dir] {
			s.environment = append(s.environment, dir)
		} else {
			s.code = append(s.code, dir)
		}
	}
	unfrozen = slices.DeleteFunc(unfrozen, func(dir string) bool { return job.WithinAny(dir, whole) })
	return partsOf(groups, whole), job.Outermost(unfrozen), nil
}

// hasPackage reports whether a frozen environment has a regular package of that name.
func (s *Survey) hasPackage(name string) bool {
	return slices.ContainsFunc(s.environment, func(env string) bool {
		found, _ := fs.Glob(os.DirFS(env), "lib/python*/site-packages/"+name+"/__init__.py") // a module's name is no pattern
		return len(found) > 0
	})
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
