package mount

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A rank that searches makes one lookup after another, and an idle core takes longer to wake than a lookup
// takes to answer. So the reader escorts such a rank, or the warmer. If that is bound to a core, the reader moves there,
// and no core ever halts. Otherwise Linux would wake the rank elsewhere, so the reader only stays awake.

const (
	// A thread is searching while it has missed searchLength more names than it has found, counting up to longestSearch.
	searchLength, longestSearch = 8, 64
	// pollFor covers the time to wake a rank on an idle core of a crowded virtual machine.
	pollFor = time.Millisecond
)

// ownCores are those that the process was given.
var ownCores = func() (cores unix.CPUSet) {
	_ = unix.SchedGetaffinity(0, &cores) // fails only beyond 1,024 cores, and then no rank is seen to be bound
	return cores
}()

// queued reports whether a read of fd would return at once.
func queued(fd int) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return n > 0
}

// An escort belongs to one goroutine, for as long as that is the reader.
type escort struct {
	// mayPoll says that the node has cores to spare.
	mayPoll bool
	// searcher has made the latest lookups, and so many more misses than hits.
	searcher caller
	misses   int
	// beside says that the reader is bound to the searcher's core.
	beside bool
}

// warmers stands for all of the warmer's threads, which share a core.
const warmers = ^caller(0)

// note takes in a thread's lookup.
func (e *escort) note(thread caller, byWarmer, missed bool) {
	searcher := thread
	if byWarmer {
		searcher = warmers
	}
	if searcher != e.searcher {
		e.leave()
	}
	if e.searcher = searcher; !missed && !byWarmer {
		e.misses = max(e.misses-1, 0)
		return
	}
	e.misses = min(e.misses+1, longestSearch)
	var cores unix.CPUSet
	if e.misses == searchLength && !e.beside && unix.SchedGetaffinity(int(thread), &cores) == nil && cores.Count() == 1 {
		runtime.LockOSThread()
		if e.beside = unix.SchedSetaffinity(0, &cores) == nil; !e.beside { // it is another step's core
			runtime.UnlockOSThread()
		}
	}
}

// leave ends the escort.
func (e *escort) leave() {
	if e.beside {
		_ = unix.SchedSetaffinity(0, &ownCores) // the kernel leaves out any that have been taken away
		runtime.UnlockOSThread()
	}
	e.misses, e.beside = 0, false
}

// linger returns when a request is queued, or the reader had better sleep. Each poll in vain must
// be paid for by more misses, which bounds what polling can take from busy cores.
func (e *escort) linger(queued func() bool) {
	if !e.mayPoll || e.beside || e.misses < searchLength {
		return
	}
	for began := time.Now(); !queued(); {
		if time.Since(began) >= pollFor {
			e.misses -= searchLength
			return
		}
	}
}
