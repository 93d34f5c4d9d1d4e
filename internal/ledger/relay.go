package ledger

import (
	"maps"
	"slices"
	"time"

	"kestrel.example/treecache/internal/topology"
)

const (
	// maxData is about the most of the log in one message.
	maxData = 128 << 10
	// maxUnanswered bounds the nodes that a relay tries at one time. One that is cut
	// off would otherwise dial the whole job at once.
	maxUnanswered = 64
)

// A relay is a node's part in the current round: it passes the question and the
// log down the tree, and the sum of the replies up.
type relay struct {
	round round
	// askedAt is when the round was last asked, or asked again.
	askedAt time.Duration
	// parents are the nodes that have asked: one, unless the tree is being mended.
	parents []parent
	// passUpAt is when an incomplete sum is sent anyway, or 0.
	passUpAt time.Duration

	children map[topology.Node]*child
	// asked are the children that the last walk of the tree came to, in order.
	// unanswered and silent count some of them, and crowd is silent as of the walk before.
	asked                     []*child
	unanswered, silent, crowd int
	// walks counts the calls of spread, and requests gives out ids.
	walks, requests int
}

// A parent is a node that has asked this one the round.
type parent struct {
	node      topology.Node
	id, until int // of its last request
	owed      bool
	// sum is the answer to that so far, and told the last that was sent.
	sum, told tally
}

// A child is a node that this one sends to. It has one request outstanding at a
// time, so a slow child gets fewer and larger ones.
type child struct {
	node topology.Node
	walk int // the last that came to it

	// id is that of the outstanding request, or 0. It was first sent at askedAt, and last at sentAt.
	id              int
	askedAt, sentAt time.Duration
	// sent and seq are the round that it was last asked.
	sent roundID
	seq  int

	// The rest is from its last reply.
	replied bool
	voter   bool
	history []mark
	round   roundID
	until   int
	tally   tally
}

// silentFor reports whether k has left a request unanswered for d.
func (c *Core) silentFor(k *child, d time.Duration) bool { return k.id != 0 && c.due(k.askedAt+d) }

// began reports whether this node is the leader or a candidate.
func (c *Core) began() bool { return c.round.kind != 0 && c.round.term.leader() == c.cfg.Self }

// join makes r the current round.
func (c *Core) join(r round) {
	if r.roundID != c.round.roundID {
		// A parent that is still waiting gets its reply in the new round.
		c.parents = slices.DeleteFunc(c.parents, func(p parent) bool { return !p.owed })
	}
	c.round, c.askedAt = r, c.now
}

// owe notes a request, which passUp will answer.
func (c *Core) owe(from topology.Node, m *message) {
	c.parents = slices.DeleteFunc(c.parents, func(p parent) bool { return p.node == from })
	c.parents = append(c.parents, parent{node: from, id: m.id, until: m.until, owed: true})
}

// answer replies to a request without taking part in its round.
func (c *Core) answer(to topology.Node, m *message, t tally) {
	c.reply(parent{node: to, id: m.id, until: m.until, sum: t}, m.round.roundID)
}

func (c *Core) reply(to parent, r roundID) {
	// The history is Raft's hint of where two logs part. Within the round's term, its end is enough.
	history := []mark{c.log.last()}
	if history[0].term != r.term {
		history = c.log.history()
	}
	c.send(to.node, message{kind: reply, id: to.id, until: to.until, round: round{roundID: r}, tally: to.sum, voter: c.log.voter(), history: history})
}

func (c *Core) onReply(from topology.Node, m *message) {
	k := c.children[from]
	switch {
	case k == nil:
	case m.id < k.id:
		k.askedAt = c.now // it is alive, though behind
	default:
		k.id, k.replied, k.voter, k.history = 0, true, m.voter, m.history
		k.round, k.until, k.tally = m.round.roundID, m.until, m.tally
	}
}

// passUp tells each parent its sum, once that is complete or has lingered.
func (c *Core) passUp() {
	// A node that is behind answers at once, to be sent the next piece.
	behind := c.round.kind == appendLog && !c.log.has(c.round.last)
	held := false
	for i := range c.parents {
		p := &c.parents[i]
		if !p.owed && p.told == p.sum {
			continue
		}
		if c.passUpAt == 0 {
			c.passUpAt = c.now + linger
		}
		if behind || !p.sum.waiting || c.due(c.passUpAt) {
			c.reply(*p, c.round.roundID)
			p.owed, p.told = false, p.sum
		} else {
			held = true
		}
	}
	if !held {
		c.passUpAt = 0
	}
}

