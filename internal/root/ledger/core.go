package ledger

import (
	"log/slog"
	"math"
	"time"

	"kestrel.example/treecache/internal/peer/topology"
)

const (
	// heartbeatEvery is how often a busy leader shows itself to the members and to
	// the tree's top row. All other times follow from it.
	heartbeatEvery = 500 * time.Millisecond
	// lease is how long after hearing the leader a node still vetoes elections.
	lease = 2 * heartbeatEvery
	// electionTimeout is how long the first member waits for the leader, and the
	// leader for a quorum.
	electionTimeout = 3 * heartbeatEvery
	// idleRoundEvery is how often the leader shows itself to all nodes, and idleTimeout
	// how long they wait for that. An idle job needs no root, and should not be woken.
	idleRoundEvery = 32 * heartbeatEvery
	idleTimeout    = 40 * heartbeatEvery
	// stagger keeps candidates apart.
	stagger = heartbeatEvery / 5
	// patience is how long a relay waits for a child before it takes over its children.
	patience = heartbeatEvery * 4 / 5
	// retryAfter is the shortest wait before something is tried again, or another way.
	retryAfter = heartbeatEvery / 20
	// linger is how long a relay holds an incomplete sum, in the hope of more replies.
	linger = heartbeatEvery / 100

	never = time.Duration(math.MaxInt64)
)

// Config describes a node's place in the job.
type Config struct {
	Self topology.Node
	// Hosts names each node's machine, by node number.
	Hosts []string
	// MaxFetches is how often one item may be granted in a job.
	MaxFetches int
	Memory     Memory
	// Incarnation tells this process from the node's earlier ones. Open draws it.
	Incarnation int
	// Send must not block, may lose messages, and owns msg.
	Send func(to topology.Node, msg []byte)
	Log  *slog.Logger
}

// A Core is one node's part in the ledger, as a state machine. Its methods take
// the time on any clock that never goes back, and call Config.Send before they return.
//
// A node is a candidate or the leader if it began its current round, and
// otherwise a follower.
type Core struct {
	cfg   Config
	tree  tree
	log   *log
	index *index // may be nil or behind, unless the node is leading
	view  View

	relay
	recovery
	progress progress // of a round that this node began
	leader   *leader  // nil unless it leads

	// newest is the highest term that a refusal has named.
	newest term
	// leaseUntil is when this node stops vouching for the leader, and electAt when
	// it campaigns. deposes is the term whose leader it knows to be gone.
	leaseUntil, electAt time.Duration
	deposes             term
	ineligible          bool
	// pulse is the kind of the leader's last heartbeat, if it has sent any.
	pulse kind
	// vetoedUntil is when a campaign on mere suspicion is next worth trying.
	vetoedUntil time.Duration
	// reports are owed to the next leader, for terms in which this node led.
	reports  []report
	reportAt time.Duration
	// restarted says that this process has heard of no leader yet.
	restarted bool
	// full says that the last write to Memory failed.
	full bool

	// now leaves out the time for which this node overslept its deadlines.
	now, overslept, deadline time.Duration
}

// NewCore returns a node that carries on from what cfg.Memory holds.
func NewCore(cfg Config, now time.Duration) *Core {
	c := &Core{cfg: cfg, tree: newTree(len(cfg.Hosts)), log: openLog(cfg.Memory), view: View{Leader: topology.None}, now: now, deadline: now}
	c.children, c.restarted = map[topology.Node]*child{}, true
	// Node 0 starts the first election. A node that has been restarted is vetoed,
	// and has thereby told the leader that it is back.
	switch position := c.tree.position(cfg.Self); {
	case position == 0:
		c.electAt = now
	case position < fanOut || !c.log.voter():
		c.electAt = now + heartbeatEvery + spaced(position, 2*stagger)
	default:
		c.resetTimer()
	}
	if last := c.log.config(); last.term != 0 && last.term == c.log.term() && last.term.leader() == cfg.Self && c.log.voter() {
		c.lead(last, false) // only its process was replaced, and its log is whole
		c.leader.recent = c.uncommittedGrants()
	}
	return c
}

// Deadline returns when Tick is next due. Any other call may change it.
func (c *Core) Deadline() time.Duration { return c.deadline + c.overslept }

// Tick does what is due.
func (c *Core) Tick(now time.Duration) {
	c.setClock(now)
	c.step()
}

// View returns the newest view.
func (c *Core) View() View { return c.view }

// Hear keeps v if it is newer than the node's own view.
func (c *Core) Hear(v View) {
	if !v.Newer(c.view) {
		return
	}
	if c.view = v; c.leader != nil && v.term() > c.round.term {
		c.stepDown()
		c.electAt, c.deadline = c.now, c.now // so that the new leader hears of this node
	}
}

// Leading reports whether this node is the leader and knows all that earlier ones committed.
func (c *Core) Leading() bool { return c.leader != nil && c.leader.committed > 0 }

