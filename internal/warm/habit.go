package warm

import (
	"path"
	"sync"
	"sync/atomic"
	"syscall"

	"kestrel.example/treecache/internal/imports"
	"kestrel.example/treecache/internal/item"
)

const (
	// A directory with fewer files than this says little about a habit.
	tellingFiles = 4
	// The latest so many trials decide, and all but a quarter must be read whole.
	trials = 8
	// Once directories are warmed, every trialEvery-th is still left to the
	// ranks, since only those can show that the habit has ended.
	trialEvery = 16
	// Each directory that ranks find cold has up to maxLead more swept, one for
	// every leadEvery that the habit has lasted.
	maxLead, leadEvery = 8, 8
)

// A habit is how ranks have lately used the directories of a tree. It decides
// what to warm, and does no I/O.
type habit struct {
	warm      func(Order)
	sweepLeft atomic.Int64 // bytes

	mu     sync.Mutex        // guards the fields below
	visits map[string]*visit // by directory, for all that were entered or swept
	latest [trials]*visit
	next   int // in latest
	// streak counts the directories entered since reading became wholesale.
	streak int
	// frontier holds the directories just below the visited ones, oldest first.
	frontier []below
}

type visit struct {
	files, read int
	// swept says that the directory was warmed before any rank entered it, and
	// listed that its files and subdirectories have been noted.
	swept, listed bool
}

// Empty files are never read, so nearly all will do.
func (v *visit) whole() bool { return v.swept || 8*v.read >= 7*v.files }

type below struct {
	dir    string
	parent *visit
}

// fileRead notes that a file is being read in dir, which holds names.
func (h *habit) fileRead(dir string, names item.Listing) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if v := h.visits[dir]; v != nil {
		v.read++
		return
	}
	v := &visit{read: 1}
	h.visits[dir] = v
	h.note(v, dir, names)
	if h.streak++; !h.wholesale() {
		h.streak = 0
	}
	if h.streak%trialEvery == 0 {
		// An import reads many of these whole, and yet a small part of the tree.
		if v.files >= tellingFiles && path.Base(dir) != imports.CacheDir {
			h.latest[h.next], h.next = v, (h.next+1)%trials
		}
		return
	}
	h.warm(Order{Entered, dir})
	for lead := min(h.streak/leadEvery, maxLead); lead > 0 && len(h.frontier) > 0; h.frontier = h.frontier[1:] {
		if next := h.frontier[0]; h.visits[next.dir] == nil && next.parent.whole() && h.sweepLeft.Load() > 0 {
			h.visits[next.dir] = &visit{swept: true}
			h.warm(Order{Swept, next.dir})
			lead--
		}
	}
}

// listed notes that dir holds names.
func (h *habit) listed(dir string, names item.Listing) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if v := h.visits[dir]; v != nil && !v.listed {
		h.note(v, dir, names)
	}
}

func (h *habit) note(v *visit, dir string, names item.Listing) {
	v.listed = true
	for _, name := range names {
		switch name.Type {
		case syscall.DT_REG:
			v.files++
		case syscall.DT_DIR:
			h.frontier = append(h.frontier, below{path.Join(dir, name.Name), v})
		}
	}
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