// spread sends each child what it is due. It returns the sum of the replies from
// this node and all below it, and notes for each parent the sum that it has asked for.
func (c *Core) spread() tally {
	if c.round.kind == 0 {
		return tally{}
	}
	c.walks++
	c.asked, c.crowd, c.unanswered, c.silent = c.asked[:0], c.silent, 0, 0
	position := c.tree.position(c.cfg.Self)
	if c.began() {
		position = above
	}
	below := c.own()
	for p, end := c.tree.children(position); p < end; p++ {
		below = below.plus(c.cover(p, p+1, false))
	}
	sums := []tally{below} // and then with one more sibling each
	for i := range c.parents {
		for p := position + len(sums); p < c.parents[i].until; p++ {
			sums = append(sums, sums[len(sums)-1].plus(c.cover(p, p+1, true)))
		}
		c.parents[i].sum = sums[max(c.parents[i].until-position-1, 0)]
	}
	maps.DeleteFunc(c.children, func(_ topology.Node, k *child) bool { return k.walk != c.walks })
	return below
}

// own returns this node's reply to the round.
func (c *Core) own() tally {
	r, voter := c.round, c.log.voter()
	if r.kind != appendLog && voter && c.log.last().after(r.last) {
		return tally{} // Raft's election restriction: the candidate might lack a committed entry
	}
	t := tally{heard: 1, voters: bit(voter), holders: bit(voter && c.log.has(r.last)), idle: r.kind == preVote && c.pulse == lastHeartbeat}
	if r.rollCall && c.log.term() == 0 {
		t.roll, t.fresh = c.token(), bit(c.log.standing() != Recovering)
	}
	return t
}

// cover returns the replies from the siblings at positions p to until, and from all
// below them. It asks the first to relay for the rest. If that is silent, it covers
// that node's children, and each half of the rest, in the same way. So a lost relay costs
// its parent about one more link, and each node is counted by one way only.
func (c *Core) cover(p, until int, detour bool) (sum tally) {
	if p >= until {
		return sum
	}
	if node := c.tree.node(p); node != c.round.term.leader() { // which counts itself, and relays nothing
		if c.children[node] == nil && c.unanswered >= maxUnanswered {
			return tally{waiting: true}
		}
		k := c.child(node)
		c.ask(k, until, detour)
		if !c.silentFor(k, c.patienceWith(k)) {
			c.unanswered += bit(k.id != 0)
			if k.round == c.round.roundID && k.until == until {
				return k.tally
			}
			return tally{waiting: k.id != 0 && k.askedAt >= c.askedAt} // one that is late for an earlier round is not waited for
		}
		c.silent++
	}
	first, end := c.tree.children(p)
	middle := (p + until + 2) / 2
	return sum.plus(c.cover(first, end, true)).plus(c.cover(p+1, min(middle, until), true)).plus(c.cover(middle, until, true))
}

func (c *Core) patienceWith(k *child) time.Duration {
	if !k.replied && c.round.term.number() == 1 && c.round.kind == preVote {
		return lateStart
	}
	return patience
}

func (c *Core) child(node topology.Node) *child {
	if c.children[node] == nil {
		c.children[node] = &child{node: node}
	}
	return c.children[node]
}

// ask sends k the round and the next piece of the log, if either is news to it.
func (c *Core) ask(k *child, until int, detour bool) {
	k.walk, c.asked = c.walks, append(c.asked, k)
	m := message{kind: c.round.kind, round: c.round, until: until}
	news := k.sent != c.round.roundID || k.seq != c.round.seq
	if k.id != 0 {
		// Either message may have been lost. Only the question is repeated, since
		// the data may just be slow. The more are silent, the less often detours are tried.
		if !news || c.now < k.sentAt+backoff(c.now-k.askedAt)*time.Duration(1+bit(detour)*c.crowd/maxUnanswered) {
			return
		}
	} else {
		if m.kind == appendLog && k.replied && c.log.last().term == c.round.term {
			from := c.log.shared(k.history)
			m.prev, m.data = c.log.markAt(from), c.log.read(from, min(c.round.last.end, from+maxData))
		}
		if !news && len(m.data) == 0 || news && c.spares(k) && !c.due(k.sentAt+heartbeatEvery) {
			return
		}
		c.requests++
		k.id, k.askedAt = c.requests, c.now
	}
	m.id, k.sent, k.seq, k.sentAt = k.id, c.round.roundID, c.round.seq, c.now
	c.send(k.node, m)
}

// spares reports whether a round should commit without k. The last three eighths of
// the tree are then sent the log only twice a second, unless the round is asked again.
func (c *Core) spares(k *child) bool {
	r := c.round
	return r.thrifty && r.seq == r.number && c.tree.position(k.node) > c.tree.nodes*5/8+1 &&
		!slices.Contains(r.members, k.node) && k.voter && len(k.history) > 0 && k.history[0].term == r.term && k.history[0].end+maxData > r.last.end
}

// backoff returns how long to wait before repeating what has gone unanswered for age.
func backoff(age time.Duration) time.Duration { return min(max(age/4, retryAfter), heartbeatEvery/2) }
