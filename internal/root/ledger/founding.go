package ledger

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"kestrel.example/treecache/internal/peer/topology"
)

const (
	// charterIndex is where a council's log starts. Whatever is committed after
	// it shows that this council is the job's.
	charterIndex = 1

	hurryEvery  = 5 * time.Millisecond
	askAgain    = second / 4 // an answer is renewed at this age
	answerLasts = 2 * second
	grace       = second / 2 // for silent nodes to tell of an earlier council
	turn        = 3          // further wait for each founder ahead in the list
)

// A founding is a founder's search for a council to join or a majority to
// start one with.
type founding struct {
	rank    int
	now     int
	answers map[topology.Node]answer // from nodes that have no news
	waited  int                      // with a free majority, and no attempt by anybody
	tried   bool                     // somebody has made an attempt
}

type answer struct {
	id   identity
	free bool
	at   int
}

// yield gives an attempt time to succeed.
func (f *founding) yield() { f.waited, f.tried = 0, true }

// canvass asks the founders and witnesses that have not answered lately.
func (c *core) canvass() {
	f := c.founding
	if f == nil {
		return
	}
	for _, n := range slices.Concat(c.founders, c.witnesses) {
		if a, ok := f.answers[n]; !ok || f.now-a.at >= askAgain {
			c.ask(n)
		}
	}
}

// hurried reports whether only a few answers stand between node 0 and the
// founding, so that it is worth canvassing between ticks.
func (c *core) hurried() bool {
	f := c.founding
	return f != nil && f.rank == 0 && !f.tried && c.mostOf(c.founders)
}

func (c *core) tickFounding() {
	f := c.founding
	f.now++
	for n, a := range f.answers {
		if f.now-a.at > answerLasts {
			delete(f.answers, n)
		}
	}
	if f.now%2 == 0 {
		c.canvass()
	}
	if !c.mostOf(c.founders) {
		f.waited = 0
		return
	}
	f.waited++
	if !c.mostOf(c.witnesses) {
		for range maxWitnesses {
			c.ask(c.stroll(c.random.IntN(len(c.hosts))))
		}
	}
	c.considerFounding()
}

// pledged counts the nodes that are known to be free and to have no news.
func (c *core) pledged(nodes []topology.Node) (count int) {
	for _, n := range nodes {
		if n == c.self || c.founding.answers[n].free {
			count++
		}
	}
	return count
}

func (c *core) mostOf(nodes []topology.Node) bool {
	return len(nodes) == 0 || c.pledged(nodes) > len(nodes)/2
}

// considerFounding stands for election under a new charter, if it is time to.
func (c *core) considerFounding() {
	f := c.founding
	wait := grace + f.rank*turn
	if f.rank == 0 && !f.tried && c.pledged(c.founders) == len(c.founders) && c.mostOf(c.witnesses) {
		wait = 0
	}
	if f.tried {
		wait += second
	}
	charter := base{index: charterIndex, term: 1, version: charterIndex}
	for _, n := range c.founders {
		a, answered := f.answers[n]
		switch {
		case n == c.self:
			a.id = c.id
		case !answered:
			a.id = vacancy(n)
		case !a.free:
			return // its charter may have been committed without its knowing
		}
		charter.voters = append(charter.voters, a.id)
	}
	if f.waited < wait || !c.mostOf(c.founders) {
		return
	}
	f.yield()
	c.sit(xxh3.Hash(charter.encode())|1, charter)
	c.seat.campaign()
}
