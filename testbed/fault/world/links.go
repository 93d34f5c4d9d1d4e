package world

import (
	"os"
	"path"
	"path/filepath"
	"strings"
)

// A link is a symlink or, if hard is set, a second name of a file. Its target is
// a name in the same directory.
type link struct {
	path, target string
	hard         bool
}

func (l link) leadsTo() string { return path.Join(path.Dir(l.path), l.target) }

func (l link) make(top string) error {
	if l.hard {
		return os.Link(filepath.Join(top, l.leadsTo()), filepath.Join(top, l.path))
	}
	return os.Symlink(l.target, filepath.Join(top, l.path))
}

// links returns those of a group and of its twin, whose targets differ but are as long.
func (g Group) links() []link {
	twin := g.Dir + twinSuffix
	return []link{
		{path: g.Alias, target: path.Base(g.Dir)},
		{path: g.Symlink, target: "file1"}, {path: twin + "/symlink", target: "file2"},
		{path: g.Dangling, target: "absent"}, {path: twin + "/dangling", target: "vacant"},
		{path: g.HardLink, target: "file0", hard: true}, {path: twin + "/hardlink", target: "file0", hard: true},
	}
}

func (w *World) liveLinks() (links []link) {
	for g := range w.Groups {
		links = append(links, w.Group(g).links()...)
	}
	return links
}

// Resolve returns where p leads, which may be missing. It follows a symlink at
// the very end only if told to.
func (w *World) Resolve(p string, followLast bool) string {
	resolved, names := ".", strings.Split(p, "/")
	for i, name := range names {
		resolved = path.Join(resolved, name)
		if e := w.Lookup(resolved); e != nil && e.Target != "" && (followLast || i < len(names)-1) {
			resolved = path.Join(path.Dir(resolved), e.Target) // never to another symlink
		}
	}
	return resolved
}
