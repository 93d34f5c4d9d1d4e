package plan

import (
	"math"
	"path"
	"slices"
	"sync"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/agenda"
	"kestrel.example/treecache/internal/prefetch/imports"
)

// A sweep fills the idle moments of storage and links, while ranks go through a tree in an order that nobody knows.
// It has one rule: each use earns a few guesses at the nearest things of its kind. The tree's budget (habits.go)
// bounds how many may be unused, and each directory has a share of it that grows as use spreads below it.
//
// What is swept long before its use is work that ranks still have when storage has finished. Programs load a package
// before those inside it, so the directories just below the used ones go first. See journal/sweep-order.md.

// sweepers is how many of a sweep's steps are under way at a time.
const sweepers = 4

// A kind is what a sweep fetches. Ranks use a listing by entering its directory.
type kind uint8

const (
	ofListings kind = iota
	ofFiles
	kinds
)

// A sweep is of one kind, in one tree.
type sweep struct {
	// due has the directories that have some of their share left.
	due []*directory
	// near has the used directories whose own files, or those one level down, may be left.
	near []*directory
	// putOff has the large files that were left until the small ones have their room.
	putOff []name
	// spent is what counts against the budget, and steps how many are under way.
	spent, steps int
	// walking guards each directory's cursor, and is taken before plan.mu.
	walking sync.Mutex
}

// A share is a directory's part of a sweep's budget.
type share struct {
	// uses counts those in the directory and below it, and busiest the most below any one of its directories.
	uses, busiest int
	spent         int
	due           bool
}

// A cursor is how far a sweep has come below a directory.
type cursor struct {
	// next is a place in the listing.
	next int
	// open has the directories before that place which may have more to give.
	open []*branch
	done bool
}

// A branch is a directory that a sweep has come to.
type branch struct {
	name
	// asked says that a step has been given it to list.
	asked bool
}

// allowance returns how many more guesses may be made on d's account. Uses in its busiest directory earn it nothing,
// so a mount point is not swept for the sake of one environment on it. The caller holds plan.mu.
func (d *directory) allowance(k kind) int {
	s := &d.shares[k]
	switch {
	case k == ofListings:
		return dirLead*(s.uses-s.busiest-1) - s.spent // ranks enter d on the way to anything below it
	case d.software && !d.saved:
		return d.habits.lead()*(s.uses-s.busiest) - s.spent
	case d == d.habits.top, !d.software && d.used == d.files && d.used > 0:
		// A saved snapshot is swept from its top, as it is laid out. Input may be dealt out among nodes by directory.
		return stepNames
	}
	return 0
}

// earn notes a use in d. The caller holds p.mu.
func (p *Plan) earn(d *directory, k kind) {
	for at, below := d, 0; at != nil && at.habits == d.habits; at = at.parent {
		s := &at.shares[k]
		s.uses, s.busiest = s.uses+1, max(s.busiest, below)
		below = s.uses
	}
	d.offer(k)
	p.sweepOn(d.habits, k)
}

// offer has the sweep look at d and at the directories above it, the nearest first. The caller holds plan.mu.
func (d *directory) offer(k kind) {
	sweep := &d.habits.sweeps[k]
	for at := d; at.parent != nil && at.habits == d.habits; at = at.parent {
		if s := &at.shares[k]; !s.due && !at.transient && at.allowance(k) > 0 {
			s.due, sweep.due = true, append(sweep.due, at)
		}
	}
}

// offerNear has the sweep of files look just below d, if ranks have used it. A saved snapshot's
// packs come faster in their own order. The caller holds plan.mu.
func (d *directory) offerNear() {
	if s := &d.habits.sweeps[ofFiles]; d.used > 0 && d.software && !d.saved && !d.near {
		d.near, s.near = true, append(s.near, d)
	}
}

// sweepOn goes on as far as ranks have earned. The caller holds p.mu.
func (p *Plan) sweepOn(h *habits, k kind) {
	for s := &h.sweeps[k]; s.steps < sweepers && len(s.near)+len(s.due)+len(s.putOff) > 0; {
		most := min(p.budget(h, k)-s.spent, stepNames)
		if most < stepNames/4 {
			return
		}
		s.steps, s.spent = s.steps+1, s.spent+most
		go p.sweepStep(h, k, most)
	}
}

// sweepStep makes up to so many guesses, which have been charged for.
func (p *Plan) sweepStep(h *habits, k kind, most int) {
	defer agenda.Contain()
	s, step := &h.sweeps[k], p.gather(&h.sweeps[k], k, most)
	var loading sync.WaitGroup
	if len(step.files) > 0 {
		loading.Go(func() {
			defer agenda.Contain()
			p.takeGuess(p.idle, step.files)
		})
	}
	for _, n := range step.dirs {
		n.dir.list(n.base)
	}
	listed := find(p.ahead, step.dirs)
	p.mu.Lock()
	for _, node := range listed {
		if d, ok := node.(*directory); ok {
			d.offer(k)
			d.parent.offerNear()
		}
	}
	s.spent += step.cost - most
	p.sweepOn(h, k)
	p.mu.Unlock()

	loading.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	s.steps--
	p.sweepOn(h, k)
}

