package root

import (
	"path"
	"syscall"

	"kestrel.example/treecache/internal/item"
)

// A sweep goes through everything below the directories that it is given,
// breadth first. It fills storage's idle moments while ranks take most of a tree,
// in an order that nobody knows. It does no I/O.
type sweep struct {
	// dirsOnly makes it pass over all but directories.
	dirsOnly bool
	seen     map[string]bool
	todo     []unswept
	workers  int
}

// unswept is the rest of a directory's names.
type unswept struct {
	dir   string
	names item.Listing
}

func (s *sweep) add(dir string, names item.Listing) {
	if !s.seen[dir] {
		s.seen[dir] = true
		s.todo = append(s.todo, unswept{dir, names})
	}
}

func (s *sweep) next() (p string, ok bool) {
	for ; len(s.todo) > 0; s.todo = s.todo[1:] {
		for first := &s.todo[0]; len(first.names) > 0; {
			n := first.names[0]
			if first.names = first.names[1:]; !s.dirsOnly || n.Type == syscall.DT_DIR {
				return path.Join(first.dir, n.Name), true
			}
		}
	}
	return "", false
}

// advance starts as many of s's fetches as it has room and reason for. The
// caller holds r.guesses.mu.
func (r *Root) advance(s *sweep) {
	for s.workers < r.spec.StorageCalls && r.maySweep(s) {
		p, ok := s.next()
		if !ok {
			return
		}
		s.workers++
		go func() {
			d := r.guess(p, item.Idle)
			r.guesses.mu.Lock()
			defer r.guesses.mu.Unlock()
			if s.workers--; d != nil {
				s.add(p, d.names)
			}
			r.advance(s)
		}()
	}
}

// maySweep reports whether s should go on. The caller holds r.guesses.mu.
func (r *Root) maySweep(s *sweep) bool {
	g, unused := &r.guesses.guesser, len(r.guesses.unused)
	worthIt := g.wholesale() && unused < fileLead*g.files
	if s.dirsOnly {
		worthIt = g.roaming() && unused < listingLead*g.listings
	}
	return worthIt && r.hasRoom() && r.mayWaste(0) && r.council.Leading()
}

// allCaches returns the size of the job's caches together.
func (r *Root) allCaches() int64 { return r.cache.Capacity() * int64(len(r.spec.Nodes)) }

// hasRoom reports whether the job's caches are still far from full. Later, what
// is guessed could be evicted unused.
func (r *Root) hasRoom() bool {
	_, bytes := r.storage.Counts()
	return bytes < r.allCaches()/2
}

// mayWaste reports whether size more bytes may be guessed. Keepers hold an unused
// guess for good, in room that ranks may come to need. The caller holds r.guesses.mu.
func (r *Root) mayWaste(size int64) bool { return r.guesses.unusedBytes+size < r.allCaches()/8 }
