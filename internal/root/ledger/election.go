package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel.example/treecache/internal/peer/topology"
)

// Lost says that a node's process has surely ended. If that was the leader, its
// members need not wait for its silence.
func (c *Core) Lost(now time.Duration, node topology.Node) {
	c.setClock(now)
	last := c.log.config()
	if rank := slices.Index(last.members, c.cfg.Self); rank > 0 && node == last.term.leader() && last.term == c.log.term() {
		c.deposes, c.electAt = last.term, min(c.electAt, c.now+time.Duration(rank-1)*stagger+c.reluctance())
	}
	c.step()
}

// Suspect says that a node is slow to answer. If that is the leader, this node
// campaigns, which is how a job that was idle finds that it has lost its root.
func (c *Core) Suspect(now time.Duration, node topology.Node) {
	c.setClock(now)
	if backing := c.round.kind == preVote && c.now-c.askedAt < lease; node == c.view.Leader && !backing && !c.ineligible {
		c.electAt = min(c.electAt, max(c.leaseUntil+stagger, c.vetoedUntil))
	}
	c.step()
}

// SetEligible says whether this node would be a good leader. One that would not
// campaigns later than others, but does so in the end.
func (c *Core) SetEligible(eligible bool) { c.ineligible = !eligible }

func (c *Core) reluctance() time.Duration {
	if c.ineligible {
		return lease
	}
	return 0
}

// resetTimer sets when this node campaigns if it hears no more. The members go
// first, then the top row, and then those that get no heartbeats.
func (c *Core) resetTimer() {
	position, wait := c.tree.position(c.cfg.Self), electionTimeout
	if c.pulse == lastHeartbeat {
		wait = idleTimeout
	}
	if rank := slices.Index(c.log.config().members, c.cfg.Self); rank >= 0 {
		wait += time.Duration((rank+maxMembers-1)%maxMembers) * stagger
	} else if position < fanOut {
		wait += time.Duration(maxMembers+position) * stagger
	} else {
		wait = idleTimeout + spaced(position, heartbeatEvery/2)
	}
	c.electAt = c.now + wait + c.reluctance()
}

// spaced returns a delay that keeps the first positions apart, and is short even for the last.
func spaced(position int, step time.Duration) time.Duration {
	return time.Duration(math.Log2(float64(position)) * float64(step))
}

// campaign starts with a pre-vote, so that a node that cannot win disturbs nobody.
func (c *Core) campaign() {
	if c.stepDown(); !c.hasRoom() {
		return
	}
	known := max(c.log.term(), c.view.term(), c.newest)
	if former := known.leader(); known != 0 && former != c.cfg.Self {
		k := c.child(former) // is not worth waiting for
		k.id, k.askedAt = max(k.id, 1), c.now-patience
	}
	c.begin(round{
		roundID: roundID{kind: preVote, term: termOf(known.number()+1, c.cfg.Self)},
		members: c.log.config().members, member: c.member(), eligible: !c.ineligible, deposes: c.deposes,
	})
}

// member reports whether this node is a member, as far as its own log says.
func (c *Core) member() bool { return c.log.voter() && c.log.config().has(c.cfg.Self) }

// stepDown ends this node's part in the current round.
func (c *Core) stepDown() {
	if c.leader != nil {
		c.abdicate()
	}
	c.round, c.parents = round{}, nil
	c.resetTimer()
}

func (c *Core) onPreVote(from topology.Node, m *message) {
	r, known := m.round, max(c.log.term(), c.view.term())
	switch own := (round{last: c.log.last(), member: c.member()}); {
	case c.leader != nil:
		c.leader.missed = true
		c.answer(from, m, tally{veto: true})
	case c.now < c.leaseUntil && r.deposes != c.log.term() || c.began() && c.round.kind == vote:
		c.answer(from, m, tally{veto: true})
	case r.term <= known:
		c.answer(from, m, tally{newer: known})
	case compareLogs(own, r) > 0 && c.hasRoom():
		// It knows more than the candidate, and so should be one itself.
		c.answer(from, m, tally{})
		if !c.began() {
			c.deposes = max(c.deposes, r.deposes)
			c.campaign()
		}
	case !c.prefers(r):
		c.answer(from, m, tally{})
	default:
		if c.began() || r.hears {
			c.resetTimer() // and a deaf candidate keeps nobody from standing
		}
		c.join(r)
		c.owe(from, m)
	}
}

