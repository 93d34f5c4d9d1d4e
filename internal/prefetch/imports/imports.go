// Package imports fetches the Python modules that ranks are about to import.
//
// An import is a serial chain: each module is found and read before the next is
// known. But a compiled module says what it imports, so a [Follower] can run
// down the same chain, several modules at a time and in Python's own order.
package imports

import (
	"path"
	"slices"
	"strings"
	"sync"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/prefetch/agenda"
	"kestrel.example/treecache/internal/prefetch/pyc"
)

// A Tree is the snapshot. Its methods fetch what they are asked about, and wait.
type Tree interface {
	// List returns the names in a directory, or nil.
	List(dir string) item.Listing
	// Load fetches what Python will use of a file. It returns the first MiB of a
	// module that is no extension.
	Load(at agenda.Place, file string) []byte
	// Stat fetches a file's attributes.
	Stat(file string)
}

// A Follower is safe for concurrent use.
type Follower struct {
	tree   Tree
	agenda *agenda.Agenda

	mu sync.Mutex // guards the fields below
	// followed holds the modules whose imports have been put on the agenda.
	followed map[module]bool
	// searched is Python's search path, as far as ranks have shown it.
	searched []string
	// tag is that of the latest compiled file that a rank used.
	tag string
	// homeless holds the program's own imports that are not on searched so far.
	homeless []step
}

// mostScripts bounds the sources that are kept in mind until Python is seen to run.
const mostScripts = 16

type step struct {
	at agenda.Place
	do func()
}

// NewFollower returns a Follower whose calls of tree are steps on an agenda.
func NewFollower(tree Tree, steps *agenda.Agenda) *Follower {
	return &Follower{tree: tree, agenda: steps, followed: map[module]bool{}}
}

// Used notes that a rank has looked at file. It does not wait.
func (f *Follower) Used(file string) {
	m, isCompiled := compiledModule(file)
	stem, isSource := strings.CutSuffix(path.Base(file), sourceExt)
	if !isCompiled && !isSource && !isExtension(path.Base(file)) {
		return
	}
	f.mu.Lock()
	if isCompiled {
		f.tag = m.tag
	}
	at, tag := f.agenda.Now(), f.tag
	if isSource && tag == "" && len(f.homeless) < mostScripts { // a script is looked at before Python starts
		f.homeless = append(f.homeless, step{at, func() { f.Used(file) }})
	}
	f.mu.Unlock()
	switch {
	case isCompiled:
		f.agenda.Add(at, func() {
			if f.claim(m) {
				f.search(m.dir)
				f.follow(at, m, pyc.Imports(f.tree.Load(at, file)))
			}
		})
	case !isSource:
		f.agenda.Add(at, func() { f.search(path.Dir(file)) })
	case tag != "": // or else it is not Python that is looking
		f.agenda.Add(at, func() { f.script(at, module{path.Dir(file), stem, tag}) })
	}
}

// script follows a module whose source a rank has looked at.
func (f *Follower) script(at agenda.Place, m module) {
	if !f.claim(m) {
		return
	}
	f.search(m.dir)
	if f.isCompiled(m) {
		f.follow(at, m, pyc.Imports(f.tree.Load(at, m.compiled())))
		return
	}
	for i, s := range inSource(string(f.tree.Load(at, m.source()))) {
		f.expect(at.Then(i), m.dir, s)
	}
}

// Expect notes the modules that the program will import, by their dotted names.
// Unlike one that a rank has got to, they can fill the time in which it computes.
func (f *Follower) Expect(modules []string) {
	for i, name := range modules {
		f.expect(agenda.Later.Then(1).Then(i), "/", pyc.Import{Module: name})
	}
}

