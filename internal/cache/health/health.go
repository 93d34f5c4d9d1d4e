// Package health is a node's failure detector: the one place that judges peers, and
// decides when to dial them and when to hang up. It is a state machine with no
// clock, goroutine or I/O.
//
// A peer is judged by whether it answers pings, never by how long a request takes,
// and only while something is expected of it. So an idle link costs nothing.
package health

import (
	"kestrel.example/treecache/internal/cache/ordered"
	"kestrel.example/treecache/internal/topology"
)

// A Verdict is what a node thinks of a peer.
type Verdict uint8

// The verdicts, best first.
const (
	Up   Verdict = iota // or not yet tried
	Slow                // ask another if there is a choice, but what it was asked may yet come
	Down                // what it was asked is lost
)

const (
	pingAfter = Hesitation / 3
	// launch is how long after its start a node gives dials twice the time, and tries
	// them again at once. Every machine is busy starting then.
	launch = 2 * Patience
	// retryFor is how long after its last use a peer that is down is dialled again and again.
	retryFor = 2 * Patience
	// maxLeeway is how many times as long a peer may be silent, if its link is congested.
	maxLeeway = 8
	// maxLinks is how many dialled links stay open when they are not in use.
	maxLinks = 320
)

// Links are the connections that a node dials. No method may wait, or call back.
type Links interface {
	// Dial is answered in time by Opened or Closed.
	Dial(topology.Node)
	// HangUp closes an open link, and is not answered.
	HangUp(topology.Node)
	Ping(topology.Node)
	// Heard reports whether any byte has come over the link since the last call.
	Heard(topology.Node) bool
	// RoundTrip returns TCP's estimate for an open link, rounded down.
	RoundTrip(topology.Node) Beats
}

// A Monitor holds the verdicts on a node's peers.
type Monitor struct {
	links Links
	// changed is told of each new verdict or reboot, and whether what was asked of the peer is lost.
	changed func(node topology.Node, lost bool)
	now     Beats
	peers   map[topology.Node]*peer
	// timed are the peers that need ticks, and linked those with an open link, by last use.
	timed, linked ordered.Map[topology.Node, *peer]
	// GivenUp counts the times that a peer which had been reached went down.
	GivenUp int64
}

type linkState uint8

const (
	closed linkState = iota
	dialling
	open
)

type peer struct {
	node    topology.Node
	link    linkState
	verdict Verdict // by its signs of life alone
	// life is the incarnation of its supervisor that was last met, and gone says that it has been down since.
	life             uint64
	gone             bool
	reboots, changes int
	// expected says that it owes a sign of life, as it has for silent beats.
	expected                                                      bool
	silent                                                        Beats
	usedAt, shunnedUntil, retryAt, retryUntil, backoff, roundTrip Beats
}

// New returns a Monitor that takes every peer to be up.
func New(links Links, changed func(node topology.Node, lost bool)) *Monitor {
	return &Monitor{links: links, changed: changed, peers: map[topology.Node]*peer{}}
}

// Now returns how many ticks there have been.
func (m *Monitor) Now() Beats { return m.now }

// Busy reports whether the Monitor needs ticks.
func (m *Monitor) Busy() bool { return m.now < launch || m.timed.Len() > 0 }

func (m *Monitor) peer(node topology.Node) *peer {
	p := m.peers[node]
	if p == nil {
		p = &peer{node: node}
		m.peers[node] = p
	}
	return p
}

func (m *Monitor) time(p *peer) {
	if m.timed.Get(p.node) == nil {
		m.timed.Push(p.node, p)
	}
}

func (m *Monitor) use(p *peer) {
	if p.usedAt != m.now && p.link == open {
		m.linked.Push(p.node, p)
	}
	p.usedAt = m.now
}

// awaited reports whether anybody may be waiting for p.
func (m *Monitor) awaited(p *peer) bool { return p.expected || m.now-p.usedAt < 2 }

// Verdict judges a peer that the caller would like to use. One that is down is
// therefore dialled in the background, so that its return is noticed.
func (m *Monitor) Verdict(node topology.Node) Verdict {
	p := m.peers[node]
	if p == nil {
		return Up
	}
	if p.verdict == Down {
		if m.now >= p.retryUntil && p.link == closed { // the verdict is stale, so it gets a short second chance
			p.verdict, p.silent, p.expected = Slow, Patience-Hesitation/2, true
			m.dial(p)
		}
		p.retryUntil = m.now + retryFor
		m.time(p)
	}
	if m.now < p.shunnedUntil {
		return max(p.verdict, Slow)
	}
	return p.verdict
}

// Doubts reports whether a peer has failed to answer in time, without trying it again.
func (m *Monitor) Doubts(node topology.Node) bool {
	return m.peers[node] != nil && m.peers[node].verdict != Up
}

// Shuns reports whether a peer is known to be of little use, though it may be up.
func (m *Monitor) Shuns(node topology.Node) bool { return m.now < m.peer(node).shunnedUntil }

// Congested reports whether round trips to a peer were long when it was last waited for.
func (m *Monitor) Congested(node topology.Node) bool { return m.peer(node).roundTrip > 0 }

// Changes counts the times that a peer has gone down, come back, or been found to have rebooted.
func (m *Monitor) Changes(node topology.Node) int { return m.peer(node).changes }

// Reboots counts the times that a peer has been found to have a new supervisor, and so an empty cache.
func (m *Monitor) Reboots(node topology.Node) int { return m.peer(node).reboots }

// meet notes which incarnation of a peer is up, and reports whether that is news.
func (p *peer) meet(life uint64) (news bool) {
	rebooted := p.life != 0 && p.life != life
	if rebooted {
		p.reboots++
	}
	if news = rebooted || p.gone; news {
		p.changes++
	}
	p.life, p.gone = life, false
	return news
}

