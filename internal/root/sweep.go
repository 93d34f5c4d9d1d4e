package root

import (
	"path"
	"syscall"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/item"
)

// sweepLead is how many unused guesses the sweep may leave for each file used.
const sweepLead = 32

// A sweep fills storage's idle moments while ranks read a tree wholesale. Nobody
// knows which directory they will take next, so it fetches all that lie below
// those that they have been in.
type sweep struct {
	seen    map[string]bool
	todo    []string
	running bool
}

func (s *sweep) add(dir string) {
	if !s.seen[dir] {
		s.seen[dir] = true
		s.todo = append(s.todo, dir)
	}
}

// sweepBelow notes that a file in dir was used. The caller holds r.guesses.mu.
func (r *Root) sweepBelow(dir string) {
	s := &r.guesses.sweep
	s.add(dir)
	if !s.running && r.maySweep() {
		s.running = true
		go r.sweep()
	}
}

// maySweep reports whether there is a directory to sweep, and reason to. It
// stops well before the job's caches are full, when what it fetched could be
// evicted unused. The caller holds r.guesses.mu.
func (r *Root) maySweep() bool {
	g := &r.guesses
	_, bytes := r.storage.Counts()
	return len(g.sweep.todo) > 0 && g.guesser.wholesale() && len(g.unused) < sweepLead*g.guesser.uses &&
		bytes < r.cache.Capacity()*int64(len(r.spec.Nodes))/2 && r.council.Leading()
}

// nextToSweep returns a directory, or marks the sweep as paused.
func (r *Root) nextToSweep() (dir string, ok bool) {
	r.guesses.mu.Lock()
	defer r.guesses.mu.Unlock()
	s := &r.guesses.sweep
	if s.running = r.maySweep(); s.running {
		dir, s.todo = s.todo[0], s.todo[1:]
	}
	return dir, s.running
}

func (r *Root) sweep() {
	var fetching errgroup.Group
	fetching.SetLimit(r.spec.StorageCalls)
	for dir, ok := r.nextToSweep(); ok; dir, ok = r.nextToSweep() {
		d := r.guess(dir, item.Idle)
		if d == nil {
			continue
		}
		for _, n := range d.names[:min(len(d.names), guessWindow)] {
			p := path.Join(dir, n.Name)
			if n.Type == syscall.DT_DIR {
				r.guesses.mu.Lock()
				r.guesses.sweep.add(p)
				r.guesses.mu.Unlock()
			}
			fetching.Go(func() error { r.guess(p, item.Idle); return nil })
		}
	}
}
