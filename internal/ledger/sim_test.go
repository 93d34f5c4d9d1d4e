package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
	"kestrel.example/treecache/testbed/events"
)

// A sim is a job on a virtual clock and network. It fails its test as soon as an
// item is fetched too often, or is published with two values.
type sim struct {
	t          testing.TB
	rng        *rand.Rand
	maxFetches int
	hosts      []string
	nodes      []*simNode
	now        time.Duration
	events     events.Queue

	// cut reports whether messages between two nodes are lost. Others are with the chance loss.
	cut     func(from, to int) bool
	loss    float64
	latency time.Duration
	arrives map[[2]int]time.Duration // of the last message on each link, which keeps order

	// fanOut and maxReserved may replace the usual ones, and forgetting is the standing of a rebooted node.
	fanOut, maxReserved int
	forgetting          Standing
	// claimed is the note of the job's first ledger.
	claimed string
	// idle says that no node needs the root.
	idle bool

	fetched   map[item.ID]int
	published map[item.ID]string
	messages  int
	// tap, if set, sees each message.
	tap func(from, to int, msg []byte)
}

type simNode struct {
	*Core  // nil while it is down
	memory Region
	paused bool
	held   []func() // what reached it while it was paused
	tickAt time.Duration
	wakes  int
}

// planSim returns a job whose nodes have yet to start.
func planSim(t testing.TB, nodes int, seed uint64) *sim {
	s := &sim{
		t: t, rng: rand.New(rand.NewPCG(seed, 1)), maxFetches: 3, latency: 200 * time.Microsecond,
		arrives: map[[2]int]time.Duration{}, fetched: map[item.ID]int{}, published: map[item.ID]string{},
	}
	for i := range nodes {
		s.hosts = append(s.hosts, fmt.Sprint("host", i))
		s.nodes = append(s.nodes, &simNode{memory: NewHeap(Voter)})
	}
	s.heal()
	return s
}

// newSim returns a job that has a leader.
func newSim(t testing.TB, nodes int) *sim { return planSim(t, nodes, 1).launch() }

// unsure makes a job whose nodes cannot tell a first start from a reboot.
func (s *sim) unsure() *sim {
	s.forgetting = Unsure
	for _, n := range s.nodes {
		n.memory = NewHeap(Unsure)
	}
	return s
}

func (s *sim) claim(name string) bool {
	s.claimed = cmp.Or(s.claimed, name)
	return s.claimed == name
}

func (s *sim) launch() *sim {
	s.start(s.all()...)
	s.awaitLeader(time.Second)
	s.run(time.Second)
	return s
}

func (s *sim) all() []int { return s.except() }

func (s *sim) except(nodes ...int) (rest []int) {
	out := s.set(nodes)
	for i := range s.nodes {
		if !out[i] {
			rest = append(rest, i)
		}
	}
	return rest
}

func (s *sim) set(nodes []int) []bool {
	in := make([]bool, len(s.nodes))
	for _, i := range nodes {
		in[i] = true
	}
	return in
}

func (s *sim) after(d time.Duration, run func()) { s.events.Push(s.now+d, run) }

// until runs until done or for at most limit, and reports whether it was done.
func (s *sim) until(limit time.Duration, done func() bool) bool {
	for end := s.now + limit; !done(); {
		if !s.events.DueBy(end) {
			s.now = end
			return false
		}
		at, run := s.events.Pop()
		s.now = at
		run()
	}
	return true
}

func (s *sim) run(d time.Duration) { s.until(d, func() bool { return false }) }

// start runs a new process on each node, with the memory that the node has.
func (s *sim) start(nodes ...int) {
	for _, i := range nodes {
		n := s.nodes[i]
		n.paused, n.held, n.tickAt = false, nil, never
		n.Core = NewCore(Config{
			Self: topology.Node(i), Hosts: s.hosts, MaxFetches: s.maxFetches, Region: n.memory, Incarnation: s.rng.Uint32(), Claim: s.claim, fanOut: s.fanOut, maxReserved: s.maxReserved,
			Log:  slog.New(slog.DiscardHandler),
			Send: func(to topology.Node, msg []byte) { s.send(i, int(to), msg) },
		}, s.now)
		s.on(i, func(*Core) {})
	}
}

func (s *sim) kill(nodes ...int) {
	for _, i := range nodes {
		s.nodes[i].Core = nil
	}
}

// reboot restarts nodes with no memory.
func (s *sim) reboot(nodes ...int) {
	for _, i := range nodes {
		s.nodes[i].memory = NewHeap(s.forgetting)
	}
	s.start(nodes...)
}

func (s *sim) pause(nodes ...int) {
	for _, i := range nodes {
		s.nodes[i].paused = true
	}
}

func (s *sim) resume(nodes ...int) {
	for _, i := range nodes {
		n := s.nodes[i]
		held := n.held
		n.paused, n.held = false, nil
		for _, run := range held {
			run()
		}
	}
}

// partition leaves the nodes of side able to reach only each other.
func (s *sim) partition(side ...int) {
	in := s.set(side)
	s.cut = func(from, to int) bool { return in[from] != in[to] }
}

func (s *sim) heal() { s.cut = func(int, int) bool { return false } }

