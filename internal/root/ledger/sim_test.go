package ledger

import (
	"bytes"
	"container/heap"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/topology"
)

// A sim runs the cores of a whole job on a virtual clock, network and disks,
// and holds them to the ledger's promises after every event.
type sim struct {
	t      testing.TB
	random *rand.Rand
	layout *layout
	nodes  []*simNode
	now    time.Duration
	events events
	serial int

	loss    float64
	latency time.Duration    // a message takes up to this long
	gossip  bool             // the trees carry news to every node
	tap     func(msg []byte) // if set, sees every message

	newest    News
	roots     map[uint64]topology.Node // by term
	acked     map[identity][2]uint64   // the term and last index of each identity when it was killed
	bookSizes map[[2]uint64]uint64     // by council, and the index of the last entry
	councils  []uint64                 // the first, and each that has revived it
	root      *simNode                 // the last to take office
	items     int                      // asked for so far
	fetches   map[item.ID]int          // granted and not refunded
	published map[item.ID][]byte
}

type simNode struct {
	id          topology.Node
	core        *core // nil while down
	disk        *memDisk
	incarnation uint64
	ticking     bool
	hurrying    bool
	deaf, mute  bool
	paused      bool
	backlog     []func() // what arrived during the pause
}

type event struct {
	at     time.Duration
	serial int
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// newSim returns a job whose nodes are all down.
func newSim(t testing.TB, seed uint64, hosts []string) *sim {
	s := &sim{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), layout: newLayout(hosts), latency: time.Millisecond,
		acked: map[identity][2]uint64{}, bookSizes: map[[2]uint64]uint64{},
		roots: map[uint64]topology.Node{}, fetches: map[item.ID]int{}, published: map[item.ID][]byte{},
	}
	for n := range hosts {
		s.nodes = append(s.nodes, &simNode{id: topology.Node(n), disk: newMemDisk()})
	}
	return s
}

// runningSim returns a job with a root and a full council.
func runningSim(t testing.TB, seed uint64, hosts []string) *sim {
	s := newSim(t, seed, hosts)
	s.start(s.nodes...)
	s.awaitCalm()
	return s
}

func (s *sim) after(d time.Duration, do func()) {
	s.serial++
	heap.Push(&s.events, event{s.now + d, s.serial, do})
}

func (s *sim) upTo(d time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(d) + 1))
}

// until runs the job until done, for at most limit, and returns how long that took.
func (s *sim) until(limit time.Duration, done func() bool) (took time.Duration, ok bool) {
	start := s.now
	for !done() {
		if len(s.events) == 0 || s.events[0].at > start+limit {
			s.now = start + limit
			return limit, false
		}
		e := heap.Pop(&s.events).(event)
		s.now = e.at
		e.do()
	}
	return s.now - start, true
}

func (s *sim) run(d time.Duration) { s.until(d, func() bool { return false }) }

func (s *sim) await(what string, limit time.Duration, done func() bool) time.Duration {
	s.t.Helper()
	took, ok := s.until(limit, done)
	if !ok {
		require.FailNow(s.t, fmt.Sprintf("no %s after %v", what, limit), s.describe())
	}
	return took
}

func (n *simNode) healthy() bool { return n.core != nil && !n.paused && !n.deaf && !n.mute }

func (s *sim) hasRoot() bool { return s.root != nil && s.root.healthy() && s.root.core.leading() }

// calm reports whether the council is as large as it can be, and all is well with it.
func (s *sim) calm() bool {
	if !s.hasRoot() || s.root.core.seat.reign.changing {
		return false
	}
	members := s.root.core.seat.reign.members()
	for _, m := range members {
		n := s.nodes[nodeOf(m.id)]
		if !n.healthy() || n.core.id != m.id || n.core.free() || n.core.seat.applied.version != s.root.core.news.version {
			return false
		}
	}
	healthy := 0
	for i := 0; i < len(s.nodes) && healthy < s.layout.voters; i++ {
		if s.nodes[i].healthy() {
			healthy++
		}
	}
	return len(members) == healthy && members.count(func(m member) bool { return m.voter }) == odd(healthy)
}

