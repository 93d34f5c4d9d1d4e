package guard

import (
	"errors"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

// An Enrolment is what a process tells its node before it becomes a rank.
type Enrolment struct {
	// Named are the directories that it names by the prefix. See namedBy.
	Named            []string
	TakesPlainErrors bool
	Runs             job.Runs
}

// EnrolmentOf returns that of a process which is started so, with the mount at prefix.
func EnrolmentOf(s procfs.Start, prefix string) Enrolment {
	return Enrolment{Named: namedBy(s, prefix), TakesPlainErrors: TakesPlainErrors(s), Runs: job.RunsIn(s.Environ)}
}

// A Rank is a process that has enrolled.
type Rank struct {
	PID   int
	Since timed.Instant
	Enrolment
}

// A Roll lists ranks. It is not safe for concurrent use.
type Roll struct {
	enrolled []Rank
	// pruned is how many were left when those that had ended were last dropped.
	pruned int
}

// Add lists a rank.
func (r *Roll) Add(rank Rank) { r.enrolled = append(r.enrolled, rank) }

// All returns a copy of the list.
func (r *Roll) All() []Rank { return slices.Clone(r.enrolled) }

// Prune drops the ranks that have ended with their groups, if the roll has doubled or has most. It returns how many are left.
func (r *Roll) Prune(most int, dropped func(pid int)) int {
	if len(r.enrolled) >= min(2*r.pruned, most) {
		r.enrolled = slices.DeleteFunc(r.enrolled, func(rank Rank) bool {
			ended := errors.Is(unix.Kill(rank.PID, 0), unix.ESRCH) && errors.Is(unix.Kill(-rank.PID, 0), unix.ESRCH)
			if ended {
				dropped(rank.PID)
			}
			return ended
		})
		r.pruned = len(r.enrolled)
	}
	return len(r.enrolled)
}

// Ranks are those of a node, as its mount process knows them.
type Ranks struct {
	Software Software
	// Everyone says that any other process which uses the mount counts as a rank too.
	Everyone bool
	// Failed is called before a rank gets an error that must fail the job.
	Failed func(error)
	// Oversight is nil if that is enough to make the job fail.
	Oversight *Oversight

	mu   sync.Mutex // guards the rest
	roll Roll
	// failed says that Failed has been called since the last rank came.
	failed bool
}

// Add lists a rank that has enrolled.
func (r *Ranks) Add(rank Rank) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.roll.Prune(math.MaxInt, func(int) {})
	r.roll.Add(rank)
	r.failed = false
}

// Running returns how many ranks have not ended.
func (r *Ranks) Running() (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, rank := range r.roll.enrolled {
		if unix.Kill(rank.PID, 0) == nil {
			n++
		}
	}
	return n
}

// fail passes on the first error of each step. If Failed is all that stops a caller, it passes on every one.
func (r *Ranks) fail(err error) {
	r.mu.Lock() // no other rank may have its error before the first is on record
	defer r.mu.Unlock()
	if !r.failed || r.Everyone && r.Oversight == nil {
		r.failed = true
		r.Failed(err)
	}
}

// enrolmentOf returns what c's own process said when it enrolled, if it did. That needs no
// descriptor, and so stands in for /proc when the mount process has run out of them.
func (r *Ranks) enrolmentOf(c procfs.Thread) (e Enrolment, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, rank := range slices.Backward(r.roll.enrolled) {
		if unix.Tgkill(rank.PID, int(c), 0) == nil { // signal 0 only looks
			return rank.Enrolment, true
		}
	}
	return e, false
}

// inheritedBy stands in for an environment that c does not show. It returns what
// the nearest of c and its ancestors has enrolled with, or still shows.
func (r *Ranks) inheritedBy(c procfs.Thread, prefix string) Enrolment {
	for ; c != 0; c = c.Parent() {
		if c.ShowsEnviron() {
			return EnrolmentOf(c.Start(), prefix)
		}
		if e, enrolled := r.enrolmentOf(c); enrolled {
			return e
		}
	}
	return Enrolment{}
}

// rankOf returns the nearest of a process and its ancestors that has enrolled, or 0. One that takes plain errors answers for its children.
func (r *Ranks) rankOf(process procfs.Thread) procfs.Thread {
	r.mu.Lock()
	ranks := r.roll.All()
	r.mu.Unlock()
	for c := process; c != 0; c = c.Parent() {
		for _, rank := range slices.Backward(ranks) {
			if procfs.Thread(rank.PID) != c || c.StartedAfter(rank.Since.Time()) {
				continue
			}
			if rank.TakesPlainErrors {
				return 0
			}
			return c
		}
	}
	return 0
}

// isRank reports whether c, which was started so, has been enrolled with the mount at prefix, or descends from a process that has.
func (r *Ranks) isRank(c procfs.Thread, start procfs.Start, prefix string) bool {
	if job.Getenv(start.Environ, job.PrefixVariable) == prefix && job.Getenv(start.Environ, job.NodeVariable) != "" {
		return true
	}
	if r.Everyone {
		return true
	}
	r.mu.Lock()
	running := r.roll.All()
	r.mu.Unlock()
	running = slices.DeleteFunc(running, func(e Rank) bool { return time.Since(e.Since.Time()) > procfs.Thread(e.PID).Age() })
	lineage := c.Lineage()
	// The supervisor adopts what the ranks that it has started leave behind.
	return slices.Contains(lineage, os.Getppid()) || slices.ContainsFunc(running, func(e Rank) bool { return slices.Contains(lineage, e.PID) })
}