// on gives a node an event, and keeps its timer set.
func (s *sim) on(i int, event func(*Core)) {
	n := s.nodes[i]
	if n.Core == nil {
		return
	}
	if n.paused {
		n.held = append(n.held, func() { s.on(i, event) })
		return
	}
	n.wakes++
	event(n.Core)
	s.setTimer(i)
}

func (s *sim) setTimer(i int) {
	n := s.nodes[i]
	core, at := n.Core, max(n.Deadline(), s.now)
	if at >= n.tickAt {
		return
	}
	n.tickAt = at
	s.after(at-s.now, func() {
		if n.Core != core || n.tickAt != at {
			return
		}
		if n.tickAt = never; n.Deadline() > s.now {
			s.setTimer(i) // a real timer would have been reset
		} else {
			s.on(i, func(c *Core) { c.Tick(s.now) })
		}
	})
}

func (s *sim) send(from, to int, msg []byte) {
	if s.messages++; s.tap != nil {
		s.tap(from, to, msg)
	}
	if s.cut(from, to) || s.loss > 0 && s.rng.Float64() < s.loss {
		return
	}
	link, core := [2]int{from, to}, s.nodes[to].Core
	s.arrives[link] = max(s.arrives[link], s.now+s.latency+time.Duration(s.rng.Int64N(int64(s.latency))))
	s.after(s.arrives[link]-s.now, func() {
		if s.nodes[to].Core == core { // connections end with their process
			s.on(to, func(c *Core) { c.Receive(s.now, topology.Node(from), msg) })
		}
	})
}

// leaders returns those of nodes that are running and take themselves for the leader.
func (s *sim) leaders(nodes []int) (leaders []int) {
	for _, i := range nodes {
		if n := s.nodes[i]; n.Core != nil && !n.paused && n.Leading() {
			leaders = append(leaders, i)
		}
	}
	return leaders
}

func (s *sim) awaitLeader(limit time.Duration) int { return s.awaitLeaderAmong(s.all(), limit) }

func (s *sim) awaitLeaderAmong(nodes []int, limit time.Duration) int {
	s.t.Helper()
	for began, end := s.now, s.now+limit; len(s.leaders(nodes)) != 1; s.run(5 * time.Millisecond) {
		// A few nodes want something of the root, and soon notice that it does not answer.
		if waited := s.now - began; !s.idle && waited > 400*time.Millisecond && waited%(100*time.Millisecond) == 0 {
			for _, i := range nodes[max(0, len(nodes)-8):] {
				s.on(i, func(c *Core) { c.Suspect(s.now, c.View().Leader) })
			}
		}
		require.Less(s.t, s.now, end, "leaders: %v", s.leaders(nodes))
	}
	return s.leaders(nodes)[0]
}

func (s *sim) leader() *Core { return s.nodes[s.awaitLeader(0)].Core }

func (s *sim) members() (members []int) {
	for _, m := range s.leader().View().Members {
		members = append(members, int(m))
	}
	return members
}

// left returns how many more grants the leader has for an item.
func (s *sim) left(n int) int { return s.maxFetches - s.leader().Fetches(idOf(n)) }

func idOf(n int) (id item.ID) {
	binary.LittleEndian.PutUint64(id[:], uint64(n))
	return id
}

// startFetch has a node ask for a grant, and fetch if it gets one.
func (s *sim) startFetch(node, n int, done func(error)) {
	id := idOf(n)
	s.on(node, func(c *Core) {
		c.Grant(s.now, id, c.Fetches(id), func(err error) {
			if err == nil {
				s.fetched[id]++
				require.LessOrEqual(s.t, s.fetched[id], s.maxFetches, "fetches of item %d at %v", n, s.now)
			}
			done(err)
		})
	})
}

// startPublish has a node publish a value of its own, and show the one that counts.
func (s *sim) startPublish(node, n int, done func(error)) {
	id, value := idOf(-n), fmt.Sprint(node, "@", s.now)
	s.on(node, func(c *Core) {
		c.Publish(s.now, id, []byte(value), func(err error) {
			s.after(0, func() {
				if shown, ok := c.Get(id); ok {
					if _, seen := s.published[id]; !seen {
						s.published[id] = string(shown)
					}
					require.Equal(s.t, s.published[id], string(shown), "value %d at %v", n, s.now)
				}
				done(err)
			})
		})
	})
}

func (s *sim) call(start func(node, n int, done func(error)), node, n int) (outcome error) {
	s.t.Helper()
	over := false
	start(node, n, func(err error) { outcome, over = err, true })
	require.True(s.t, s.until(10*time.Second, func() bool { return over }), "a call hangs")
	return outcome
}

func (s *sim) fetch(node, n int) error { return s.call(s.startFetch, node, n) }

func (s *sim) publish(node, n int) error { return s.call(s.startPublish, node, n) }

// exhaust fetches an item for as long as the node grants it, and returns how often that was.
func (s *sim) exhaust(node, n int) (fetches int) {
	for s.fetch(node, n) == nil {
		fetches++
	}
	return fetches
}

// timed returns how long f takes on the virtual clock.
func (s *sim) timed(f func()) time.Duration {
	began := s.now
	f()
	return s.now - began
}

// pick returns count of nodes at random.
func (s *sim) pick(nodes []int, count int) []int {
	nodes = slices.Clone(nodes)
	s.rng.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes[:count]
}
