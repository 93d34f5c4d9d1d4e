package plan

import (
	"context"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/prefetch/agenda"
	"kestrel.example/treecache/internal/prefetch/trace"
	"kestrel.example/treecache/internal/view"
)

// An earlier launch's trace is cut into steps. A step fills its files' pages, and then has the kernel
// look up its names, misses too, so that ranks pass through it without a request. Only its first name,
// the gate, is left for them to ask. That shows that they follow the trace, which earns more steps,
// and lets them be held until the step is ready.
//
// Links, the fillers and the warmer each set the pace in turn. So many steps are under way,
// and each of those works through them in order, at its own speed. See journal/idle-cores.md.

const (
	// A step ends after stepNames, or so many bytes or misses.
	stepBytes, stepMisses = 16 << 20, 2048
	// firstSteps are taken before ranks have shown any use for them. As many of live files are taken at a time.
	firstSteps = 8
	// Each gate earns stepsEarned of the stepsAhead that follow it. A snapshot's may fill half of the job's memory.
	stepsEarned, stepsAhead = 2, 32
	// searches is how many steps' misses each of the warmer's cores looks up at a time. More would delay the names that ranks wait for.
	searches = 2
	// longestHold bounds the wait at a gate.
	longestHold = time.Second
)

// A replay is a node's way through a trace.
type replay struct {
	*trace.Trace
	plan *Plan
	// live has the steps that fetch content as they find names, and so must be few. saved has the others.
	live, saved, searching *agenda.Agenda
	steps                  []*step
	// gates gives the number of the step that each gate begins, by directory and name.
	gates map[[2]string]int
	// dirs holds each of the trace's directories, once it has been found and listed.
	dirs []atomic.Pointer[tracedDir]
	// inVain counts the holds that have run out since a step was last ready.
	inVain atomic.Int32
}

// A tracedDir is a directory that a trace names.
type tracedDir struct {
	*directory
	// searched is its path, or "" if a miss in it would cost storage.
	searched string
}

type step struct {
	// first is the place of its uses in the trace.
	first                                     int
	uses                                      []trace.Use
	earned, started, found, hurried, repeated atomic.Bool
	ready                                     chan struct{}
	// unforeseen is what it has cost beyond what the trace shows, once it is ready.
	unforeseen cost
}

// Replay follows an earlier launch's trace, as far as this node's ranks do.
func (p *Plan) Replay(t *trace.Trace) {
	r := &replay{
		Trace: t, plan: p, live: agenda.New(firstSteps), saved: agenda.New(stepsAhead), searching: agenda.New(searches * p.Lookers),
		gates: map[[2]string]int{}, dirs: make([]atomic.Pointer[tracedDir], len(t.Dirs)),
	}
	isDir := map[string]bool{}
	for _, dir := range t.Dirs {
		for ; dir != "/" && !isDir[dir]; dir = path.Dir(dir) {
			isDir[dir] = true
		}
	}
	var bytes, unsure int64
	first, misses := 0, 0
	cut := func(end int) {
		r.steps = append(r.steps, &step{first: first, uses: t.Uses[first:end], ready: make(chan struct{})})
		first, bytes, unsure, misses = end, 0, 0, 0
	}
	for i, u := range t.Uses {
		// The kernel learns of directories on the way to other names.
		full := i-first >= stepNames || max(bytes, unsure) >= min(stepBytes, p.Budget/4) || misses >= stepMisses
		if (full || len(r.gates) == 0) && u.Base != "" && !isDir[t.Path(u.Name)] {
			if full {
				cut(i)
			}
			r.gates[[2]string{t.Dirs[u.Dir], u.Base}] = len(r.steps)
		}
		for _, read := range u.Read {
			bytes += read.Length
		}
		if u.Unsure && !p.isSoftware(t.Dirs[u.Dir]) { // an order has no sizes, and input's files are seldom tiny
			unsure += item.ChunkSize
		}
		misses += u.MissCount()
	}
	cut(len(t.Uses))
	p.replay.Store(r)
	r.earn(0, firstSteps)
}

// earn puts so many more steps on the agenda, from one on.
func (r *replay) earn(from, count int) {
	ahead := stepsAhead
	if from < len(r.steps) && r.agendaOf(r.steps[from]) == r.saved && r.plan.SnapshotsFit {
		ahead = max(ahead, int(r.plan.Memory/2/stepBytes))
	}
	for i := from; i < min(from+ahead, len(r.steps)) && count > 0; i++ {
		if s := r.steps[i]; !s.earned.Swap(true) {
			r.agendaOf(s).Add(agenda.Later.Then(i), func() { r.take(s, agenda.Later.Then(i)) })
			count--
		}
	}
}

func (r *replay) agendaOf(s *step) *agenda.Agenda {
	if slices.ContainsFunc(s.uses, func(u trace.Use) bool { return u.Base != "" && !r.plan.Spec.Saved(r.Dirs[u.Dir]) }) {
		return r.live
	}
	return r.saved
}

