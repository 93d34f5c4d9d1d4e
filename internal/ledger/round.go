package ledger

import (
	"time"

	"kestrel.example/treecache/internal/topology"
)

// A roundID tells a round from all others. Its term names the node that began it.
type roundID struct {
	kind   kind
	term   term
	number int
}

// A round is one question to every node of the job.
type round struct {
	roundID
	// seq starts at number, and grows each time that the question is asked again.
	seq int
	// last is where the log of the leader or candidate ended when it began the round.
	last mark
	// committed is how much of the leader's log was committed by then, and members
	// and version are its view.
	committed, version int
	members            []topology.Node
	// thrifty says that the leader expects a quorum without the end of the tree.
	thrifty bool

	// In a pre-vote: whether the candidate is a voter, is eligible, and has heard
	// from any node; and the term whose leader it knows to be gone.
	voter, eligible, hears bool
	deposes                term
	// rollCall and founders are the steps of callRoll. Founders are tokens, end to end.
	rollCall bool
	founders string
}

// A tally sums up the replies to a round from one part of the tree.
type tally struct {
	// heard counts the nodes that have replied, or in an election, that have agreed.
	heard int
	// voters counts those of them that may vote, and holders those
	// voters that have the log up to the round's mark.
	voters, holders int
	// roll has the tokens that answer a roll call, end to end. fresh counts those of
	// its nodes that have no sign of an earlier start.
	roll  string
	fresh int
	// waiting says that more replies are expected soon.
	waiting bool
	// veto says that some node still hears a leader, and idle that one expects not to.
	veto, idle bool
	// newer is a term that some node knows, if that rules out the round's.
	newer term
}

func (t tally) plus(o tally) tally {
	return tally{
		t.heard + o.heard, t.voters + o.voters, t.holders + o.holders,
		t.roll + o.roll, t.fresh + o.fresh, t.waiting || o.waiting, t.veto || o.veto, t.idle || o.idle, max(t.newer, o.newer),
	}
}

// A progress is how a round is going for the node that began it.
type progress struct {
	beganAt time.Duration
	// heard is the most nodes that have answered, and grewAt when that last rose.
	heard  int
	grewAt time.Duration
	// quorumAt is when an election first had a majority, or 0.
	quorumAt time.Duration
	// roll is what the round before collected, if that was a roll call.
	roll string
}

// begin starts a round of this node's own.
func (c *Core) begin(r round) {
	r.number, r.last = c.log.nextSeq(), c.log.last()
	r.seq = r.number
	c.join(r)
	c.parents, c.progress = nil, progress{beganAt: c.now, grewAt: c.now}
}

// insist asks the round again if it is time to, and reports whether it did. As in TCP, that is not
// before twice the usual time: a repeat wakes every node, and would slow a busy job's rounds further.
// Relays repeat nothing by themselves, so an idle job sends nothing to lost nodes.
func (c *Core) insist(usual time.Duration) bool {
	if !c.due(c.askedAt + max(2*usual, backoff(c.askedAt-c.progress.beganAt))) {
		return false
	}
	c.round.seq, c.askedAt = c.log.nextSeq(), c.now
	return true
}

// stalled reports whether the round has found no more nodes for too long.
func (c *Core) stalled(sum tally) bool {
	if p := &c.progress; sum.heard > p.heard {
		p.heard, p.grewAt = sum.heard, c.now
	}
	return c.due(c.progress.grewAt + electionTimeout)
}
