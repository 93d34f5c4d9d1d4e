package ledger

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/treecache/internal/topology"
)

// pollPause is how long a leader that has found too few voters for an election does not
// look again. Looking holds up its rounds.
const pollPause = 4 * lease

// A transfer is a leader's wish to resign. That cannot be undone, and half of the nodes can
// commit but not elect. So the leader first polls the job, in a round that begins after the wish.
type transfer struct {
	wanted    bool
	successor topology.Node
	// after is the number of the last round before the wish.
	after int
	// giveUpAt is set once the poll is committed. retryAt is when the next wish is heeded.
	giveUpAt, retryAt time.Duration
}

// Successors returns the voters that a leader is in touch with, to any of which it can transfer.
func (c *Core) Successors() (successors []topology.Node) {
	if !c.serving() {
		return nil
	}
	for _, k := range c.asked {
		if k.voter && !c.silentFor(k, lease) {
			successors = append(successors, k.node)
		}
	}
	return successors
}

// Transfer has the leader resign in favour of one of its Successors, if enough voters answer to elect it.
func (c *Core) Transfer(now time.Duration, to topology.Node) {
	c.setClock(now)
	if l := c.leader; c.serving() && !l.transfer.wanted && c.now >= l.transfer.retryAt &&
		slices.ContainsFunc(c.asked, func(k *child) bool { return k.node == to && k.voter }) {
		l.transfer = transfer{wanted: true, successor: to, after: c.round.number}
	}
	c.step()
}

// polling reports whether the current round decides a transfer.
func (c *Core) polling() bool {
	return c.leader.transfer.wanted && c.round.number > c.leader.transfer.after
}

// stepTransfer acts on the replies to a poll that has been committed. No round follows until
// it is decided, since that would discard the later replies. It reports whether there is more to send.
func (c *Core) stepTransfer(sum tally) bool {
	l := c.leader
	l.transfer.giveUpAt = cmp.Or(l.transfer.giveUpAt, c.now+electionTimeout)
	successor := c.children[l.transfer.successor]
	switch {
	case sum.voters >= c.tree.electionQuorum() && successor != nil && successor.voter && successor.round == c.round.roundID:
		c.resign(successor.node)
	case c.due(l.transfer.giveUpAt):
		l.transfer = transfer{retryAt: c.now + pollPause}
	default:
		return c.insist(l.roundTime)
	}
	return true
}
