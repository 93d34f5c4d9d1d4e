package mount

import (
	"slices"
	"sync"
	"time"
)

// walkPatience is how long the lookups of one path may take together.
const walkPatience = 28 * time.Second

// walks remembers slow lookups for a moment. The kernel resolves a path with one
// request for each name, and each must not be given a whole new wait.
type walks struct {
	mu    sync.Mutex // guards steps
	steps []step
}

// A step is a lookup that has just ended, in a walk that began a while ago.
type step struct {
	// found is the inode that the next lookup will be in. After a symlink that
	// could be any, so follower is then the thread that will ask.
	found        uint64
	follower     uint32
	began, ended time.Time
}

// began returns when the walk began that a thread's lookup in dir is part of.
func (w *walks) began(dir uint64, thread uint32, now time.Time) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.steps = slices.DeleteFunc(w.steps, func(s step) bool { return now.Sub(s.ended) > retryWithin })
	began := now
	for _, s := range w.steps {
		if (s.found == dir || s.follower != 0 && s.follower == thread) && s.began.Before(began) {
			began = s.began
		}
	}
	return began
}

// took notes a step, unless the walk has been too quick to matter.
func (w *walks) took(s step) {
	if s.ended.Sub(s.began) < grain {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.steps = append(w.steps, s)
}
