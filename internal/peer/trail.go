package peer

import (
	"slices"
	"sync"

	"kestrel.example/treecache/internal/item"
)

const (
	// maxSteps is how far behind the fastest rank a node can be and still follow it.
	maxSteps = 8192
	// A node is on the trail at a step if its ranks have taken so many of the last few.
	convincingSteps, recentSteps = 12, 16
	// Those must be of so many files, since reading one through says nothing of the next.
	convincingFiles = 4
	// These bound what is fetched beyond that step, and so what a change of ways wastes.
	maxStepsAhead = 128
	maxBytesAhead = 64 << 20
)

// A trail is the large items that other nodes used before this one asked for
// them, in that order. While this node's ranks go the same way, it says what to
// fetch ahead of them. Ranks that each take their own part of the input never
// do. It does no I/O, and is safe for concurrent use.
type trail struct {
	// budget is the most bytes ahead of the ranks.
	budget int

	mu     sync.Mutex // guards the fields below
	steps  []step
	first  int             // the place of steps[0]
	places map[item.ID]int // of the steps
	// next is the place after the step at which the node was last on the trail, or 0.
	next int
}

type step struct {
	key            item.Key
	size           int
	taken, fetched bool
}

func newTrail(capacity int64) *trail {
	return &trail{budget: int(min(capacity/16, maxBytesAhead)), places: map[item.ID]int{}}
}

// extend notes that another node has used an item, and returns what to fetch now.
func (t *trail) extend(key item.Key, size int) []item.Key {
	t.mu.Lock()
	defer t.mu.Unlock()
	id := key.ID()
	if _, known := t.places[id]; known {
		return nil
	}
	if len(t.steps) == maxSteps {
		delete(t.places, t.steps[0].key.ID())
		t.steps, t.first = t.steps[1:], t.first+1
	}
	t.places[id] = t.first + len(t.steps)
	t.steps = append(t.steps, step{key: key, size: size})
	return t.ahead()
}

// take notes that a rank of this node uses an item, and returns what to fetch now.
func (t *trail) take(id item.ID) []item.Key {
	t.mu.Lock()
	defer t.mu.Unlock()
	place, known := t.places[id]
	at := place - t.first
	if !known || t.steps[at].taken {
		return nil
	}
	t.steps[at].taken = true
	if !convincing(t.steps[max(at+1-recentSteps, 0) : at+1]) {
		return nil
	}
	t.next = place + 1
	return t.ahead()
}

func convincing(recent []step) bool {
	taken, files := 0, make([]string, 0, recentSteps)
	for _, s := range recent {
		if !s.taken {
			continue
		}
		if taken++; !slices.Contains(files, s.key.Path) {
			files = append(files, s.key.Path)
		}
	}
	return taken >= convincingSteps && len(files) >= convincingFiles
}

// ahead returns the steps within reach of next that have yet to be fetched.
func (t *trail) ahead() (keys []item.Key) {
	if t.next <= t.first {
		return nil
	}
	from, room := t.next-t.first, t.budget
	for i := from; i < min(from+maxStepsAhead, len(t.steps)); i++ {
		s := &t.steps[i]
		if s.taken {
			continue
		}
		if room -= s.size; room < 0 {
			break
		}
		if !s.fetched {
			s.fetched, keys = true, append(keys, s.key)
		}
	}
	return keys
}
