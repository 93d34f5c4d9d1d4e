package storage

import "sync"

const groupSize = 16

// A groupStat lets one stat prove several reads of a file. One stat runs at a
// time, and the reads that end meanwhile share the next.
type groupStat struct {
	running sync.Mutex // held during a stat
	mu      sync.Mutex // guards open
	open    *group
}

type group struct {
	once sync.Once
	st   stat
	err  error
}

// after runs read, and returns the result of a call of prove, its own or another
// caller's, that began after read returned.
func (g *groupStat) after(read func(), prove func() (stat, error)) (stat, error) {
	read()
	g.mu.Lock()
	if g.open == nil {
		g.open = new(group)
	}
	mine := g.open
	g.mu.Unlock()
	mine.once.Do(func() {
		g.running.Lock()
		defer g.running.Unlock()
		g.mu.Lock()
		g.open = nil
		g.mu.Unlock()
		mine.st, mine.err = prove()
	})
	return mine.st, mine.err
}
