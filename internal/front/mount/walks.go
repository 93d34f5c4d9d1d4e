package mount

import (
	"slices"
	"sync"
	"time"
)

// walkPatience returns how long the lookups of one path may take together.
func walkPatience(request time.Duration) time.Duration { return request * 28 / 25 }

// maxWalkLinks is the most symlinks that count as one path's. A thread that meets
// one after another for longer is making many calls, each with a wait of its own.
const maxWalkLinks = 4

// A walk is the resolving of one path.
type walk struct {
	began time.Time
	links int
}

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
	found    uint64
	follower uint32
	walk
	ended time.Time
}

// of returns the walk that a thread's lookup in dir is part of.
func (w *walks) of(dir uint64, thread uint32, now time.Time) walk {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.steps = slices.DeleteFunc(w.steps, func(s step) bool { return now.Sub(s.ended) > retryWithin })
	oldest := walk{began: now}
	for _, s := range w.steps {
		if (s.found == dir || s.follower != 0 && s.follower == thread) && s.began.Before(oldest.began) {
			oldest = s.walk
		}
	}
	return oldest
}

// took notes a step, unless the walk has been too quick to matter, or
// too long to be one.
func (w *walks) took(s step) {
	if s.follower != 0 {
		s.links++
	}
	if s.ended.Sub(s.began) < grain || s.links > maxWalkLinks {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.steps = append(w.steps, s)
}
