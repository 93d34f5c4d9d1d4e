// Package plan brings what a node's ranks will need into the kernel's caches, before they ask.
//
// A launch is mostly a serial chain of lookups, during which storage, links and cores
// would sit idle. A plan fills that time with steps (step.go), each of which fetches some
// files and pushes them into the page cache. Three sources feed it:
//
//   - an earlier launch's trace (replay.go);
//   - what code says that it will load: Python's imports and a program's libraries (code.go);
//   - ranks' habits in directories (habits.go, directory.go, sweep.go).
//
// A step asks for an item as a rank would, but less urgently. So the same steps of many
// nodes merge in the trees, a new root is simply asked again, and a node gets only what
// its own ranks call for. No step changes an answer.
package plan

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/agenda"
	"kestrel.example/treecache/internal/prefetch/imports"
	"kestrel.example/treecache/internal/prefetch/trace"
	"kestrel.example/treecache/internal/view"
)

// workers is how many guesses wait for their items at a time.
const workers = 32

// A plan keeps one directory of input, at about 1 kB, for each memoryPerDir of the job's. A data set may have one for each sample.
const memoryPerDir = 64 << 10

// Config is what a plan is made from.
type Config struct {
	Spec *job.Spec
	// Recorder, unless nil, is told what ranks ask of the job's software.
	Recorder *trace.Recorder
	// Budget is the most bytes that may wait in the node's cache to be used. Memory is what
	// the job may use on this machine, and Keepable how many bytes all its caches can keep.
	Budget, Memory, Keepable int64
	// SnapshotsFit says that the saved snapshots, as they are stored, take at most half of that.
	SnapshotsFit bool
	// Lookers is how many cores look names up, and Fillers how many may fill the page cache for each urgency.
	Lookers, Fillers int
	// Ask starts to get an item that belongs to no file. It does not wait.
	Ask func(item.Key)
	// Validate waits until the remembered files among some of the trace's uses have been checked. It takes no fetch.
	Validate func(ctx context.Context, first, count int)
}

// A Kernel is the caches of the mount through which ranks see a plan's tree.
type Kernel interface {
	// LookUp has the kernel learn what is at paths, whose directories are no symlinks.
	LookUp(paths view.Paths) (done bool)
	// Fill calls store with a blank for each of files, and then lets ranks find those.
	Fill(files []view.File, store func([]view.Blank))
}

// A Plan is safe for concurrent use.
type Plan struct {
	Config
	kernel Kernel
	// ahead is the context of most steps' reads, and idle that of the least sure.
	ahead, idle context.Context
	top         *directory
	// code has the steps that follow imports and libraries, and agenda all others.
	agenda, code *agenda.Agenda
	imports      *imports.Follower
	pipes        [item.Urgencies]pipe
	replay       atomic.Pointer[replay]
	// dirs holds the *directory of each path that has been found to be one, unless that is transient.
	dirs sync.Map
	// inputRoom is how many more directories of input it may take.
	inputRoom atomic.Int64
	// sought holds the names of libraries, each of which the loader too loads once.
	sought sync.Map

	mu sync.Mutex // guards each directory's usage and habits
}

// New returns a plan for those who read tree, which lasts until ctx ends.
func New(ctx context.Context, tree view.Node, c Config) *Plan {
	p := &Plan{
		Config: c, ahead: item.WithUrgency(ctx, item.Ahead), idle: item.WithUrgency(ctx, item.Idle),
		agenda: agenda.New(workers), code: agenda.New(followers(c.Spec)),
	}
	for i := range p.pipes {
		p.pipes[i] = newPipe(c.Budget, c.Fillers)
	}
	p.inputRoom.Store(c.Memory / memoryPerDir)
	p.top = &directory{Node: tree, plan: p, path: "/", habits: new(habits)}
	p.imports = imports.NewFollower(importTree{p}, p.code)
	return p
}

// Top returns the tree that ranks must be shown.
func (p *Plan) Top() view.Node { return p.top }

// Start must be called before ranks come.
func (p *Plan) Start(k Kernel) {
	p.kernel = k
	p.imports.Expect(p.Spec.Imports)
}

// byRank reports whether ctx is a rank's own request, and not the warmer's or a step's.
func byRank(ctx context.Context) bool {
	return item.UrgencyOf(ctx) == item.Demand && ctx.Value(view.WarmerKey{}) != true
}

// A directory tells the plan what ranks do in it. There is one for each path, unless it is transient.
type directory struct {
	view.Node
	plan   *Plan
	parent *directory // nil at the top
	path   string
	// habits are shared by all of one tree of software or input.
	habits *habits
	// software says that it holds software, saved that a saved snapshot has it, and traced that traces do.
	software, saved, traced bool
	// transient says that the plan had no room for it. It then lasts only while the kernel holds it, and no sweep starts from it.
	transient bool
	// environment stands for it as the parent of its children, once its names have shown that it holds software which the job has not named.
	environment atomic.Pointer[directory]
	// entered says that ranks have looked up any name in it.
	entered atomic.Bool
	// filter is set once its names are known.
	filter atomic.Pointer[item.Filter]
	// listed says that a huge directory's names have been fetched all the same.
	listed atomic.Bool
	// filled holds the filling of each name that a step puts in the page cache, until the kernel asks for it.
	// Its items may have left the node by then.
	filled sync.Map
	usage
}

func (p *Plan) isSoftware(dir string) bool {
	return p.Spec.Saved(dir) || job.WithinAny(dir, p.Spec.Software) || job.WithinAny(dir, p.Spec.InPlace)
}