// expect plans one of the program's own imports. These are known before most of
// the search path is, so one that is not found is tried again as that grows.
func (f *Follower) expect(at agenda.Place, dir string, s pyc.Import) {
	var try func()
	try = func() {
		f.mu.Lock()
		tag, known := f.tag, len(f.searched)
		f.mu.Unlock()
		if tag != "" && f.run(at, dir, s, tag) {
			return
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if len(f.searched) > known {
			f.agenda.Add(at, try)
		} else if len(f.homeless) < mostStatements {
			f.homeless = append(f.homeless, step{at, try})
		}
	}
	f.agenda.Add(at, try)
}

// search adds the directory above dir's outermost package to the search path.
func (f *Follower) search(dir string) {
	for dir != "/" && has(f.tree.List(dir), initFile) {
		dir = path.Dir(dir)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !slices.Contains(f.searched, dir) {
		f.searched = append(f.searched, dir)
		for _, s := range f.homeless {
			f.agenda.Add(s.at, s.do)
		}
		f.homeless = nil
	}
}

// claim reports whether m is new.
func (f *Follower) claim(m module) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	known := f.followed[m]
	f.followed[m] = true
	return !known
}

// follow plans m's imports.
func (f *Follower) follow(at agenda.Place, m module, statements []pyc.Import) {
	for i, s := range statements {
		f.agenda.Add(at.Then(i), func() { f.run(at.Then(i), m.dir, s, m.tag) })
	}
}

// run carries out a statement of a module in dir, and reports whether it knew where to look.
func (f *Follower) run(at agenda.Place, dir string, s pyc.Import, tag string) bool {
	names := strings.FieldsFunc(s.Module, func(r rune) bool { return r == '.' })
	for level := s.Level; level > 1 && dir != "/"; level-- {
		dir = path.Dir(dir)
	}
	if s.Level == 0 {
		dir = f.home(names, tag)
	}
	if dir != "" {
		f.descend(at, dir, names, s.From, tag)
	}
	return dir != ""
}

// home returns the directory of the search path that has the first of names, or "".
func (f *Follower) home(names []string, tag string) string {
	f.mu.Lock()
	searched := f.searched // only ever appended to
	f.mu.Unlock()
	for _, dir := range searched {
		if len(names) > 0 && find(f.tree.List(dir), names[0], tag) != "" {
			return dir
		}
	}
	return ""
}

// descend imports the path of names below dir, and then each of from in it.
func (f *Follower) descend(at agenda.Place, dir string, names, from []string, tag string) {
	listing := f.tree.List(dir)
	if len(names) == 0 {
		for i, name := range from {
			if find(listing, name, tag) != "" {
				f.agenda.Add(at.Then(i), func() { f.descend(at.Then(i), dir, []string{name}, nil, tag) })
			}
		}
		return
	}
	switch found := find(listing, names[0], tag); {
	case found == "":
	case isExtension(found):
		if f.claim(module{dir: dir, name: found}) {
			f.tree.Load(at, path.Join(dir, found))
		}
	case path.Ext(found) == sourceExt:
		f.load(at, module{dir, names[0], tag})
	default:
		dir = path.Join(dir, found)
		f.agenda.Add(at.Then(1), func() { f.descend(at.Then(1), dir, names[1:], from, tag) })
		if has(f.tree.List(dir), initFile) {
			f.load(at.Then(0), module{dir, initName, tag})
		}
	}
}

// load fetches what Python looks at to load m. The compiled file goes first,
// since it leads to more.
func (f *Follower) load(at agenda.Place, m module) {
	if !f.claim(m) {
		return
	}
	if !f.isCompiled(m) {
		f.follow(at, m, inSource(string(f.tree.Load(at, m.source()))))
		return
	}
	f.follow(at, m, pyc.Imports(f.tree.Load(at, m.compiled())))
	f.tree.Stat(m.source())
}

func (f *Follower) isCompiled(m module) bool {
	return has(f.tree.List(m.dir), CacheDir) && has(f.tree.List(path.Dir(m.compiled())), path.Base(m.compiled()))
}
