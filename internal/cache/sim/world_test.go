package sim

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/treecache/internal/cache/core"
	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/topology"
	"kestrel.example/treecache/testbed/events"
)

const (
	kB  = 1000
	MiB = 1 << 20
	GiB = 1 << 30
)

// A setup describes a job. Zero fields have defaults.
type setup struct {
	nodes, fanOut int
	perMachine    int // nodes, each of which still has a link of its own
	allowed       int // fetches of each item
	cache         int64
	// linkRate is the bytes that a node can send in a second, and storageRate the operations.
	linkRate, storageRate int
	// fileOps is how many operations a small file takes. A chunk takes one.
	fileOps int
	// latency is the least time that a packet takes one way. It may take twice that.
	latency time.Duration
	// storageLatency is the round trip of a call that does not queue.
	storageLatency time.Duration
	// bloated has short messages queue behind chunks, as in a first-come, first-served network.
	bloated bool
	// oneLog saves the memory of a large job that has no faults: see sharedLog.
	oneLog bool
	seed   uint64
}

// A world is a job and all around it.
type world struct {
	*testing.T
	setup
	now      time.Duration
	events   events.Queue
	random   *rand.Rand
	topology *topology.Topology
	all      []*node
	sizes    map[item.ID]int
	hosts    []string
	// leader is the last node to have become the root.
	leader *node
	spec   job.Spec
	fileServer
	sharedLog sharedLog
	// answers holds each item's value, which is the same in every cache.
	answers map[item.ID]item.Answer
	// tasks are the roots' that have yet to end, and running is the one that was last resumed.
	tasks   map[*task]bool
	running *task
	// held are the packets that wait for a cut to heal.
	held []func()

	messages, bytes, ledgerMessages, ledgerBytes, readBytes int64
	reading                                                 int // ranks
	errors                                                  []string
	// released is when the last rank was let start, and loaded when it had loaded its stack.
	released, loaded time.Duration
	slowest          time.Duration
}

// start returns a job whose nodes have been up for a while, with node 0 as the root.
func start(t *testing.T, s setup) *world {
	w := plan(t, s)
	for _, n := range w.all {
		n.boot()
	}
	w.wait(4 * time.Second)
	w.messages, w.bytes, w.ledgerMessages, w.ledgerBytes = 0, 0, 0, 0
	return w
}

// plan returns a job whose nodes have yet to boot.
func plan(t *testing.T, s setup) *world {
	or := func(n *int, usual int) {
		if *n == 0 {
			*n = usual
		}
	}
	or(&s.fanOut, 8)
	or(&s.perMachine, 1)
	or(&s.linkRate, 2500e6)
	or(&s.storageRate, 2000)
	or(&s.fileOps, 1)
	or(&s.allowed, maxFetches)
	s.cache, s.latency = cmp.Or(s.cache, GiB), cmp.Or(s.latency, 100*time.Microsecond)
	s.storageLatency = cmp.Or(s.storageLatency, time.Millisecond)
	hosts := make([]string, s.nodes)
	for i := range hosts {
		hosts[i] = fmt.Sprint(i / s.perMachine)
	}
	w := &world{
		T: t, setup: s, random: rand.New(rand.NewPCG(s.seed, 1)), sizes: map[item.ID]int{},
		topology: topology.New(hosts, s.fanOut, 8, salt), hosts: hosts,
		fileServer: newFileServer(), answers: map[item.ID]item.Answer{}, tasks: map[*task]bool{},
		spec: job.Spec{StorageCalls: job.DefaultStorageCalls, MaxFetches: s.allowed, Ranks: s.nodes},
	}
	t.Cleanup(func() {
		for task := range w.tasks {
			task.stop()
		}
	})
	for i, host := range hosts {
		w.spec.Nodes = append(w.spec.Nodes, job.Address{Host: host})
		w.all = append(w.all, &node{world: w, self: topology.Node(i), linkRate: s.linkRate})
	}
	return w
}

func (w *world) after(d time.Duration, run func()) { w.events.Push(w.now+d, run) }

func (w *world) step() {
	at, run := w.events.Pop()
	w.now = at
	run()
}

func (w *world) wait(d time.Duration) {
	over := false
	for w.after(d, func() { over = true }); !over; {
		w.step()
	}
}

// finish runs until all ranks are done, and returns how long that took.
func (w *world) finish() time.Duration {
	began := w.now
	for w.reading > 0 {
		w.step()
	}
	return w.now - began
}

