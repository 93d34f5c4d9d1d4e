// Package cores keeps a search from waiting for idle cores to wake.
//
// A rank that searches makes one lookup after another, and an idle core takes far longer to wake than a
// lookup takes to answer. So the mount's reader moves to the core of such a rank, or of the warmer, and
// a lookup is then two context switches. But Linux wakes a rank that is not bound on any core that is
// idle. So spinners keep its other cores awake. Where they may not, the reader polls instead.
package cores

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A thread is searching while its misses outnumber all other requests by searchLength, counting up to longestSearch.
	searchLength, longestSearch = 8, 32
	// pollFor covers the time to wake a rank on an idle core of a crowded virtual machine.
	pollFor = time.Millisecond
	// warmers stands for all of the warmer's threads.
	warmers = ^uint32(0)
)

// A Follower is used by one of a mount's readers. The zero value neither polls nor spins.
type Follower struct {
	// MayPoll says that the node has cores to spare.
	MayPoll bool
	// Spinners is nil unless cores may be kept awake.
	Spinners *Spinners

	// searcher leads the count of misses, by lead.
	searcher uint32
	lead     int
	// placed says that allowed are the searcher's cores, and bound that there is only one.
	placed, bound bool
	allowed       unix.CPUSet
}

// Note takes in a thread's request: one of the warmer's lookups, a miss, or any other.
func (e *Follower) Note(thread uint32, warming, missed bool) {
	switch {
	case warming:
		e.vote(warmers, thread)
	case missed:
		e.vote(thread, thread)
	default:
		e.lead = max(e.lead-1, 0)
	}
}

func (e *Follower) vote(searcher, thread uint32) {
	if e.lead == 0 {
		e.searcher, e.placed = searcher, false
	}
	if searcher != e.searcher {
		e.lead--
		return
	}
	if e.lead = min(e.lead+1, longestSearch); e.lead < searchLength || searcher == warmers {
		return
	}
	if !e.placed {
		e.allowed = coresOf(int(thread))
		e.placed, e.bound = true, e.allowed.Count() == 1 && areOwn(&e.allowed)
	}
	if !e.bound {
		e.Spinners.follow(thread, &e.allowed)
	}
}

// Warming reports whether the reader is busy with the warmer's lookups.
func (e *Follower) Warming() bool { return e.searcher == warmers && e.lead >= searchLength }

// Await is called before the reader takes a request, unless it is warming. It moves the reader beside the searcher, or
// else returns when a request is queued, or the reader had better sleep.
func (e *Follower) Await(reader *Seat, queued func() bool) {
	core, followed := e.Spinners.coreOf(e.searcher)
	switch {
	case e.lead < searchLength:
		reader.Leave()
	case e.bound:
		reader.take(&e.allowed)
	case followed:
		reader.Take(core)
	default:
		reader.Leave()
		e.poll(queued)
	}
}

// poll has each poll in vain paid for by more misses, which bounds what polling can take from busy cores.
func (e *Follower) poll(queued func() bool) {
	for began := time.Now(); e.MayPoll && !queued(); {
		if time.Since(began) >= pollFor {
			e.lead -= searchLength
			return
		}
	}
}

// A Seat is the core to which one goroutine is bound. The zero value is none.
type Seat struct {
	taken bool
	core  unix.CPUSet
}

// Take binds the goroutine to a core.
func (s *Seat) Take(core int) { s.take(new(only(core))) }

func (s *Seat) take(core *unix.CPUSet) {
	if s.taken && s.core == *core {
		return
	}
	if !s.taken {
		runtime.LockOSThread()
	}
	s.taken, s.core = true, *core
	_ = unix.SchedSetaffinity(0, core) // it only saves time
}

// Leave frees the goroutine.
func (s *Seat) Leave() {
	if s.taken {
		_ = unix.SchedSetaffinity(0, &ownCores) // the kernel leaves out any that have been taken away
		runtime.UnlockOSThread()
		s.taken = false
	}
}
