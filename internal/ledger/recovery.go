package ledger

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"kestrel.example/treecache/internal/topology"
)

// A recovery is how far a node has come towards being a voter.
type recovery struct {
	// rejoinAt is when it may next ask to be one.
	rejoinAt time.Duration
	// scanned is how much of the committed log it has searched for the answer.
	scanned int
	// warnAt is when a candidate may next say that it has too few voters.
	warnAt time.Duration
}

const tokenSize = 8

// token names this very process. A message that holds it was made after the process
// started, which no term or round number can show: a round may have been held up.
func (c *Core) token() string {
	return string(binary.LittleEndian.AppendUint64(nil, uint64(c.cfg.Self)<<32|uint64(c.cfg.Incarnation)))
}

// askToRejoin has a node that is no voter send its token to the leader, now and then.
func (c *Core) askToRejoin() {
	if !c.log.voter() && !c.backing() && c.due(c.rejoinAt) {
		c.rejoinAt = c.now + heartbeatEvery
		c.wakeAt(c.rejoinAt)
		c.onRejoin(&message{kind: rejoin, data: []byte(c.token())})
	}
}

// onRejoin logs a token, or passes it up the tree. So thousands of nodes can rejoin
// at once, and need no link to the leader.
func (c *Core) onRejoin(m *message) {
	const maxHops = 8 // nodes can disagree on who the leader is
	if c.leader != nil {
		if c.append(newEntry(entryAdmit, m.data)) == nil {
			c.leader.admitEnd = c.log.end()
		}
		return
	}
	to := c.view.Leader
	if position := c.tree.position(c.cfg.Self); len(c.parents) > 0 && c.round.kind == appendLog {
		to = c.parents[len(c.parents)-1].node
	} else if position >= c.tree.fanOut {
		relay := c.tree.parent(position)
		if beat := int(c.now / heartbeatEvery); beat%2 == 1 { // that one may be lost, and an idle leader makes no round that would show it
			relay = (relay + beat/2) % c.tree.fanOut
		}
		to = c.tree.node(relay)
	}
	if m.id++; m.id < maxHops && to != topology.None && to != c.cfg.Self {
		c.send(to, *m)
	}
}

// findAdmission makes this node a voter if it holds a committed entry with its token.
func (c *Core) findAdmission(r round) {
	if c.log.voter() || c.log.last().term != r.term {
		return
	}
	for start, e := range c.log.entries(c.scanned, r.committed) {
		c.scanned = start + len(e)
		if e.kind() == entryAdmit && string(e.body()) == c.token() {
			c.log.store(wordStanding, int(admitted))
		}
	}
}

// callRoll follows a pre-vote that every node has answered, and that still has too
// few voters. Either the job has yet to begin, or too many have forgotten it.
//
// A roll call collects the token of each node that has promised no term. If two in a
// row find the same token on every node, then at a moment between them all those
// processes were running, and none knew of a ledger. They all become voters, unless
// half have run before, and so may have forgotten one. Otherwise the job is halted.
func (c *Core) callRoll(sum tally) {
	r := c.round
	complete := len(sum.roll) == tokenSize*c.tree.nodes && sum.fresh >= c.tree.electionQuorum()
	switch {
	case !r.rollCall, complete && sum.roll != c.progress.roll:
		r.rollCall, r.founders = true, ""
	case complete:
		r.rollCall, r.founders, r.voter = false, sum.roll, true
		c.findFounder(r)
	default:
		c.cfg.Log.Error("fetching from storage has stopped", "why", ErrForgotten)
		r.members = []topology.Node{c.cfg.Self}
		c.Hear(r.view())
	}
	c.begin(r)
	c.progress.roll = sum.roll
}

// claim reports whether this ledger is the job's first, which it is not if all nodes have
// forgotten one. Its name is its first entry, which has a token, and is now committed.
func (c *Core) claim() bool {
	used := len(c.index.counts)+len(c.index.values) > 0
	return used || c.cfg.Claim == nil || c.cfg.Claim(hex.EncodeToString(firstEntry(c.log.bytes())))
}

// findFounder makes this node a voter if a roll call has shown that it may be.
func (c *Core) findFounder(r round) {
	own := c.token()
	for token := range slices.Chunk([]byte(r.founders), tokenSize) {
		if string(token) == own {
			c.log.store(wordStanding, int(admitted))
		}
	}
}

// halted reports whether this node has found that the job can elect no leader. It stays
// a candidate, and stands in for the root, so that ranks get an error that says why.
func (c *Core) halted() bool { return c.began() && c.round.kind == preVote && len(c.round.members) > 0 }

// warnOfWait explains a long wait for nodes, when most are up but may not vote.
func (c *Core) warnOfWait(sum tally) {
	const every = 20 * time.Second
	if c.now >= max(c.warnAt, c.progress.beganAt+every/2) && sum.heard >= c.tree.electionQuorum() && !c.halted() {
		c.warnAt = c.now + every
		c.cfg.Log.Warn("waiting for every host of the job, since too few can show that they have not been restarted",
			"answering", sum.heard, "nodes", c.tree.nodes)
	}
}
