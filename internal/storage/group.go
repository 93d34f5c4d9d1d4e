package storage

import (
	"sync"
	"time"
)

const (
	// fullGroup is how many reads are enough for a stat, while storage has time to spare.
	fullGroup = 20
	// BusyGroup is how many are enough once it has none. With many more, too few stats would show how long its queue is.
	BusyGroup = 48
	// overfullGroup is how many do not even wait for the stat before theirs, which on far storage would hold hundreds up.
	overfullGroup = 64
	// A group waits for more reads at most as long as so many stats take, and never over longestWait.
	statsWorthWaiting = 4
	longestWait       = 20 * time.Millisecond
	// One with no urgent read waits up to unhurriedWait, since on busy storage reads are let through one at a time.
	unhurriedWait = 80 * time.Millisecond
)

// A groupStat lets one stat validate several reads of a file, as a log's group commit does. One
// stat runs at a time as a rule, and the reads that end before the next begins share that. A stat costs
// storage as much as a read, so it also waits a moment for reads that are under way. A read
// that is alone is validated at once. See journal/shared-proof.md.
type groupStat struct {
	mu      sync.Mutex // guards the fields below, and each group's size and isReady
	reading int
	// latest is the last group to be made, and open says that its stat has yet to begin.
	latest *group
	open   bool
}

type group struct {
	size     int
	isReady  bool
	ready    chan struct{} // closed once no read is worth waiting for
	overfull chan struct{} // closed once it has overfullGroup reads
	urgent   chan struct{} // has a value once it has an urgent read
	done     chan struct{} // closed once the fields below are set
	st       stat
	err      error
	took     time.Duration
}

// validate calls read. It returns the result of a call of look, its own or another caller's, that
// began after read had returned.
func (g *groupStat) validate(turn Turn, read func(), look func() (stat, error)) (stat, error) {
	g.mu.Lock()
	g.reading++
	g.mu.Unlock()
	read()
	turn.ReadEnded()
	enough, urgent := fullGroup, turn.IsUrgent()
	if turn.IsBusy() { // what the stat would cost the reads that wait is more than it would gain these
		enough, urgent = BusyGroup, false
	}

	g.mu.Lock()
	before, leads := g.latest, !g.open
	if leads {
		g.latest, g.open = &group{ready: make(chan struct{}), overfull: make(chan struct{}), urgent: make(chan struct{}, 1), done: make(chan struct{})}, true
	}
	mine := g.latest
	g.reading, mine.size = g.reading-1, mine.size+1
	if !mine.isReady && (g.reading == 0 && !turn.OthersFollow() || mine.size >= enough) {
		mine.isReady = true
		close(mine.ready)
	}
	if mine.size == overfullGroup {
		close(mine.overfull)
	}
	if urgent && len(mine.urgent) == 0 {
		mine.urgent <- struct{}{}
	}
	g.mu.Unlock()

	if leads {
		if before != nil {
			select {
			case <-before.done:
				mine.gather(min(statsWorthWaiting*before.took, longestWait))
			case <-mine.overfull:
			}
		} else {
			mine.gather(0)
		}
		g.mu.Lock()
		g.open = false
		g.mu.Unlock()
		began := time.Now()
		mine.st, mine.err = look()
		mine.took = time.Since(began)
		close(mine.done)
	}
	<-mine.done
	return mine.st, mine.err
}

// gather waits for more reads. If one is urgent, it does so only until brief has passed.
func (g *group) gather(brief time.Duration) {
	began, timer := time.Now(), time.NewTimer(unhurriedWait)
	for {
		select {
		case <-g.urgent:
			timer.Reset(brief - time.Since(began))
		case <-g.ready:
			return
		case <-timer.C:
			return
		}
	}
}
