package warm

import (
	"path"
	"sync"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/plan/imports"
)

const (
	// A directory with fewer files than this says little about a habit.
	tellingFiles = 4
	// The latest so many trials decide, and all but a quarter must be read whole.
	trials = 8
	// Once directories are warmed, every trialEvery-th is still left to the
	// ranks, since only those can show that the habit has ended.
	trialEvery = 16
	// A directory that ranks find cold earns a sweep of one more for every
	// leadEvery that the habit has lasted, up to maxLead.
	leadEvery, maxLead = 4, 128
)

// A habit is how ranks have lately used the directories of a tree. It decides
// what to warm, and does no I/O.
type habit struct {
	stakes Stakes

	mu     sync.Mutex        // guards the fields below
	visits map[string]*visit // by directory, for all that were entered or swept
	latest [trials]*visit
	next   int // in latest
	// streak counts the directories entered since reading became wholesale.
	streak int
	// lead is how many more directories may be swept.
	lead int
	// whole holds the directories that were read whole and are yet to be swept below.
	whole []string
}

// A visit counts a directory's files, those that were begun, and their bytes.
type visit struct {
	files, begun int
	size, read   int64
	// swept says that the directory was warmed before any rank entered it, and noted
	// that the sweep knows of it.
	swept, noted bool
}

// Empty files are never read, so nearly all will do. Their headers alone will not.
func (v *visit) whole() bool { return 8*v.begun >= 7*v.files && 4*v.read >= 3*v.size }

// bytesRead notes a read of a file in dir.
func (h *habit) bytesRead(dir string, length int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	v := h.visits[dir]
	if v == nil {
		return
	}
	if v.read += int64(length); h.stakes == Cheap && v.whole() && !v.noted {
		v.noted = true
		h.whole = append(h.whole, dir)
	}
}

// fileBegun notes that a file of some size is being read in dir, which holds
// names. It reports whether to warm the rest of dir.
func (h *habit) fileBegun(dir string, names item.Listing, size int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	v, known := h.visits[dir]
	if !known {
		v = &visit{files: countFiles(names)}
		h.visits[dir] = v
	}
	if v.begun, v.size = v.begun+1, v.size+size; known {
		return false
	}
	if h.streak++; !h.wholesale() {
		h.streak, h.lead = 0, 0
	}
	if h.streak%trialEvery == 0 {
		// An import reads many of these whole, and yet a small part of the tree.
		if v.files >= tellingFiles && path.Base(dir) != imports.CacheDir {
			h.latest[h.next], h.next = v, (h.next+1)%trials
		}
		return false
	}
	h.lead = min(h.lead+h.streak/leadEvery, maxLead)
	return true
}

func countFiles(names item.Listing) (files int) {
	for _, name := range names {
		if name.Type == syscall.DT_REG {
			files++
		}
	}
	return files
}

func (h *habit) wholesale() bool {
	whole := 0
	for _, v := range h.latest {
		if v != nil && v.whole() {
			whole++
		}
	}
	return 4*whole >= 3*trials
}

// nextWhole returns the oldest directory that was read whole, and forgets it.
func (h *habit) nextWhole() (dir string, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if ok = len(h.whole) > 0; ok {
		dir, h.whole = h.whole[0], h.whole[1:]
	}
	return dir, ok
}

// A verdict is what a sweep should do at a directory.
type verdict int

const (
	wait    verdict = iota // until ranks find another one cold
	take                   // warm it and go on below it
	descend                // it is warm, so only go on below it
	avoid                  // ranks have left files in it unread
)

// judge decides about dir, which then counts as swept if it is to be taken.
func (h *habit) judge(dir string) verdict {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch v := h.visits[dir]; {
	case h.lead == 0:
		return wait
	case v == nil:
		h.visits[dir] = &visit{swept: true, noted: true}
		h.lead--
		return take
	case v.swept || v.whole():
		return descend
	}
	return avoid
}
