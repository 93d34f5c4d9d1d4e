package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel.example/treecache/internal/topology"
)

// An election is the state from which a node decides when to campaign.
type election struct {
	// leaseUntil is when it stops vouching for the leader, and electAt when it campaigns.
	leaseUntil, electAt time.Duration
	// vetoedUntil is when a campaign on mere suspicion is next worth trying.
	vetoedUntil time.Duration
	// newest is the highest term that a refusal has named, and deposes the term
	// whose leader is known to be gone.
	newest, deposes term
	// pulse is the kind of the leader's last heartbeat, if it has sent any.
	pulse kind
	// reluctance delays the campaigns of a node that would be a poor leader.
	reluctance time.Duration
	// cause is why the last leader is to be replaced, if that is known to be more than silence.
	cause string
}

// Lost says that a node's process has surely ended. If that was the leader, its
// standbys need not wait for its silence.
func (c *Core) Lost(now time.Duration, node topology.Node) {
	c.setClock(now)
	if rank := slices.Index(c.view.Members, c.cfg.Self); rank > 0 && node == c.view.Leader && c.view.term() == c.log.term() {
		c.deposes, c.electAt = c.log.term(), min(c.electAt, c.now+time.Duration(rank-1)*stagger+c.reluctance)
		c.cause = "the last root's port is closed"
	}
	c.step()
}

// Suspect says that a node is slow to answer. If that is the leader, this node
// campaigns, which is how a job that was idle finds that it has lost its root.
func (c *Core) Suspect(now time.Duration, node topology.Node) {
	c.setClock(now)
	if node == c.view.Leader && !c.backing() && c.reluctance == 0 {
		c.electAt = min(c.electAt, max(c.leaseUntil+stagger, c.vetoedUntil))
	}
	c.step()
}

// SetEligible says whether this node would be a good leader. One that would not
// campaigns later than others, but does so in the end.
func (c *Core) SetEligible(eligible bool) {
	c.reluctance = 0
	if !eligible {
		c.reluctance = lease
	}
}

// resetTimer sets when this node campaigns if it hears no more. The standbys go
// first, then the top row, and then those that get no heartbeats.
func (c *Core) resetTimer() {
	position, wait := c.tree.position(c.cfg.Self), electionTimeout
	if c.pulse == lastHeartbeat {
		wait = idleTimeout
	}
	if rank := slices.Index(c.view.Members, c.cfg.Self); rank >= 0 {
		wait += time.Duration((rank+maxMembers-1)%maxMembers) * stagger // a former leader is last
	} else if position < c.tree.fanOut {
		wait += time.Duration(maxMembers+position) * stagger
	} else {
		wait = idleTimeout + spaced(position, heartbeatEvery/2)
	}
	c.electAt = c.now + wait + c.reluctance
}

// spaced returns a delay that keeps the first positions apart, and is short even for the last.
func spaced(position int, step time.Duration) time.Duration {
	return time.Duration(math.Log2(float64(position)) * float64(step))
}

// campaign starts with a pre-vote, which changes no node's term. So a node that
// cannot win deposes nobody.
func (c *Core) campaign() {
	c.stepDown()
	known := max(c.log.term(), c.view.term(), c.newest)
	if former := known.leader(); known != 0 && former != c.cfg.Self {
		k := c.child(former) // count it as silent already, so that the round goes past it
		k.id, k.askedAt = max(k.id, 1), c.now-patience
	}
	c.begin(round{
		roundID: roundID{kind: preVote, term: termOf(known.number()+1, c.cfg.Self)},
		voter:   c.log.voter(), eligible: c.reluctance == 0, deposes: c.deposes,
	})
}

// stepDown ends this node's part in the current round.
func (c *Core) stepDown() {
	if c.leader != nil {
		c.abdicate()
	}
	c.round, c.parents = round{}, nil
	c.resetTimer()
}

