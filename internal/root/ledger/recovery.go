package ledger

import (
	"time"

	"kestrel.example/treecache/internal/peer/topology"
)

// A node that has lost its Memory may have voted, or acknowledged entries, and no
// round can show it that those are over: a round may have been held up on its way.
// So it asks the leader, which appends a blank entry. Once the others have committed
// that, no candidate of before can win, and a log that holds it has all that the
// node acknowledged.

// A recovery is how far a node has come towards being a voter again.
type recovery struct {
	// askAt is when the leader may next be asked, and admittedAt the mark that it named.
	askAt      time.Duration
	admittedAt mark
}

// recover is called with each append.
func (c *Core) recover(r round) {
	switch {
	case c.log.voter():
	case r.admitAll && c.holds(r.last), c.admittedAt.term == r.term && c.holds(c.admittedAt):
		c.log.setVoter()
	case !r.admitAll && c.admittedAt.term != r.term && c.now >= c.askAt:
		c.askAt = c.now + heartbeatEvery
		c.send(r.term.leader(), message{kind: rejoin, id: c.cfg.Incarnation})
	}
}

func (c *Core) onRejoin(from topology.Node, incarnation int) {
	if !c.Leading() || !c.append(newEntry(entryBlank, nil)) {
		return
	}
	blank := c.log.last()
	c.await(false, func(err error) {
		if err == nil {
			c.send(from, message{kind: admitted, id: incarnation, prev: blank})
		}
	})
}
