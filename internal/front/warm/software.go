package warm

import (
	"path"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/plan/imports"
	"kestrel.example/treecache/internal/plan/loader"
)

// The front tells of every program, library and module whose start is read, by
// the helper too. So to have one followed, it is enough to read its first byte.

// followImports returns a follower that reads the modules which Python is about to.
func (m mounted) followImports() *imports.Follower {
	const knownDirs = 512
	dirs, _ := lru.New[string, item.Listing](knownDirs) // fails only for a size below 1
	return imports.NewFollower(importTree{m, dirs}, workers)
}

type importTree struct {
	mounted
	dirs *lru.Cache[string, item.Listing]
}

func (t importTree) List(dir string) item.Listing {
	names, known := t.dirs.Get(dir)
	if !known {
		names = t.list(dir)
		t.dirs.Add(dir, names)
	}
	return names
}

func (t importTree) Read(file string) (content []byte) {
	switch path.Ext(file) {
	case ".py": // Python only looks at its attributes
		t.with(file, unix.O_PATH, func(descriptor) {})
	case ".pyc":
		t.with(file, forReading, func(d descriptor) {
			content = make([]byte, min(d.size(""), item.ChunkSize))
			n, _ := d.ReadAt(content, 0)
			content = content[:n]
		})
	default:
		t.touch(file)
	}
	return content
}

// touch reads a file's first byte, and reports whether there is such a file.
func (m mounted) touch(file string) bool {
	return m.with(file, forReading, func(d descriptor) { _, _ = d.ReadAt(make([]byte, 1), 0) })
}

// loadFor returns a function that gives readers what the loader will touch of a
// program or library, and looks for the libraries that it needs.
func (m mounted) loadFor(readers chan<- span) func(string) {
	const mostSought = 16 // at once; a large library needs dozens
	var sought sync.Map   // the loader too loads each name once
	var finding errgroup.Group
	finding.SetLimit(mostSought)
	return func(file string) {
		var plan loader.Plan
		m.with(file, forReading, func(d descriptor) { plan = loader.PlanFor(d) })
		for _, r := range plan.Touched {
			queueSpans(readers, file, r.Offset, r.Length)
		}
		dirs := searchPath(path.Dir(file), plan.Searched)
		for _, name := range plan.Needed {
			if _, known := sought.LoadOrStore(name, nil); !known && !strings.Contains(name, "/") {
				finding.Go(func() error { m.find(dirs, name); return nil })
			}
		}
	}
}

// find touches the library of that name in the first of dirs that has one.
func (m mounted) find(dirs []string, name string) {
	for _, dir := range dirs {
		if m.touch(path.Join(dir, name)) {
			return
		}
	}
}

// searchPath returns where the loader will look through the cache, for a file in
// origin. That itself comes last, since LD_LIBRARY_PATH often has it.
func searchPath(origin string, searched []string) (dirs []string) {
	expand := strings.NewReplacer("${ORIGIN}", origin, "$ORIGIN", origin)
	for _, dir := range searched {
		if expanded := expand.Replace(dir); expanded != dir && path.IsAbs(expanded) {
			dirs = append(dirs, expanded)
		}
	}
	return append(dirs, origin)
}