func (p *Plan) newDirectory(parent *directory, at string, node view.Node) *directory {
	spec, around := p.Spec, cmp.Or(parent.environment.Load(), parent)
	d := &directory{Node: node, plan: p, parent: parent, path: at, habits: around.habits, saved: spec.Saved(at)}
	d.software = around.software || p.isSoftware(at)
	d.traced = spec.Traces(at)
	if d.software != around.software || d.saved != parent.saved {
		d.habits = &habits{top: d}
	}
	isInput := !d.software && !d.traced
	if _, known := p.dirs.Load(at); !known && isInput && p.inputRoom.Load() <= 0 {
		d.transient = true
		return d
	}
	known, old := p.dirs.LoadOrStore(at, d)
	if isInput && !old {
		p.inputRoom.Add(-1)
	}
	return known.(*directory)
}

// noticeEnvironment is for a job's own cache, which is planned before most of the job's commands are known.
func (d *directory) noticeEnvironment(names item.Listing) {
	has := func(name string) bool { _, listed := names.Index(name); return listed }
	if d.plan.Spec.Lasting && !d.software && d.environment.Load() == nil && slices.ContainsFunc(job.EnvironmentMarks, has) {
		top := &directory{Node: d.Node, plan: d.plan, parent: d.parent, path: d.path, software: true}
		top.habits = &habits{top: top}
		d.environment.CompareAndSwap(nil, top)
	}
}

func (d *directory) Lookup(ctx context.Context, name string) (view.Node, error) {
	if !byRank(ctx) {
		return d.child(ctx, name)
	}
	p := d.plan
	p.entered(d)
	names := d.names(ctx)
	d.noticeEnvironment(names)
	if place, listed := names.Index(name); listed { // what follows from a lookup need not wait for its answer
		p.replay.Load().pass(ctx, d, name)
		p.used(d, names, place)
	}
	child, err := d.child(ctx, name)
	if names == nil && err == nil {
		p.replay.Load().pass(ctx, d, name)
		p.usedUnlisted(d)
	}
	if err != nil {
		if d.traced && !d.Entry().ByName && errors.Is(err, item.ErrMissing) { // or else to repeat it would cost storage
			p.Recorder.Missed(d.path, name)
		}
		return nil, err
	}
	if f, ok := child.(*file); ok {
		p.found(ctx, f)
		p.Recorder.Read(d.record(name), f.filled...)
	} else {
		d.record(name)
	}
	return child, nil
}

// child is Lookup with no guessing.
func (d *directory) child(ctx context.Context, name string) (view.Node, error) {
	if item.UrgencyOf(ctx) == item.Demand {
		if f, ok := d.filled.LoadAndDelete(name); ok && f.(filling).await(ctx) {
			return f.(filling).file, nil
		}
	}
	node, err := d.Node.Lookup(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case node.Entry().IsDir():
		// What a plan keeps of a data set would grow with all of it, and not with the node's share.
		if at := path.Join(d.path, name); !slices.Contains(d.plan.Spec.SavedInput, at) {
			return d.plan.newDirectory(d, at, node), nil
		}
	case node.Entry().IsFile():
		return &file{Node: node, dir: d, name: name}, nil
	}
	return node, nil
}

// record notes that ranks have found a name.
func (d *directory) record(name string) trace.Place {
	if !d.traced {
		return trace.Unrecorded
	}
	return d.plan.Recorder.Found(d.path, name)
}

// ReadDir lets a huge directory be read before all of it has arrived.
func (d *directory) ReadDir(ctx context.Context, from int) (item.Listing, error) {
	d.plan.entered(d)
	return view.ReadDir(ctx, d.Node, from)
}

// names returns d's listing, or nil if it has none that is worth going by.
func (d *directory) names(ctx context.Context) item.Listing {
	names, err := view.ModestList(ctx, d.Node) // whoever demands it will hear of any failure
	if err == nil && d.filter.Load() == nil {
		d.filter.Store(new(names.Filter()))
	}
	if errors.Is(err, item.ErrHuge) && d.listed.Load() {
		names, _ = d.List(ctx)
	}
	return names
}

// list asks for the attributes and names of one of d's directories, which spares a round trip.
func (d *directory) list(name string) { d.plan.list(path.Join(d.path, name)) }

func (p *Plan) list(dir string) {
	if !p.Spec.Saved(dir) {
		p.Ask(item.EntryOf(dir))
		p.Ask(item.ListingOf(dir, 0))
	}
}

// directoryAt returns the directory at a path that has no symlinks, or nil.
func (p *Plan) directoryAt(at string) *directory {
	if at == "/" {
		return p.top
	}
	if d, ok := p.dirs.Load(at); ok {
		return d.(*directory)
	}
	parent := p.directoryAt(path.Dir(at))
	if parent == nil {
		return nil
	}
	node, _ := parent.child(p.ahead, path.Base(at))
	d, _ := node.(*directory)
	return d
}

// A file tells the plan how ranks read it.
type file struct {
	view.Node
	dir  *directory
	name string
	// filled is what a step has put in the page cache, where reads are not seen.
	filled []trace.Range
	read   atomic.Int64 // bytes
}

func (f *file) path() string { return path.Join(f.dir.path, f.name) }

func (f *file) ReadAt(ctx context.Context, p []byte, off int64) error {
	plan := f.dir.plan
	if item.UrgencyOf(ctx) != item.Demand {
		return f.Node.ReadAt(ctx, p, off)
	}
	plan.Recorder.Read(f.dir.record(f.name), trace.Range{Offset: off, Length: int64(len(p))})
	plan.reading(ctx, f, int64(len(p)))
	if f.wasDropped(off) {
		plan.reloadBeside(ctx, f)
	}
	err := f.Node.ReadAt(ctx, p, off)
	if err == nil && off == 0 && f.filled == nil {
		plan.began(f, p)
	}
	return err
}