func (s *sim) awaitCalm() {
	s.t.Helper()
	s.await("whole council", 30*time.Second, s.calm)
}

func (s *sim) describe() (text string) {
	for _, n := range s.nodes {
		if c := n.core; c != nil && c.seat != nil {
			text += fmt.Sprintf("node %d id %d healthy %v bound %v %v %+v\n", n.id, c.id, n.healthy(), c.seat.bound, c.seat.raft.BasicStatus().RaftState, c.seat.applied)
		}
	}
	return text
}

func (s *sim) start(nodes ...*simNode) {
	for _, n := range nodes {
		n.core = newCore(n.id, n.incarnation, s.layout, n.disk, s.random, silent)
		if acked, ok := s.acked[n.core.id]; ok && (n.core.seat.hard.GetTerm() < acked[0] || n.core.seat.lastIndex() < acked[1]) {
			s.t.Fatalf("node %d has resumed an identity whose state it has forgotten", n.id)
		}
		s.on(n, func() {})
	}
}

// kill ends the nodes' processes at once. Their calls get no answer.
func (s *sim) kill(nodes ...*simNode) {
	for _, n := range nodes {
		if c := n.core; c != nil && !c.free() {
			s.acked[c.id] = [2]uint64{c.seat.hard.GetTerm(), c.seat.lastIndex()}
		}
		*n = simNode{id: n.id, disk: n.disk, incarnation: n.incarnation, deaf: n.deaf, mute: n.mute}
	}
}

// wipe kills the nodes and empties their disks.
func (s *sim) wipe(nodes ...*simNode) {
	s.kill(nodes...)
	for _, n := range nodes {
		n.disk = newMemDisk()
	}
}

// heal ends whatever is wrong with the nodes' processes and links.
func (s *sim) heal(nodes ...*simNode) {
	for _, n := range nodes {
		backlog := n.backlog
		n.deaf, n.mute, n.paused, n.backlog = false, false, false, nil
		for _, do := range backlog {
			s.on(n, do)
		}
		if n.core == nil {
			s.start(n)
		}
	}
}

// on runs an event on n's core and then does what Council would.
func (s *sim) on(n *simNode, do func()) {
	c := n.core
	if c == nil {
		return
	}
	if n.paused {
		n.backlog = append(n.backlog, do)
		return
	}
	do()
	s.check(n)
	timer := func(set *bool, wanted bool, d time.Duration, fire func()) {
		if wanted && !*set {
			*set = true
			s.after(d+s.upTo(d/50), func() {
				if n.core == c {
					s.on(n, func() { *set = false; fire() })
				}
			})
		}
	}
	timer(&n.ticking, !c.dormant(), tickEvery, c.tick)
	timer(&n.hurrying, c.hurried(), hurryEvery, c.canvass)
	for _, p := range c.outbox {
		s.transmit(n, s.nodes[p.to], p.msg)
	}
	c.outbox = nil
}

func (s *sim) transmit(from, to *simNode, msg []byte) {
	if len(msg) > 2<<20 {
		s.t.Fatalf("a message of %d bytes", len(msg))
	}
	if s.tap != nil {
		s.tap(msg)
	}
	if from.mute || to.deaf || s.random.Float64() < s.loss {
		return
	}
	s.after(s.upTo(s.latency), func() {
		s.on(to, func() {
			if s.gossip && to.core.dormant() {
				to.core.hear(s.newest)
			}
			to.core.receive(from.id, msg)
		})
	})
}

// check holds n to the promises: one council, one book, one root a term, and nothing
// forgotten by a new root.
func (s *sim) check(n *simNode) {
	c := n.core
	if c.news.Term > 0 && !slices.Contains(s.councils, c.news.council) {
		if len(s.councils) > 0 {
			s.checkRevival(n)
		}
		s.councils = append(s.councils, c.news.council)
	}
	if c.news.newer(s.newest) {
		s.newest = c.news
	}
	if c.seat != nil {
		b := c.seat.book
		at := [2]uint64{c.seat.council, b.index}
		if size, ok := s.bookSizes[at]; ok && size != b.size() {
			s.t.Fatalf("node %d's book differs from the others at entry %d", n.id, b.index)
		}
		s.bookSizes[at] = b.size()
	}
	if !c.leading() {
		return
	}
	term := c.seat.applied.term
	if root, ok := s.roots[term]; ok {
		if root != n.id {
			s.t.Fatalf("nodes %d and %d both lead term %d", root, n.id, term)
		}
		return
	}
	s.roots[term] = n.id
	if term < s.newest.Term {
		return
	}
	s.root = n
	for id, count := range s.fetches {
		if c.fetches(id) < count {
			s.t.Fatalf("the root of term %d counts %d of %d fetches", term, c.fetches(id), count)
		}
	}
	for id, want := range s.published {
		if got, ok := c.published(id); !ok || !bytes.Equal(got, want) {
			s.t.Fatalf("the root of term %d has lost a published value", term)
		}
	}
}

