package plan

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/agenda"
	"kestrel.example/treecache/internal/prefetch/trace"
	"kestrel.example/treecache/internal/view"
)

// While ranks are held for their input they can earn no steps, and their node has nothing to do.
// So it loads their software on trust. See journal/stack-during-hold.md.

// Software with no trace may never be used, so it may add at most 1/blindShare to what the hold must bring.
const blindShare = 8

// A live name takes storage as many operations as chunksPerName chunks. So guesses at most double what the hold asks of it.
const chunksPerName = 4

// LoadSoftware loads what ranks will probably use, until held ends or there is no more room. The
// snapshots take saved bytes as they are stored. It is called after Replay.
func (p *Plan) LoadSoftware(held context.Context, o item.Opening, saved int64) {
	l := &loading{held: held, pages: p.Memory / 2}
	l.steps.SetLimit(firstSteps)
	blindRoom := min(o.Room, o.Input/blindShare)
	if r := p.replay.Load(); slices.ContainsFunc(r.steps, r.isOfSoftware) {
		r.takeAll(l, o.Room, saved)
	} else if saved <= blindRoom {
		for _, top := range job.Outermost(p.Spec.SavedDirs) {
			p.loadTree(l, p.directoryAt(top))
		}
		p.loadLive(l, blindRoom-saved, o.Input/item.ChunkSize/chunksPerName)
	}
	_ = l.steps.Wait() // no step fails
}

// A loading is the steps that are taken during a hold.
type loading struct {
	held  context.Context
	steps errgroup.Group
	// pages is how many more bytes may go into the page cache.
	pages int64
}

func (l *loading) goesOn() bool { return l.held.Err() == nil && l.pages >= 0 }

// take starts a step, once few enough are under way.
func (l *loading) take(step func()) {
	l.steps.Go(func() error {
		defer agenda.Contain()
		if l.held.Err() == nil {
			step()
		}
		return nil
	})
}

// isOfSoftware reports whether s is mostly of software, which every node needs. An order also has data that only one has read.
func (r *replay) isOfSoftware(s *step) bool {
	software := 0
	for _, u := range s.uses {
		if r.plan.isSoftware(r.Dirs[u.Dir]) {
			software++
		}
	}
	return 2*software > len(s.uses)
}

// takeAll takes the trace's steps in order, while what they fetch has so much room in the job's caches.
func (r *replay) takeAll(l *loading, room, saved int64) {
	// What a saved file takes as it is stored is not known, so snapshots count whole if they can.
	countsWhole := saved <= room
	if countsWhole {
		room -= saved
	}
	spend := func(c cost) {
		l.pages -= c.live + c.saved
		if room -= c.live; !countsWhole {
			room -= c.saved
		}
	}
	for i, s := range r.steps {
		if !r.isOfSoftware(s) {
			continue
		}
		if spend(r.costOf(s)); !l.goesOn() || room < 0 {
			return
		}
		l.take(func() {
			if !s.earned.Swap(true) {
				r.take(s, agenda.Later.Then(i))
			}
		})
		if slices.ContainsFunc(s.uses, func(u trace.Use) bool { return u.Unsure }) { // an order has no sizes
			select {
			case <-s.ready:
				spend(s.unforeseen)
			case <-l.held.Done():
			}
		}
	}
}

// A cost is bytes of live files, and of saved ones.
type cost struct{ live, saved int64 }

func (c *cost) add(bytes int64, saved bool) {
	if saved {
		c.saved += bytes
	} else {
		c.live += bytes
	}
}

// costOf returns as much of a step's cost as the trace shows.
func (r *replay) costOf(s *step) (c cost) {
	for _, u := range s.uses {
		for _, read := range u.Read {
			c.add(read.Length, r.plan.Spec.Saved(r.Dirs[u.Dir]))
		}
	}
	return c
}

// loadTree brings all that is below d to the node, in the order in which it is saved.
func (p *Plan) loadTree(l *loading, d *directory) {
	if d == nil || !l.goesOn() {
		return
	}
	var dirs []*directory
	for names := range slices.Chunk(d.namesBelow(p.ahead), stepNames) {
		files, more := sortNodes(find(p.ahead, names))
		p.loadFiles(p.ahead, l, files)
		dirs = append(dirs, more...)
	}
	for _, sub := range dirs {
		p.loadTree(l, sub)
	}
}

// loadLive brings the job's live software to the node, level by level, up to so many bytes and names. The
// root serves that only with operations that the input leaves idle, so it looks up many names at once.
func (p *Plan) loadLive(l *loading, room, mostNames int64) {
	var left []name
	enter := func(d *directory) {
		if d != nil && !d.saved && !job.WithinAny(d.path, p.Spec.Paths) {
			left = append(left, d.namesBelow(p.idle)...)
		}
	}
	for _, top := range job.Outermost(p.Spec.Software) {
		enter(p.directoryAt(top))
	}
	for l.goesOn() {
		// A lookup brings the content of a small file, so each name may take a chunk's room.
		n := min(int64(len(left)), firstSteps*stepNames, mostNames, room/item.ChunkSize)
		if n <= 0 {
			return
		}
		files, dirs := sortNodes(find(p.idle, left[:n]))
		left, mostNames = left[n:], mostNames-n
		var fitting []*file
		for _, f := range files {
			if size := f.Entry().Size; size <= max(room, item.ChunkSize) {
				fitting, room = append(fitting, f), room-size
			}
		}
		p.loadFiles(p.idle, l, fitting)
		for _, d := range dirs {
			enter(d)
		}
	}
}

// loadFiles takes a step that brings files to the node. Only those that programs read whole go
// into the page cache, since this launch's trace cannot see what ranks read of those.
func (p *Plan) loadFiles(ctx context.Context, l *loading, files []*file) {
	for some := range slices.Chunk(files, stepNames) {
		var loads []load
		for _, f := range some {
			if f.isReadWhole() {
				l.pages -= f.Entry().Size
			}
			loads = append(loads, load{file: f, ranges: whole(f), cold: !f.isReadWhole() || l.pages < 0})
		}
		l.take(func() {
			p.fill(ctx, loads)
			for _, each := range loads {
				if !each.cold {
					p.mark(ctx, each.file, loaded)
				}
			}
		})
	}
}

func (d *directory) namesBelow(ctx context.Context) (names []name) {
	for _, row := range d.names(ctx) {
		names = append(names, name{d, row.Name})
	}
	return names
}

func sortNodes(nodes []view.Node) (files []*file, dirs []*directory) {
	for _, node := range nodes {
		switch node := node.(type) {
		case *directory:
			dirs = append(dirs, node)
		case *file:
			files = append(files, node)
		}
	}
	return files, dirs
}
