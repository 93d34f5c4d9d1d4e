package storage

import (
	"sync"
	"time"
)

const (
	// groupSize is how many reads are enough to share a stat.
	groupSize = 16
	// A read waits for others to finish for groupLinger or, on slow or busy storage,
	// for groupSize times as long as it took itself, up to longestLinger.
	groupLinger, longestLinger = 20 * time.Millisecond, time.Second
)

// A groupStat lets one stat prove several reads of a file. The stat starts after
// all of them have ended. A read waits for company only while others are under way.
type groupStat struct {
	mu      sync.Mutex // guards all below, and the open group's size
	reading int
	open    *group
}

type group struct {
	size int
	full chan struct{}
	done chan struct{} // closed once st and err are set
	st   stat
	err  error
}

// after runs read, and returns the result of a call of prove, its own or another
// caller's, that began after read returned.
func (g *groupStat) after(read func(), prove func() (stat, error)) (stat, error) {
	g.mu.Lock()
	g.reading++
	g.mu.Unlock()
	began := time.Now()
	read()

	mine, leads := g.join()
	if leads {
		select {
		case <-mine.full:
		case <-time.After(min(max(groupSize*time.Since(began), groupLinger), longestLinger)):
		}
		g.mu.Lock()
		if g.open == mine {
			g.open = nil
		}
		g.mu.Unlock()
		mine.st, mine.err = prove()
		close(mine.done)
	}
	<-mine.done
	return mine.st, mine.err
}

func (g *groupStat) join() (mine *group, leads bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.reading--
	if leads = g.open == nil; leads {
		g.open = &group{full: make(chan struct{}), done: make(chan struct{})}
	}
	mine = g.open
	if mine.size++; mine.size == groupSize || g.reading == 0 {
		g.open = nil
		close(mine.full)
	}
	return mine, leads
}