// A node is a machine. Its process is nil while it is dead.
type node struct {
	*world
	*process
	self     topology.Node
	cache    *cache
	memory   ledger.Region
	life     uint64
	linkRate int
	// uplinkRate, unless it is 0, replaces linkRate for what it sends, and streamRate limits each connection.
	uplinkRate, streamRate int
	// side is the part of a cut network that it is in. A deaf node can be dialled, but can dial nobody.
	side     int
	deaf     bool
	paused   bool
	deferred []func()
	ranks    []*rank
	// parted are the nodes to which its links are dead.
	parted                []*node
	wakeUps, taken, given int64
	// packets counts those that it has sent or been sent.
	packets int
	// mount is the state of its client of storage, when it reads for the root.
	mount mountState
}

// A process is one run of a node's cache process.
type process struct {
	core *core.Node
	// sleep is the length of the present one, or 0, and sleeps counts them.
	sleep   health.Beats
	sleeps  int
	ledger  *ledger.Core
	wakeAt  time.Duration
	view    ledger.View
	leading bool
	network
	rootRole
}

// boot starts a node with an empty cache.
func (n *node) boot() {
	n.life++
	n.cache, n.memory = newCache(n), ledger.NewHeap(ledger.Recovering)
	if n.life == 1 {
		n.memory = ledger.NewHeap(ledger.Voter)
	}
	if n.oneLog && n.self != 0 {
		n.memory = n.sharedLog.join(n.memory)
	}
	n.spawn()
}

// spawn starts a cache process on the cache that the node has.
func (n *node) spawn() {
	n.process = &process{view: ledger.View{Leader: topology.None}}
	n.init()
	n.core = core.New(core.Config{Self: n.self, Topology: n.topology, Nonce: n.random.Uint64() >> 1, Network: n, Cache: n.cache, Host: n})
	defer n.borrowLog()()
	n.ledger = ledger.NewCore(ledger.Config{
		Self: n.self, Hosts: n.hosts, MaxFetches: n.allowed, Region: n.memory, Incarnation: uint32(n.life), Log: slog.New(slog.DiscardHandler),
		Send: func(to topology.Node, msg []byte) {
			if n.ledgerMessages++; ledger.IsReply(msg) {
				n.Answer(to, protocol.OpLedger, msg)
			} else if n.core.Health.Post(to) {
				n.Ask(to, protocol.OpLedger, msg)
			}
		},
	}, n.now)
	n.later(0, func() {
		n.inLedger(func(*ledger.Core) {})
		for _, r := range n.ranks {
			r.askAgain()
		}
	})
}

// later runs an event in the node's present process.
func (n *node) later(d time.Duration, run func()) {
	p := n.process
	n.after(d, func() { n.in(p, run) })
}

// in runs an event now if p is running, and as the driver does, sees to the ticks.
func (n *node) in(p *process, run func()) {
	switch {
	case p == nil || n.process != p:
	case n.paused:
		n.deferred = append(n.deferred, func() { n.in(p, run) })
	default:
		n.wakeUps++
		run()
		if sleep := p.core.Sleep(); p.sleep == 0 || sleep < p.sleep {
			p.sleep = sleep
			p.sleeps++
			this := p.sleeps
			n.after(sleep.Duration(), func() {
				if p.sleeps == this {
					n.in(p, n.tick)
				}
			})
		}
	}
}

func (n *node) tick() {
	n.core.Tick(n.sleep)
	if n.sleep = 0; n.core.Health.Doubts(n.view.Leader) {
		n.inLedger(func(l *ledger.Core) { l.Suspect(n.now, n.view.Leader) })
	}
}

// kill ends the node's process, which closes its links.
func (n *node) kill() {
	if n.process != nil {
		n.closeLinks()
		n.process, n.paused, n.deferred = nil, false, nil
	}
}

func (n *node) pause() { n.paused = true }

func (n *node) resume() {
	n.paused = false
	for _, run := range n.deferred {
		n.after(0, run)
	}
	n.deferred = nil
}

func (w *world) cut(nodes ...*node) {
	for _, n := range nodes {
		n.side = 1
	}
}

func (w *world) heal() {
	for _, n := range w.all {
		n.side, n.parted = 0, nil
	}
	held := w.held
	w.held = nil
	for _, run := range held {
		run()
	}
}

// busiest returns the node that has most below it.
func (w *world) busiest() *node { return w.all[w.topology.Head(0)] }

// salt is that of every simulated job, whose key is zero.
var salt = job.Key{}.Salt()