// Receive takes a message that from's Config.Send was given.
func (c *Core) Receive(now time.Duration, from topology.Node, msg []byte) {
	var m message
	if err := m.decode(msg, c.tree.nodes); err != nil {
		c.cfg.Log.Warn("ignoring a message of the ledger", "from", from, "err", err)
		return
	}
	c.setClock(now)
	switch m.kind {
	case preVote:
		c.onPreVote(from, &m)
	case vote, appendLog:
		c.onRound(from, &m)
	case reply:
		c.onReply(from, &m)
	case heartbeat, lastHeartbeat:
		if c.follow(m.round.term) {
			c.pulse = m.kind
			c.resetTimer()
		}
	case timeoutNow:
		if m.round.term == c.log.term() {
			c.deposes, c.electAt = m.round.term, c.now
		}
	case rejoin:
		c.onRejoin(from, m.id)
	case admitted:
		if m.id == c.cfg.Incarnation {
			c.admittedAt = m.prev
		}
	case settle:
		c.onSettle(from, &m)
	case settled:
		c.forgetReport(m.round.term)
	}
	c.step()
}

// follow notes word from the leader or winner of a term, unless that is over.
func (c *Core) follow(t term) bool {
	if t < c.log.term() || t.leader() == c.cfg.Self {
		return false
	}
	if last := c.log.config().term; c.restarted && c.member() && last < t && last.leader() != c.cfg.Self {
		c.reports = append(c.reports, report{last, c.uncommittedGrants()}) // its leader may be gone for good
	}
	c.restarted = false
	c.log.setTerm(t)
	if c.began() || c.round.kind == preVote || c.round.term < t {
		c.stepDown()
	}
	c.leaseUntil, c.deposes = c.now+lease, 0
	c.resetTimer()
	return true
}

// onRound takes a vote or an append.
func (c *Core) onRound(from topology.Node, m *message) {
	r := m.round
	if !c.follow(r.term) {
		c.answer(from, m, tally{newer: c.log.term()})
		return
	}
	if r.kind == appendLog {
		if m.prev.end <= c.log.end() && c.log.markAt(m.prev.end) == m.prev && !c.write(m.prev.end, m.data) {
			return // its silence sends the round another way
		}
		if c.log.config().term == r.term {
			c.log.setCommitted(min(r.committed, c.log.end()))
		}
		c.recover(r)
		c.sendReports(r.term)
	}
	if r.term != c.round.term || r.seq > c.round.seq {
		c.join(r)
	}
	c.owe(from, m)
}

func (c *Core) holds(m mark) bool { return c.log.config().term == m.term && c.log.end() >= m.end }

// write changes the log, and reports whether there was room.
func (c *Core) write(at int, entries []byte) bool {
	err := c.log.write(at, entries)
	if err != nil && !c.full {
		c.cfg.Log.Warn("this node has no room for the ledger, and leaves it to the others", "err", err)
	}
	if len(entries) > 0 {
		c.full = err != nil
	}
	return err == nil
}

// hasRoom reports whether this node could begin a term. One that cannot must not
// keep winning elections.
func (c *Core) hasRoom() bool {
	if !c.full {
		return true
	}
	_, err := c.cfg.Memory.Grow(headerSize + c.log.end() + maxPart)
	return err == nil
}

// step does all that follows from an event, and sets the next deadline.
func (c *Core) step() {
	if !c.began() && c.now >= c.electAt {
		c.campaign()
	}
	for again := true; again; {
		c.deadline = never
		c.updateIndex()
		sum := c.spread()
		switch {
		case c.leader != nil:
			again = c.stepLeader(sum)
		case c.began():
			again = c.stepCandidate(sum)
		default:
			c.passUp(sum)
			c.wakeAt(c.electAt)
			again = false
		}
	}
	if last := c.log.config(); last.term != 0 && last.term == c.log.term() {
		c.Hear(View{last.term.number(), last.term.leader(), last.members, last.version})
	}
}

// setClock takes no account of time for which the node was paused or starved,
// since replies may be waiting that it has not yet read.
func (c *Core) setClock(now time.Duration) {
	late := now - c.Deadline()
	if late > stagger {
		c.overslept += late
	}
	if c.now = now - c.overslept; late > electionTimeout { // the leader may have been paused too
		c.electAt = max(c.electAt, c.now+lease)
	}
}

func (c *Core) wakeAt(t time.Duration) { c.deadline = min(c.deadline, t) }

// due reports whether t has come, and otherwise sets a deadline for it.
func (c *Core) due(t time.Duration) bool {
	if c.now < t {
		c.wakeAt(t)
	}
	return c.now >= t
}

func (c *Core) send(to topology.Node, m message) { c.cfg.Send(to, m.encode()) }

// tell sends a message that carries only a term.
func (c *Core) tell(to topology.Node, k kind, t term) {
	c.send(to, message{kind: k, round: round{roundID: roundID{term: t}}})
}
