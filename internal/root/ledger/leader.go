package ledger

import (
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/topology"
)

// maxMembers is how many nodes hold a first grant before it is used. A tenth of
// a job's nodes, lost at random, takes all three once in a thousand times.
const maxMembers = 3

// A leader is the state that lasts for one term.
type leader struct {
	// committed is how much of the log a quorum holds, as of this term.
	committed int
	// firsts wait for the members or for a quorum, and others for a quorum.
	firsts, others []waiter
	// unpublished are the items whose values must not be shown yet.
	unpublished map[item.ID]bool
	// recent are the grants that are not committed.
	recent []grant

	// done says that the current round is committed, and missed that some node has
	// since started an election.
	done, missed bool
	// It sends heartbeats until busyUntil, and then one last.
	heartbeatAt, busyUntil time.Duration
	idle                   bool
}

// A waiter is a call that waits for the log to be decided up to end.
type waiter struct {
	end   int
	since time.Duration
	done  func(error)
}

// lead starts to lead in the term of the log's last config. With admitAll, the
// nodes that are recovering count as soon as they have the log.
func (c *Core) lead(last config, admitAll bool) {
	c.pulse = 0
	c.leader = &leader{unpublished: map[item.ID]bool{}}
	c.begin(round{roundID: roundID{kind: appendLog, term: last.term}, admitAll: admitAll})
}

// Transfer has the leader resign in favour of a member.
func (c *Core) Transfer(now time.Duration, to topology.Node) {
	c.setClock(now)
	if c.Leading() && to != c.cfg.Self && c.log.config().has(to) {
		c.resign(to)
	}
	c.step()
}

// resign steps down, and has heir campaign without waiting for a timeout.
func (c *Core) resign(heir topology.Node) {
	if k := c.children[heir]; k != nil {
		from := c.log.shared(k.history) // the heir must not have less of the log than this node
		c.send(heir, message{kind: appendLog, round: c.round, prev: c.log.markAt(from), data: c.log.read(from, from+MaxValue)})
		c.tell(heir, timeoutNow, c.round.term)
	}
	c.stepDown()
}

// abdicate fails the calls that are waiting.
func (c *Core) abdicate() {
	l := c.leader
	c.leader, c.index = nil, nil // its counts are ahead of the log
	c.reports = append(c.reports, report{c.round.term, l.recent})
	for _, w := range slices.Concat(l.firsts, l.others) {
		w.done(ErrNotLeader)
	}
}

// stepLeader acts on the replies to an append. It reports whether there is more to send.
func (c *Core) stepLeader(sum tally) bool {
	l, last, quorum := c.leader, c.log.config(), c.tree.commitQuorum()
	switch {
	case sum.newer != 0:
		c.newest, c.deposes = max(c.newest, sum.newer), 0
		c.campaign()
		return true
	case c.full || !l.done && sum.voters < quorum && c.stalled(sum):
		c.resign(last.members[min(1, len(last.members)-1)])
		return true
	case !l.done && sum.holders >= quorum && c.index.end == c.log.end():
		c.commit()
	}
	onMembers := c.onMembers()
	if last.start < l.committed { // else a successor might look for other members
		l.firsts = release(l.firsts, onMembers)
	}
	l.firsts, l.others = release(l.firsts, l.committed), release(l.others, l.committed)

	behind := c.log.end() > l.committed || l.missed || sum.heard > sum.voters
	if behind {
		l.busyUntil, l.idle = c.now+electionTimeout, false
	}
	beat := !l.idle && c.due(l.heartbeatAt)
	if beat && last.fast && c.now >= l.busyUntil {
		last.fast = false // so that no loss can cost an idle job a floor
		c.append(last.entry())
		return true
	}
	if beat {
		c.sendHeartbeats()
	}
	if !l.done {
		return c.insist()
	}
	if c.reviewMembers() {
		return true
	}
	// A first grant falls back on a round if a member is slow. Failing all else,
	// rounds bring others up to date, and show them that the leader is alive.
	urgent := len(l.others) > 0 || c.log.config().start >= l.committed ||
		len(l.firsts) > 0 && (onMembers < l.committed || c.due(l.firsts[0].since+retryAfter))
	if urgent || beat && behind || c.due(c.progress.beganAt+idleRoundEvery) {
		l.done, l.missed = false, false
		c.begin(round{roundID: c.round.roundID})
		return true
	}
	return false
}

// commit notes that a quorum holds the current round.
func (c *Core) commit() {
	l := c.leader
	l.done, l.committed = true, c.round.last.end
	c.log.setCommitted(l.committed)
	l.recent = slices.DeleteFunc(l.recent, func(g grant) bool { return g.end <= l.committed })
	for len(c.reports) > 0 {
		if c.mayReport(c.cfg.Self, c.reports[0].term) {
			c.settle(c.reports[0])
		}
		c.reports = c.reports[1:]
	}
}

func release(waiters []waiter, decided int) []waiter {
	for ; len(waiters) > 0 && waiters[0].end <= decided; waiters = waiters[1:] {
		waiters[0].done(nil)
	}
	return waiters
}

// onMembers returns how much of the log all members hold.
func (c *Core) onMembers() int {
	end := c.log.end()
	for _, member := range c.log.config().members[1:] {
		k := c.children[member]
		if !k.voter || len(k.history) == 0 || k.history[0].term != c.round.term {
			return 0
		}
		end = min(end, k.history[0].end)
	}
	return end
}

func (c *Core) sendHeartbeats() {
	l, pulse := c.leader, heartbeat
	if l.heartbeatAt, l.idle = c.now+heartbeatEvery, c.now >= l.busyUntil; l.idle {
		pulse = lastHeartbeat
	} else {
		c.wakeAt(l.heartbeatAt)
	}
	for _, k := range c.asked {
		if c.tree.position(k.node) < fanOut || c.log.config().has(k.node) {
			c.tell(k.node, pulse, c.round.term)
		}
	}
}

// reviewMembers replaces the members that are lost or recovering, if others can
// take their place. It reports whether it did.
func (c *Core) reviewMembers() bool {
	next := c.log.config()
	unfit := func(n topology.Node) bool {
		k := c.children[n]
		return k != nil && (k.replied && !k.voter || c.silentFor(k, lease))
	}
	if len(next.members) == min(maxMembers, c.tree.nodes) && !slices.ContainsFunc(next.members, unfit) {
		return false
	}
	fit := slices.DeleteFunc(slices.Clone(next.members), unfit)
	if next.members = c.chooseMembers(fit); len(next.members) == len(fit) {
		return false
	}
	next.version++
	return c.append(next.entry())
}

// chooseMembers adds to members from the voters that this node is in touch with.
// It takes each from another machine, if the job has that many.
func (c *Core) chooseMembers(members []topology.Node) []topology.Node {
	hosts := c.cfg.Hosts
	taken := func(k *child) bool {
		return slices.ContainsFunc(members, func(m topology.Node) bool { return hosts[m] == hosts[k.node] })
	}
	for _, k := range c.asked {
		if len(members) == maxMembers || !k.voter || c.silentFor(k, patience) || slices.Contains(members, k.node) {
			continue
		}
		elsewhere := func(other *child) bool { return !taken(other) && !c.silentFor(other, patience) }
		if !taken(k) || !slices.ContainsFunc(c.asked, elsewhere) {
			members = append(members, k.node)
		}
	}
	return members
}

// append adds entries to the leader's log, and reports whether there was room.
func (c *Core) append(entries []byte) bool {
	ok := c.write(c.log.end(), entries)
	c.index.update(c.log, c.log.end())
	return ok
}
