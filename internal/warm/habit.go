package warm

import "sync"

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
	warm  func(Order)
	sweep bool

	mu     sync.Mutex        // guards the fields below
	visits map[string]*visit // by directory, for all that were entered or swept
	latest [trials]*visit
	next   int // in latest
	// streak counts the directories entered since reading became wholesale.
	streak int
	// frontier holds the directories just below the visited ones, oldest first.
	frontier []*directory
}

type visit struct{ files, read int }

// fileRead notes that a file in d is being read.
func (h *habit) fileRead(d *directory) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if v := h.visits[d.path]; v != nil {
		v.read++
		return
	}
	v := h.visit(d)
	v.read++
	if h.streak++; !h.wholesale() {
		h.streak = 0
	}
	if h.streak%trialEvery == 0 {
		if v.files >= tellingFiles {
			h.latest[h.next], h.next = v, (h.next+1)%trials
		}
		return
	}
	h.warm(Order{Dir: d.path, Urgent: true})
	for lead := min(h.streak/leadEvery, maxLead); lead > 0 && len(h.frontier) > 0; h.frontier = h.frontier[1:] {
		if next := h.frontier[0]; h.visits[next.path] == nil && h.visit(next).files > 0 {
			h.warm(Order{Dir: next.path})
			lead--
		}
	}
}

func (h *habit) visit(d *directory) *visit {
	files, below := d.survey()
	if h.sweep {
		h.frontier = append(h.frontier, below...)
	}
	h.visits[d.path] = &visit{files: files}
	return h.visits[d.path]
}

func (h *habit) wholesale() bool {
	whole := 0
	for _, v := range h.latest {
		// Empty files are never read, so nearly all will do.
		if v != nil && 8*v.read >= 7*v.files {
			whole++
		}
	}
	return 4*whole >= 3*trials
}