// Expect opens a link to node if need be, and starts to judge it. Whoever waits for
// the peer calls it before sending, and again at every tick.
func (m *Monitor) Expect(node topology.Node) {
	p := m.peer(node)
	m.use(p)
	if p.expected || p.verdict == Down {
		return
	}
	p.expected = true
	m.time(p)
	m.links.Heard(node) // what came earlier proves nothing
	m.dial(p)
}

// Post reports whether a message that may be lost is worth sending to node. Nobody waits
// on it, so an open link is not judged for it.
func (m *Monitor) Post(node topology.Node) bool {
	m.Verdict(node)
	p := m.peer(node)
	if m.use(p); p.link == closed {
		m.Expect(node)
	}
	return p.link != closed
}

// Probe asks for one sign of life now, even of a peer that is down.
func (m *Monitor) Probe(node topology.Node) {
	m.Expect(node)
	if p := m.peer(node); p.link == open {
		m.links.Ping(node)
	} else {
		m.dial(p)
	}
}

// Suspect notes that other nodes have given up on a peer, which leaves it only a
// moment to answer.
func (m *Monitor) Suspect(node topology.Node) {
	if p := m.peer(node); p.verdict != Down {
		m.Probe(node)
		p.silent = max(p.silent, Patience-Hesitation)
		m.judge(p, Slow, false)
	}
}

// Shun has a peer that answers pings, but is of little use, count as slow for a while. It
// hangs up, which spares both ends the backlog.
func (m *Monitor) Shun(node topology.Node) {
	p := m.peer(node)
	p.shunnedUntil = m.now + ShunFor
	m.time(p)
	m.hangUp(p)
	p.expected, p.silent = p.expected && p.link != closed, 0
	m.changed(node, true)
}

func (m *Monitor) dial(p *peer) {
	if p.link == closed {
		p.link = dialling
		m.links.Dial(p.node)
	}
}

func (m *Monitor) judge(p *peer, v Verdict, lost bool) {
	if v == Down {
		if !p.gone {
			p.changes++
			if p.life != 0 {
				m.GivenUp++
			}
		}
		p.gone, p.expected, p.silent = true, false, 0
	}
	if v != p.verdict || lost {
		p.verdict = v
		m.changed(p.node, lost)
	}
}

// Opened reports that a dial has reached the given incarnation of node.
func (m *Monitor) Opened(node topology.Node, life uint64) {
	p := m.peer(node)
	p.link, p.expected, p.silent, p.backoff = open, false, 0, 0
	for oldest := m.linked.Oldest(); m.linked.Len() >= maxLinks && !m.awaited(oldest); oldest = m.linked.Oldest() {
		m.hangUp(oldest)
	}
	m.linked.Push(node, p)
	if p.meet(life) && p.verdict == Up {
		m.changed(node, false)
	}
	m.judge(p, Up, false)
}

// Greeted reports that the given incarnation of node has dialled this one.
func (m *Monitor) Greeted(node topology.Node, life uint64) {
	if p := m.peer(node); p.verdict == Down {
		m.dial(p)
	} else if p.meet(life) {
		m.changed(node, false)
	}
}

// Closed reports that a dial has failed, or that an open link has ended. The second
// says little, since the peer may only have made room. The next dial will tell.
func (m *Monitor) Closed(node topology.Node) {
	p := m.peer(node)
	was := p.link
	p.link = closed
	m.linked.Delete(node)
	switch {
	case was == dialling:
		if p.backoff = min(2*p.backoff+1, Hesitation); m.now < launch {
			p.backoff = 1
		}
		p.retryAt = m.now + p.backoff
		m.giveUp(p)
	case m.awaited(p):
		m.Expect(node)
		m.dial(p)
		m.judge(p, Slow, true)
	default:
		m.changed(node, true)
	}
}

func (m *Monitor) giveUp(p *peer) {
	if p.verdict != Down {
		p.retryUntil = m.now + retryFor
		m.time(p)
		m.judge(p, Down, true)
	}
}

// Tick lets one beat pass.
func (m *Monitor) Tick() {
	m.now++
	for node, p := range m.timed.All() {
		switch {
		case p.expected:
			m.listen(p)
		case p.verdict == Down && m.now >= p.retryAt && m.now < p.retryUntil:
			m.dial(p)
		}
		if !p.expected && m.now >= p.shunnedUntil && (p.verdict != Down || m.now >= p.retryUntil) {
			m.timed.Delete(node)
		}
	}
}

// listen judges a peer that owes a sign of life.
func (m *Monitor) listen(p *peer) {
	if p.link == open && m.links.Heard(p.node) {
		p.expected, p.silent = false, 0
		m.judge(p, Up, false)
		return
	}
	// A link with long round trips is congested, and one lost packet silences it for several
	// of those. To give up on it would only have the same bytes sent again.
	if p.link == open {
		p.roundTrip = m.links.RoundTrip(p.node)
	}
	leeway := min(1+3*p.roundTrip, maxLeeway)
	if p.link == dialling && m.now < launch {
		leeway = max(leeway, 2)
	}
	if m.now%leeway != 0 {
		return
	}
	switch p.silent++; {
	case p.silent >= Patience:
		// After a cut, TCP's own retries are far apart, and a new link is quicker.
		m.hangUp(p)
		m.giveUp(p)
	case p.silent >= Hesitation:
		m.judge(p, Slow, false)
	case p.silent == pingAfter && p.link == open:
		m.links.Ping(p.node)
	}
}

func (m *Monitor) hangUp(p *peer) {
	if p.link == open {
		p.link = closed
		m.linked.Delete(p.node)
		m.links.HangUp(p.node)
	}
}