// checkRevival lets n start a further council only in place of a dead one. It may
// lack publications that only lost members held.
func (s *sim) checkRevival(n *simNode) {
	alive := 0
	for _, id := range s.newest.seats {
		if c := s.nodes[nodeOf(id)].core; c != nil && c.id == id {
			alive++
		}
	}
	if n.core.seat.book.least == 0 || !slices.Contains(s.newest.seats, n.core.id) || alive == len(s.newest.seats) {
		s.t.Fatalf("node %d is in a second council\n%s", n.id, s.describe())
	}
	maps.DeleteFunc(s.published, func(id item.ID, _ []byte) bool {
		_, ok := n.core.published(id)
		return !ok
	})
}

// fetch has n, which may be a deposed root, ask for a grant. If refund is set,
// its fetch reads nothing, and it asks for the refund twice.
func (s *sim) fetch(n *simNode, id item.ID, refund bool) {
	c := n.core
	s.on(n, func() {
		c.propose([]*call{{op: op{kind: opGrant, id: id, seen: c.fetches(id)}, done: func(err error) {
			switch {
			case err != nil:
			case refund:
				s.after(0, func() {
					back := &call{op: op{kind: opRefund, id: id}, done: func(error) {}}
					s.on(n, func() { n.core.propose([]*call{back, back}) })
				})
			default:
				if s.fetches[id]++; s.fetches[id] > MaxFetches {
					s.t.Fatalf("a fourth fetch was granted")
				}
			}
		}}})
	})
}

// publish has n offer a value of its own for id.
func (s *sim) publish(n *simNode, id item.ID, size int) {
	c, value := n.core, bytes.Repeat([]byte{byte(s.random.Uint32())}, size)
	s.on(n, func() {
		c.propose([]*call{{op: op{kind: opPublish, id: id, value: value}, done: func(err error) {
			if err != nil {
				return
			}
			got, ok := c.published(id)
			if first, known := s.published[id]; !ok || known && !bytes.Equal(first, got) {
				s.t.Fatalf("a published value has changed")
			}
			s.published[id] = got
		}}})
	})
}

// load keeps every node that takes itself for the root busy, with new items and
// with greedy repeats of recent ones.
func (s *sim) load(every time.Duration) {
	var recent []*simNode
	var next func()
	next = func() {
		recent = slices.DeleteFunc(recent, func(n *simNode) bool { return n.core == nil || !n.core.leading() })
		if s.root != nil && !slices.Contains(recent, s.root) {
			recent = append(recent, s.root)
		}
		for _, n := range recent {
			s.items++
			id := idOf(s.items/8 - s.random.IntN(4))
			if s.items%16 == 0 {
				s.publish(n, id, s.random.IntN(200))
			} else {
				s.fetch(n, id, s.items%7 == 0)
			}
		}
		s.after(s.upTo(2*every), next)
	}
	next()
}

// members returns the nodes of the newest council.
func (s *sim) members() (nodes []*simNode) {
	for _, n := range s.newest.Members {
		nodes = append(nodes, s.nodes[n])
	}
	return nodes
}

// followers returns the members other than the root.
func (s *sim) followers() []*simNode {
	return slices.DeleteFunc(s.members(), func(n *simNode) bool { return n == s.root })
}

func (s *sim) awake() (count int) {
	for _, n := range s.nodes {
		if n.core != nil && !n.core.dormant() {
			count++
		}
	}
	return count
}