func (c *Core) onPreVote(from topology.Node, m *message) {
	r := m.round
	c.findFounder(r)
	switch {
	case c.leader != nil:
		c.leader.announce = true
		c.answer(from, m, tally{veto: true})
	case c.now < c.leaseUntil && r.deposes != c.log.term() || c.began() && c.round.kind == vote:
		c.answer(from, m, tally{veto: true})
	case r.term <= c.log.term() || r.term < c.view.term():
		c.answer(from, m, tally{newer: max(c.log.term(), c.view.term())})
	case c.log.voter() && (!r.voter || c.log.last().after(r.last)):
		// This node is the better candidate, and so should be one.
		c.answer(from, m, tally{})
		if !c.began() && !c.backing() {
			c.deposes = max(c.deposes, r.deposes)
			c.campaign()
		}
	case !c.prefers(r):
		c.answer(from, m, tally{})
	default:
		if c.began() || r.hears {
			c.resetTimer() // but a deaf candidate keeps nobody from standing
		}
		c.join(r)
		c.Hear(r.view())
		c.owe(from, m)
	}
}

// backing reports whether this node is taking part in a pre-vote that is still going on.
func (c *Core) backing() bool { return c.round.kind == preVote && c.now-c.askedAt <= lease }

// prefers reports whether a pre-vote should replace the current round. A node
// backs one candidate at a time, so that rivals seldom both go on to a vote.
func (c *Core) prefers(r round) bool {
	old := c.round
	if !c.backing() {
		return true
	}
	if r.term.leader() == old.term.leader() {
		return r.seq >= old.seq
	}
	return cmp.Or(
		bit(r.hears)-bit(old.hears),
		bit(r.voter)-bit(old.voter),
		bit(r.last.after(old.last))-bit(old.last.after(r.last)),
		bit(r.eligible)-bit(old.eligible),
		c.tree.position(old.term.leader())-c.tree.position(r.term.leader()),
	) > 0
}

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}

// stepCandidate acts on the replies to a pre-vote or a vote. It reports whether
// there is more to send.
func (c *Core) stepCandidate(sum tally) bool {
	quorum := c.tree.electionQuorum()
	if c.round.term == termOf(1, 0) && c.log.standing() == Voter {
		quorum = c.tree.commitQuorum() // there is no earlier term to learn of
	}
	majority, everyone := c.log.voter() && sum.voters >= quorum, sum.heard == c.tree.nodes
	switch {
	case sum.veto, c.round.kind == vote && c.stalled(sum):
		c.stepDown()
		c.deposes, c.vetoedUntil = 0, c.now+electionTimeout
	case sum.newer != 0:
		c.newest = max(c.newest, sum.newer)
		c.campaign()
	case c.round.kind == vote && majority:
		c.win()
	case c.round.kind == preVote && majority && (everyone || c.vetoesAreIn(sum)):
		c.callVote()
	case c.round.kind == preVote && everyone && !c.halted():
		c.callRoll(sum)
	default:
		c.round.hears = c.round.hears || slices.ContainsFunc(c.asked, func(k *child) bool { return k.round == c.round.roundID })
		c.warnOfWait(sum)
		return c.insist(0)
	}
	return true
}

// vetoesAreIn reports whether a pre-vote that has a majority may go on to a vote.
// An idle leader's silence proves nothing, so it is given a lease in which to veto.
func (c *Core) vetoesAreIn(sum tally) bool {
	c.progress.quorumAt = cmp.Or(c.progress.quorumAt, c.now)
	missed := c.pulse == heartbeat && !sum.idle && c.due(c.leaseUntil-lease+electionTimeout)
	return c.round.founders == "" && (c.deposes == c.log.term() || missed) || c.due(c.progress.quorumAt+lease)
}

func (c *Core) callVote() {
	c.log.store(wordTerm, int(c.round.term))
	c.begin(round{roundID: roundID{kind: vote, term: c.round.term}})
}

// win begins a term with an entry of its own. Committing that commits all before it.
func (c *Core) win() {
	if last := c.log.last().term; last != 0 {
		c.cfg.Log.Info("the root has changed", "from", last.leader(), "why", cmp.Or(c.cause, "most nodes no longer heard from the last root"))
	}
	c.log.store(wordUsed, c.log.end())
	c.log.write(c.log.end(), termEntry(entryTerm, c.round.term, c.token()))
	c.lead()
}
