package ledger

import (
	"cmp"
	"slices"

	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/topology"
)

// A term is a number and the one node that may lead in it, like a ballot in
// Paxos. So two candidates never ask for the same term, and no vote is split.
type term uint64

const nodeBits = 24

func termOf(number uint64, leader topology.Node) term { return term(number<<nodeBits | uint64(leader)) }

func (t term) number() uint64 { return uint64(t >> nodeBits) }

func (t term) leader() topology.Node { return topology.Node(t % (1 << nodeBits)) }

// maxMembers is the leader and two standbys.
const maxMembers = 3

// A View says who the leader is. It is a hint, on which no promise depends.
type View struct {
	// Term grows with every election. It is 0 until a leader is heard of.
	Term uint64
	// Leader may have been lost since. It is topology.None while Term is 0.
	Leader topology.Node
	// Members are the leader and then its standbys, which are the first to replace it.
	Members []topology.Node

	version int // grows with every change of members
}

func newView(number uint64, version int, members []topology.Node) View {
	if len(members) == 0 {
		return View{Leader: topology.None}
	}
	return View{number, members[0], members, version}
}

func (r round) view() View { return newView(r.term.number(), r.version, r.members) }

func (v View) term() term { return termOf(v.Term, max(v.Leader, 0)) }

// Newer reports whether v replaces old.
func (v View) Newer(old View) bool {
	return cmp.Or(cmp.Compare(v.term(), old.term()), v.version-old.version) > 0
}

// Append encodes v onto w.
func (v View) Append(w wire.Writer) wire.Writer {
	return appendNodes(w.Uint(v.Term).Uint(uint64(v.version)), v.Members)
}

// ReadView decodes a view of a job with the given number of nodes.
func ReadView(r *wire.Reader, nodes int) View {
	return newView(r.Uint(), int(r.Uint()), readNodes(r, nodes))
}

// View returns the newest view.
func (c *Core) View() View { return c.view }

// Hear keeps v if it is newer than the node's own view.
func (c *Core) Hear(v View) {
	if !v.Newer(c.view) {
		return
	}
	c.view = v
	// A leader that has been replaced campaigns, so that its successor hears of it. So does
	// a rebooted node that others still take for the leader, since they will not suspect it.
	if c.leader != nil && v.term() > c.round.term || !c.began() && v.Leader == c.cfg.Self {
		c.stepDown()
		c.electAt, c.deadline = c.now, c.now
	}
}

func (c *Core) setMembers(members []topology.Node) {
	c.view = newView(c.log.term().number(), c.log.nextSeq(), members)
}

// reviewMembers replaces standbys that are lost or recovering, if others can take their place.
func (c *Core) reviewMembers() {
	fit := slices.DeleteFunc(slices.Clone(c.view.Members), func(n topology.Node) bool {
		k := c.children[n]
		return n != c.cfg.Self && (k == nil || k.replied && !k.voter || c.silentFor(k, lease))
	})
	if members := c.chooseMembers(fit); len(members) > len(fit) {
		c.setMembers(members)
		c.leader.announce = true
	}
}

// chooseMembers adds to members from the voters that this node is in touch with.
// It takes each from another machine, if the job has that many.
func (c *Core) chooseMembers(members []topology.Node) []topology.Node {
	taken := func(k *child) bool {
		return slices.ContainsFunc(members, func(m topology.Node) bool { return c.cfg.Hosts[m] == c.cfg.Hosts[k.node] })
	}
	elsewhere := func(k *child) bool { return !taken(k) && !c.silentFor(k, patience) }
	for _, k := range c.asked {
		if len(members) < maxMembers && k.voter && !c.silentFor(k, patience) && !slices.Contains(members, k.node) &&
			(!taken(k) || !slices.ContainsFunc(c.asked, elsewhere)) {
			members = append(members, k.node)
		}
	}
	return members
}
