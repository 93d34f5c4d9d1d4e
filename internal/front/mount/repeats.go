package mount

import (
	"fmt"
	"strings"
	"sync"
)

// Where /proc hides a thread's system call, one that populates a mapping
// shows only by asking for the same failing page again and again.
const (
	endlessRepeats = 1000
	// maxRepeaters bounds the threads that are followed.
	maxRepeaters = 1 << 12
)

// An attempt is a thread's failed read.
type attempt struct {
	inode *inode
	off   uint64
	// calls tells a program that tries again by itself from the kernel doing so. See caller.ioCalls.
	calls string
}

type streak struct {
	attempt
	length int
}

// repeats holds each thread's latest failed reads.
type repeats struct {
	mu      sync.Mutex // guards streaks
	streaks map[caller]streak
}

// endless notes c's attempt, and reports whether c seems bound to repeat it for ever.
func (r *repeats) endless(c caller, a attempt) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.streaks[c]
	if s.attempt != a {
		s = streak{attempt: a}
	}
	if r.streaks == nil || len(r.streaks) >= maxRepeaters {
		r.streaks = map[caller]streak{}
	}
	s.length++
	r.streaks[c] = s
	return s.length >= endlessRepeats
}

// ioCalls returns text that changes with each read or write call that c ends. Yama does not
// hide that, but it is "" for a process that is not dumpable.
func (c caller) ioCalls() string {
	calls, _, _ := strings.Cut(c.file(fmt.Sprintf("task/%d/io", c)), "read_bytes")
	return calls
}
