package ledger

import (
	"slices"
	"time"

	"kestrel.example/treecache/internal/topology"
)

// A leader is the state that lasts for one term.
//
// It has one round in flight at a time. Whatever is logged meanwhile goes into the
// next, so the busier the root is, the more each round carries.
type leader struct {
	// committed is how much of the log a quorum holds. It is 0 until one holds an
	// entry of this term.
	committed int
	waiters   []waiter
	// reserved are the unused reservations, oldest first.
	reserved []reservation
	// done says that the current round is committed, and announce that another is
	// wanted even if nobody waits for it.
	done, announce bool
	// unclaimed says that the job has had another ledger, so this one may grant nothing.
	unclaimed bool
	// roundTime is a moving average of how long rounds take to commit.
	roundTime time.Duration
	// batchUntil is when the next round may begin: see gap.
	batchUntil time.Duration
	// admitEnd is where the last entryAdmit ends. Rounds go on until one says that it is committed.
	admitEnd int
	// thriftyAt is a lease after a round last had to be asked again.
	thriftyAt time.Duration
	// It sends heartbeats until busyUntil, and then one last, after which it is idle.
	heartbeatAt, busyUntil time.Duration
	idle                   bool
	transfer               transfer
}

// A waiter is a call that waits for the log to be committed up to end.
type waiter struct {
	end  int
	done func(error)
}

// lead starts to lead in the term of the log's last entry.
func (c *Core) lead() {
	c.pulse, c.leader = 0, &leader{}
	c.setMembers(c.chooseMembers([]topology.Node{c.cfg.Self}))
	c.replicate()
}

// replicate begins a round that asks all nodes to hold the log as it is now.
func (c *Core) replicate() {
	l := c.leader
	l.done, l.announce = false, false
	c.begin(round{
		roundID:   roundID{kind: appendLog, term: c.log.term()},
		committed: l.committed, members: c.view.Members, version: c.view.version, thrifty: c.now >= l.thriftyAt && !l.transfer.wanted,
	})
}

// resign steps down, and has successor campaign without waiting for a timeout.
func (c *Core) resign(successor topology.Node) {
	if k := c.children[successor]; k != nil {
		from := c.log.shared(k.history) // the successor must not have less of the log than this node
		c.send(successor, message{kind: appendLog, round: c.round, prev: c.log.markAt(from), data: c.log.read(from, from+MaxValue)})
		c.tell(successor, timeoutNow)
	}
	c.stepDown()
}

// abdicate fails the calls that are waiting.
func (c *Core) abdicate() {
	l := c.leader
	c.leader, c.index = nil, nil // its counts are ahead of the log
	if used := c.log.load(wordUsed); used < c.log.end() {
		c.reports = append(c.reports, mark{c.round.term, used})
	}
	for _, w := range l.waiters {
		w.done(ErrNotLeader)
	}
}

// stepLeader acts on the replies to an append. It reports whether there is more to send.
func (c *Core) stepLeader(sum tally) bool {
	l, quorum := c.leader, c.tree.commitQuorum()
	switch {
	case sum.newer != 0:
		c.newest, c.deposes = max(c.newest, sum.newer), 0
		c.campaign()
		return true
	case !l.done && sum.voters < quorum && c.stalled(sum):
		c.cfg.Log.Info("the root resigns", "why", "under half of the nodes answer it")
		c.resign(c.view.Members[min(1, len(c.view.Members)-1)])
		return true
	case !l.done && sum.holders >= quorum && c.index.end == c.log.end():
		if l.committed == 0 {
			l.unclaimed = !c.claim()
		}
		l.done, l.committed = true, c.round.last.end
		l.roundTime += (min(c.now-c.progress.beganAt, patience/2) - l.roundTime) / 4
		c.log.store(wordUsed, l.committed) // before any grant is used, in case this process is then killed
		c.settleOwnReports()
	}
	for ; len(l.waiters) > 0 && l.waiters[0].end <= l.committed; l.waiters = l.waiters[1:] {
		l.waiters[0].done(nil)
	}

	behind := c.log.end() > l.committed
	if behind || l.announce {
		l.busyUntil, l.idle = c.now+electionTimeout, false
	}
	beat := !l.idle && c.due(l.heartbeatAt)
	if beat {
		c.sendHeartbeats()
	}
	if !l.done {
		if c.round.seq != c.round.number {
			l.thriftyAt = c.now + lease
		}
		return c.insist(l.roundTime)
	}
	if c.polling() {
		return c.stepTransfer(sum)
	}
	c.reviewMembers()
	// What nobody waits for, such as a Put or a refund, goes with the next heartbeat.
	wanted := len(l.waiters) > 0 || l.announce || l.transfer.wanted || c.round.committed < l.admitEnd
	if wanted && c.due(l.batchUntil) || beat && behind || c.due(c.progress.beganAt+idleRoundEvery) {
		c.replicate()
		return true
	}
	return false
}

func (c *Core) sendHeartbeats() {
	l, pulse := c.leader, heartbeat
	l.heartbeatAt, l.idle = c.now+heartbeatEvery, c.now >= l.busyUntil
	if l.idle {
		pulse, l.heartbeatAt = lastHeartbeat, c.now // the next is due as soon as there is work
	} else {
		c.wakeAt(l.heartbeatAt)
	}
	for _, k := range c.asked {
		if c.tree.position(k.node) < c.tree.fanOut || slices.Contains(c.view.Members, k.node) {
			c.tell(k.node, pulse)
		}
	}
}

// append adds entries to the leader's log.
func (c *Core) append(entries []byte) error {
	if err := c.refusal(); err != nil {
		return err
	}
	if c.log.end()+len(entries) > maxRegion {
		return ErrFull
	}
	c.log.write(c.log.end(), entries)
	c.index.update(c.log, c.log.end())
	return nil
}