// prefers reports whether a pre-vote should replace the current round. A node
// backs one candidate at a time, so that rivals seldom both go on to a vote.
func (c *Core) prefers(r round) bool {
	old := c.round
	if old.kind != preVote || c.now-c.askedAt > lease {
		return true
	}
	if r.term.leader() == old.term.leader() {
		return r.seq >= old.seq
	}
	return cmp.Or(
		compareFlags(r.hears, old.hears),
		compareLogs(r, old),
		compareFlags(r.eligible, old.eligible),
		cmp.Compare(c.tree.position(old.term.leader()), c.tree.position(r.term.leader())),
	) > 0
}

func compareLogs(a, b round) int {
	return cmp.Or(a.last.compare(b.last), compareFlags(a.member, b.member))
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// stepCandidate acts on the replies to a pre-vote or a vote. It reports whether
// there is more to send.
func (c *Core) stepCandidate(sum tally) bool {
	quorum := c.tree.electionQuorum()
	if c.round.term == termOf(1, 0) && c.log.voter() {
		quorum = c.tree.commitQuorum() // there is no earlier term to learn of
	}
	majority, everyone := sum.voters >= quorum, sum.heard == c.tree.nodes
	// A member votes only for a log that has every grant of the fast path.
	complete := sum.member || !c.log.config().fast
	switch {
	case sum.veto, c.round.kind == vote && c.stalled(sum):
		c.stepDown()
		c.deposes, c.vetoedUntil = 0, c.now+electionTimeout
	case sum.newer != 0:
		c.newest = max(c.newest, sum.newer)
		c.campaign()
	case c.round.kind == vote && (everyone || majority && (c.progress.membersLost || c.waitedFor(complete))):
		c.win(majority, complete)
	case c.round.kind == preVote && (everyone || majority && c.waitedFor(complete && c.leaderIsGone(sum))):
		c.log.setTerm(c.round.term)
		c.begin(round{roundID: roundID{kind: vote, term: c.round.term}, members: c.round.members})
		c.progress.membersLost = !complete
	default:
		c.round.hears = slices.ContainsFunc(c.asked, func(k *child) bool { return k.round == c.round.roundID })
		return c.insist()
	}
	return true
}

// waitedFor reports whether something has come about, or the candidate has had a
// majority for long enough to go on without it.
func (c *Core) waitedFor(something bool) bool {
	if c.progress.quorumAt == 0 {
		c.progress.quorumAt = c.now
	}
	return something || c.due(c.progress.quorumAt+lease)
}

// leaderIsGone reports whether there is no need to give an idle leader time to veto.
func (c *Core) leaderIsGone(sum tally) bool {
	return c.deposes == c.log.term() || c.pulse == heartbeat && !sum.idle && c.due(c.leaseUntil-lease+electionTimeout)
}

// win begins a term. Without a majority of voters, this node's log is only the
// best that is left.
func (c *Core) win(majority, complete bool) {
	last := c.log.config()
	next := config{term: c.round.term, floor: last.floor, floorAt: last.floorAt, floorFor: last.floorFor}
	switch {
	case !majority && last.term == 0:
		next.floor = c.cfg.MaxFetches
	case !majority:
		c.cfg.Log.Warn("most nodes have been restarted, so any file may have been fetched once more than the ledger knows")
		next.floor, next.floorAt, next.floorFor = max(next.floor, 1), c.log.end(), 0
	case !complete:
		c.cfg.Log.Warn("all members of the ledger are lost, so any file may have been fetched once more than it knows")
		next.floor, next.floorAt, next.floorFor = 1, c.log.end(), last.term
	}
	next.members = c.chooseMembers([]topology.Node{c.cfg.Self})
	c.log.setCommitted(c.log.end())
	if !c.write(c.log.end(), next.entry()) {
		c.stepDown()
		return
	}
	c.log.setVoter()
	c.restarted = false
	c.lead(c.log.config(), !majority)
}