// A batch is the names of one of a sweep's steps.
type batch struct {
	kind        kind
	files, dirs []name
	// cost is counted in files.
	cost int
}

// full reports whether b costs limit, or lists enough directories to fill several steps with their files.
func (b *batch) full(limit int) bool {
	return b.cost >= limit || b.kind == ofFiles && len(b.dirs) >= stepNames/8
}

// gather returns the next names of the directories that are near or due or, if those have none, files that were put off.
func (p *Plan) gather(s *sweep, k kind, most int) batch {
	s.walking.Lock()
	defer s.walking.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	b := batch{kind: k}
	for !b.full(most) && len(s.near)+len(s.due) > 0 {
		if len(s.near) > 0 {
			d, payer := s.near[0], s.near[0]
			for payer.allowance(k) <= 0 && payer != d.habits.top && payer.parent != nil {
				payer = payer.parent
			}
			if mayPay := payer.allowance(k) > 0; !mayPay || b.charge(d, payer, most, 1) {
				d.near, s.near = false, s.near[1:]
			}
			continue
		}
		d := s.due[0]
		s.due, d.shares[k].due = s.due[1:], false
		if k == ofListings && p.onEveryWay(d.path) || b.charge(d, d, most, math.MaxInt) && d.cursors[k].done {
			d.shares[k].due = true // so that it is never queued again
		} else if b.full(most) {
			d.offer(k)
		}
	}
	if b.cost == 0 {
		some := min(len(s.putOff), stepNames/16)
		b.files, s.putOff = s.putOff[:some:some], s.putOff[some:]
	}
	return b
}

// charge collects below d on payer's account, and reports whether it came to the end. It lets go of plan.mu meanwhile.
func (b *batch) charge(d, payer *directory, most, levels int) (through bool) {
	before := b.cost
	limit := min(before+payer.allowance(b.kind), most)
	defer func() {
		d.plan.mu.Lock()
		payer.shares[b.kind].spent += b.cost - before
	}()
	d.plan.mu.Unlock()
	return b.collect(d, limit, levels) || !b.full(limit)
}

// onEveryWay reports whether dir lies above where the job works, and so leads to much else.
func (p *Plan) onEveryWay(dir string) bool {
	above := func(pin string) bool { return job.Within(path.Dir(pin), dir) }
	return !slices.Contains(p.Spec.Paths, dir) && slices.ContainsFunc(p.Spec.Pins, above)
}

// collect adds what nothing else has come to down to so many levels below d, depth first, until b costs limit. It does not
// wait for directories that have yet to be listed, but adds them. It reports whether d has no more to give.
func (b *batch) collect(d *directory, limit, levels int) (done bool) {
	p, c := d.plan, &d.cursors[b.kind]
	if c.done || b.full(limit) {
		return c.done
	}
	names := d.names(p.ahead)
	if c.next == 0 {
		b.cost += len(names) / stepNames // a long listing has taken several operations
	}
	for ; c.next < len(names) && (b.cost < limit || c.next == 0); c.next++ {
		switch n := names[c.next]; {
		case n.Type == syscall.DT_DIR:
			c.open = append(c.open, &branch{name: name{d, n.Name}})
		case b.kind == ofFiles && mayBeFile(n) && p.markSwept(d, names, n.Name):
			b.files, b.cost = append(b.files, name{d, n.Name}), b.cost+1
		}
	}
	c.open = slices.DeleteFunc(c.open, func(n *branch) bool { return !b.full(limit) && b.descend(n, limit, levels) })
	c.done = c.next >= len(names) && len(c.open) == 0
	return c.done
}

// descend is collect for a directory that may not have been listed.
func (b *batch) descend(n *branch, limit, levels int) (done bool) {
	if n.base != imports.CacheDir { // which is used along with its parent
		levels--
	}
	if levels < 0 {
		return false
	}
	p := n.dir.plan
	known, _ := p.dirs.Load(path.Join(n.dir.path, n.base))
	d, _ := known.(*directory)
	if d == nil || d.filter.Load() == nil {
		if !n.dir.saved {
			if !n.asked {
				n.asked, b.dirs, b.cost = true, append(b.dirs, n.name), b.cost+1
			}
			return d == nil && !n.dir.software && p.inputRoom.Load() <= 0 // it will be transient, and never known
		}
		d, _ = find(p.ahead, []name{n.name})[0].(*directory)
		b.cost++
	}
	return d == nil || d.habits != n.dir.habits || b.collect(d, limit, levels)
}

// markSwept reports whether a file is new to all guesses, and to ranks.
func (p *Plan) markSwept(d *directory, names item.Listing, base string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	m := d.markOf(names, base)
	if *m != 0 || !p.mayGuess(d) {
		return false
	}
	*m = swept
	return true
}
