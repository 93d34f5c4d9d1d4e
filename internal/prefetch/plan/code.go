package plan

import (
	"math"
	"math/bits"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/agenda"
	"kestrel.example/treecache/internal/prefetch/loader"
	"kestrel.example/treecache/internal/view"
)

// smallLibrary is the size up to which the loader touches every chunk.
const smallLibrary = 4 << 20

// followers returns how many names of code are fetched at a time: by Little's law, enough to stay ahead of an interpreter.
// More would queue at storage, where what ranks need next cannot pass them. See journal/first-import.md.
func followers(spec *job.Spec) int {
	const (
		// An interpreter uses about so many names a second.
		pace = 1500
		// A fetch takes so many round trips to storage, some work, and a hop more as the job's nodes double.
		trips, work, hop = 3, time.Millisecond, time.Millisecond
		// A round of looks adds so many trips, and the wait for others to share it.
		lookTrips, gathering = 4, 10 * time.Millisecond
	)
	if spec.RoundTrip == 0 {
		return workers
	}
	fetch := trips*spec.RoundTrip + work + time.Duration(bits.Len(uint(len(spec.Nodes))))*hop
	if spec.ChecksWays {
		fetch += lookTrips*spec.RoundTrip + gathering
	}
	return min(int(math.Ceil(pace*fetch.Seconds())), 4*workers)
}

// resolve returns what is at a path, or nil. It follows symlinks.
func (p *Plan) resolve(at string) view.Node {
	if d, ok := p.dirs.Load(at); ok {
		return d.(*directory)
	}
	if d, ok := p.dirs.Load(path.Dir(at)); ok {
		parent, base := d.(*directory), path.Base(at)
		if row, _ := parent.names(p.ahead).Find(base); row.Type == syscall.DT_DIR {
			parent.list(base)
		}
		if node, err := parent.child(p.ahead, base); err != nil || !node.Entry().IsSymlink() {
			return node
		}
	}
	node, _ := view.Resolve(p.ahead, p.top, at)
	return node
}

// importTree is the plan's tree as an imports.Tree.
type importTree struct{ *Plan }

func (t importTree) List(dir string) item.Listing {
	if d, ok := t.resolve(dir).(*directory); ok {
		return d.names(t.ahead)
	}
	return nil
}

func (t importTree) Load(at agenda.Place, name string) []byte {
	f, ok := t.resolve(name).(*file)
	if !ok {
		return nil
	}
	if !t.foresee(f) { // the order has it, and so what it leads to
		return nil
	}
	if path.Ext(name) == ".so" {
		t.load(at, f)
		return nil
	}
	content := make([]byte, min(f.Entry().Size, item.ChunkSize))
	if f.ReadAt(t.ahead, content, 0) != nil {
		return nil
	}
	t.agenda.Add(at, func() { t.fill(t.ahead, []load{{file: f, ranges: whole(f)}}) })
	return content
}

func (t importTree) Stat(name string) {
	if f, ok := t.resolve(name).(*file); ok {
		t.foresee(f)
	}
}

// began is told the first bytes that ranks read of f.
func (p *Plan) began(f *file, start []byte) {
	if loader.Loads(start) {
		at := p.code.Now()
		p.code.Add(at, func() { p.load(at, f) })
	}
}

// load fetches what the dynamic loader will touch of a program or library, and
// then of the libraries that it needs.
func (p *Plan) load(at agenda.Place, f *file) {
	if size := f.Entry().Size; size <= smallLibrary {
		f.Prefetch(0, size) // or its start and its tables would come one after the other
	}
	loading := loader.PlanFor(readerAt{p, f})
	dirs := p.searchPath(f.dir.path, loading.Searched)
	for i, name := range loading.Needed {
		if _, known := p.sought.LoadOrStore(name, nil); !known && !strings.Contains(name, "/") {
			p.code.Add(at.Then(i), func() { p.seek(at.Then(i), dirs, name) })
		}
	}
	p.agenda.Add(at.Then(len(loading.Needed)), func() { p.fill(p.ahead, []load{{file: f, ranges: loading.Touched}}) })
}

// seek loads the library of that name in the first of dirs that has one.
func (p *Plan) seek(at agenda.Place, dirs []string, name string) {
	for _, dir := range dirs {
		if f, ok := p.resolve(path.Join(dir, name)).(*file); ok {
			if p.foresee(f) {
				p.load(at, f)
			}
			return
		}
	}
}

// searchPath returns where the loader will look through the cache, for a file in
// origin. That itself comes last, since LD_LIBRARY_PATH often has it.
func (p *Plan) searchPath(origin string, searched []string) (dirs []string) {
	expand := strings.NewReplacer("${ORIGIN}", origin, "$ORIGIN", origin)
	for _, dir := range searched {
		expanded := expand.Replace(dir)
		inPlace := slices.ContainsFunc(p.Spec.InPlace, func(top string) bool { return job.Within(dir, top) })
		if path.IsAbs(expanded) && (expanded != dir || inPlace) {
			dirs = append(dirs, expanded)
		}
	}
	return append(dirs, origin)
}

// A readerAt reads a file for a step. It stops short at the end without an error.
type readerAt struct {
	plan *Plan
	file *file
}

func (r readerAt) ReadAt(p []byte, off int64) (int, error) {
	p = p[:max(min(int64(len(p)), r.file.Entry().Size-off), 0)]
	if len(p) == 0 {
		return 0, nil
	}
	if err := r.file.ReadAt(r.plan.ahead, p, off); err != nil {
		return 0, err
	}
	return len(p), nil
}