// pass is told of each name that a rank is about to find, and holds it at a gate.
func (r *replay) pass(ctx context.Context, d *directory, base string) {
	if r == nil {
		return
	}
	i, isGate := r.gates[[2]string{d.path, base}]
	if !isGate {
		return
	}
	s := r.steps[i]
	if !s.repeated.Swap(true) {
		r.earn(i+1, stepsEarned)
		if s.earned.Load() && d.traced {
			r.plan.Recorder.Repeat(r.Trace, s.uses)
		}
	}
	if s.started.Load() {
		if !s.found.Load() && !d.saved && !s.hurried.Swap(true) {
			go r.hurry(s)
		}
		if r.inVain.Load() < firstSteps && !awaitUntil(ctx, s.ready, time.Now().Add(longestHold)) {
			r.inVain.Add(1)
		}
	}
}

// hurry lets the root know that a rank waits for a step's names. It would otherwise give later steps as much of storage's time.
func (r *replay) hurry(s *step) {
	defer agenda.Contain()
	r.plan.Validate(item.WithUrgency(r.plan.ahead, item.Demand), s.first, len(s.uses))
}

func (r *replay) take(s *step, at agenda.Place) {
	s.started.Store(true)
	defer close(s.ready)
	defer r.inVain.Store(0)
	p := r.plan
	r.findDirectories(s)

	var missing sync.WaitGroup
	defer missing.Wait()
	r.searching.Go(&missing, at, func() { r.search(s) })

	uses := slices.DeleteFunc(slices.Clone(s.uses), func(u trace.Use) bool { return u.Base == "" || r.dirs[u.Dir].Load() == nil })
	names := make([]name, len(uses))
	for i, u := range uses {
		names[i] = name{r.dirs[u.Dir].Load().directory, u.Base}
	}
	var paths view.Paths
	var loads []load
	p.Validate(p.ahead, s.first, len(s.uses))
	nodes := find(p.ahead, names)
	s.found.Store(true)
	for i, node := range nodes {
		u := uses[i]
		if f, ok := node.(*file); ok {
			p.foresee(f)
			if u.Unsure && f.isReadWhole() {
				u.Read = whole(f)
				s.unforeseen.add(f.Entry().Size, f.dir.saved)
			}
			if len(u.Read) > 0 {
				loads = append(loads, load{file: f, ranges: u.Read, cold: slices.Contains(p.Spec.Snapshots, f.path())})
			}
		}
		if d, ok := node.(*directory); ok {
			d.entered.Store(true) // ranks' use of its files will not be seen, so they would seem to roam
		}
		if _, isGate := r.gates[[2]string{r.Dirs[u.Dir], u.Base}]; node != nil && !isGate {
			paths = paths.Add(r.Dirs[u.Dir], u.Base)
		}
	}
	if s.first == 0 { // or its content would wait for the warmer's start, and then among that of later steps
		prefetch(loads, p.Budget/2)
	}
	p.fillAt(p.ahead, at, loads)
	p.kernel.LookUp(paths)
}

// search has the kernel learn a step's misses.
func (r *replay) search(s *step) {
	buf := buffer.Get()
	defer buf.Release()
	paths := view.Paths(buf[:0])
	for _, u := range s.uses {
		for dir, base := range r.Misses(u) {
			if d := r.dirs[dir].Load(); d != nil && d.searched != "" {
				paths = paths.Add(d.searched, string(base))
			}
		}
	}
	r.plan.kernel.LookUp(paths)
}

// prefetch asks for the first so many bytes of loads.
func prefetch(loads []load, bytes int64) {
	for _, l := range loads {
		for _, r := range l.ranges {
			if length := min(r.Length, bytes); length > 0 {
				l.file.Prefetch(r.Offset, length)
				bytes -= length
			}
		}
	}
}

// isReadWhole reports whether a program that finds f is likely to read all of it.
func (f *file) isReadWhole() bool {
	e := f.Entry()
	return e.Size <= item.ChunkSize && (e.Inline || path.Ext(f.name) != ".py")
}

// findDirectories finds and lists those that s has names in. One that is gone stays nil.
func (r *replay) findDirectories(s *step) {
	p, dirs := r.plan, map[int]bool{}
	need := func(number int) {
		if r.dirs[number].Load() == nil {
			dirs[number] = true
		}
	}
	for _, u := range s.uses {
		need(u.Dir)
		for dir := range r.Misses(u) {
			need(dir)
		}
	}
	// To ask for all at once spares a round trip for each directory on the way.
	for number := range dirs {
		for at := r.Dirs[number]; at != "/"; at = path.Dir(at) {
			if _, known := p.dirs.Load(at); known {
				break
			}
			p.list(at)
		}
	}
	var finding errgroup.Group
	finding.SetLimit(stepNames) // since a node forgets what it is asked while much is on its way
	for number := range dirs {
		finding.Go(func() error {
			defer agenda.Contain()
			if d := p.directoryAt(r.Dirs[number]); d != nil {
				d.names(p.ahead)
				found := &tracedDir{directory: d}
				if !d.Entry().ByName {
					found.searched = d.path
				}
				r.dirs[number].Store(found)
			}
			return nil
		})
	}
	_ = finding.Wait()
}
