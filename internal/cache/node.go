// Package cache is the cache process. It answers its mount process and its children from
// its cache, and gets what it lacks from a replica, from its parent in the item's
// tree or, while it is the root, from storage.
//
// Package core makes every decision. This package is its driver: it gives the core a clock,
// links, a store and a root. The core has no goroutine of its own. Whoever brings an
// event, such as a link's reader, takes the one lock and also does the work that follows.
// Bytes are checked and copied outside that lock, and nothing waits under it.
package cache

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"kestrel.example/treecache/internal/cache/core"
	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/route"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/cache/transport/mesh"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/root"
	"kestrel.example/treecache/internal/topology"
)

type node struct {
	ctx      context.Context
	spec     *job.Spec
	self     topology.Node
	topology *topology.Topology
	salt     item.Salt
	store    *store.Store
	mesh     *mesh.Mesh
	ledger   *ledger.Ledger
	// root is made when this node first may need one.
	root      func() rootRole
	hasRoot   atomic.Bool
	wave      func() // is awaitOwnWave, for all of the node's ranks together
	load      *load
	shared    singleflight.Group // merges the checkups of a mount, so that a hung one takes no thread for each, and calls to finish the memory
	handingIn *semaphore.Weighted
	// undecided has a time.Time by mount point. See isUndecided.
	undecided sync.Map
	// These wake the watches on storage, on the CPU and on the link.
	fetchBegan, working, delivering chan struct{}
	complain, trimming              rate.Sometimes

	// These carry the questions and the answers by which links are compared.
	speedTests, faster chan peerRate

	// These count the messages from peers, and the bytes of items.
	messages, received, sent atomic.Int64
	// linkFull is how many nanoseconds peers have waited for this node's link, while it was the only one to read storage.
	linkFull atomic.Int64

	// pending is the events that soon has yet to run.
	pending struct {
		sync.Mutex
		events []func()
		// running says that some goroutine is running them.
		running bool
	}

	mu    sync.Mutex // guards the fields below
	core  *core.Node
	timer *time.Timer
	// sleep is what the timer was last set to, or 0 if it has fired.
	sleep health.Beats
	// A node asks over the links that it dialled, and answers over those that it accepted,
	// so the two ends never have to agree on which to keep. Local processes count as accepted.
	dialled  map[topology.Node]*outlet
	accepted map[topology.Node]*link.Link
	// announced is the last term that the accepted links were told of.
	announced uint64
	// leader is the latest root that this node has heard of.
	leader topology.Node
	// mountProcess is the asker that last said that it is the mount process.
	mountProcess topology.Node
	// interrupts has a way to interrupt each of the root's fetches.
	interrupts map[item.ID]context.CancelFunc
	// compressing counts the items that compress has yet to store.
	compressing int
}

// Run serves until ctx ends. Control is from protocol.Listen. With nil for peers the
// node works for its own ranks, and its peers take it for lost. Beat is given a check, which returns unless the node is deadlocked.
func Run(ctx context.Context, local job.Local, cache *os.File, control, peers net.Listener, beat func(check func())) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	n, err := open(ctx, local, cache)
	if err != nil {
		return err
	}
	beat(func() { n.do(func() {}) })
	go n.store.KeepToBudget(ctx, local.Disk, local.DiskReserve, func(bytes int64) {
		n.do(func() { n.core.Replica.Shed(bytes, n.store.OnDisk) })
	})
	return n.run(control, peers)
}

func open(ctx context.Context, local job.Local, cache *os.File) (_ *node, err error) {
	spec, hosts := local.Spec, local.Spec.Hosts()
	n := &node{
		ctx: ctx, spec: spec, mountProcess: topology.None, leader: topology.None, self: topology.Node(local.Node), salt: spec.Key.Salt(),
		topology: topology.New(hosts, spec.FanOut, spec.MostTrees, spec.Key.Salt()),
		load:     inheritLoad(local.RestartState),
		complain: rate.Sometimes{Interval: time.Minute}, trimming: rate.Sometimes{Interval: health.Doubt.Duration()},
		dialled: map[topology.Node]*outlet{}, accepted: map[topology.Node]*link.Link{}, interrupts: map[item.ID]context.CancelFunc{},
		fetchBegan: make(chan struct{}, 1), working: make(chan struct{}, 1), delivering: make(chan struct{}, 1),
		speedTests: make(chan peerRate, 1), faster: make(chan peerRate, askedAtOnce), handingIn: semaphore.NewWeighted(handInsAtOnce),
	}
	n.mu.Lock() // the ledger and the core both start to send at once
	defer n.mu.Unlock()
	if n.store, err = store.Open(local, cache); err != nil {
		return nil, err
	}
	if n.mesh, err = mesh.New(ctx, local); err != nil {
		return nil, err
	}
	n.root = sync.OnceValue(func() rootRole {
		defer n.hasRoot.Store(true)
		r := n.newRoot()
		go n.load.bequeath(ctx, r.Status)
		return r
	})
	n.wave = sync.OnceFunc(func() { n.awaitOwnWave(local.Dir) })
	if root.StartsInWaves(spec) {
		_ = os.Symlink("wait", local.Dir.WaveMark()) // an earlier process may have
	}
	memory, err := ledger.Map(local.Ledger)
	if err != nil {
		return nil, err
	}
	n.ledger = ledger.Open(ledger.Config{
		Self: n.self, Hosts: hosts, MaxFetches: spec.MaxFetches, Region: memory, Claim: spec.Claim, Log: slog.Default(),
		Send: n.sendForLedger,
	})
	n.core = core.New(core.Config{
		Self: n.self, Topology: n.topology, Nonce: rand.Uint64() >> 32,
		Network: network{n}, Cache: coreCache{n.store, n}, Host: host{n},
	})
	n.timer = time.AfterFunc(health.Beat, n.tick)
	return n, nil
}

func (n *node) run(control, peers net.Listener) error {
	defer n.ledger.Close()
	defer control.Close()
	go n.acceptLocal(control)
	if peers != nil {
		defer peers.Close()
		go n.mesh.Accept(peers, n.serveAccepted)
	}
	slog.Info("the cache process has started", "pid", os.Getpid(), "port", n.spec.Nodes[n.self].Port, "bytes", n.store.Capacity())
	ended := make(chan error, 1)
	go func() { ended <- n.watchStorage() }()
	if n.spec.ManyMachines() {
		go n.watchCPU()
		go n.watchLink()
		go n.answerSpeedTests()
	}
	for lossy := n.store.Lossy(); ; {
		select {
		case <-n.followLeader():
		case <-lossy:
			lossy = nil
			n.do(n.core.Replica.Distrust)
		case err := <-ended:
			return err
		case <-n.ctx.Done():
			return nil
		}
	}
}

// do runs one event on the core. The next tick is set only after the last, so a
// starved process counts time slowly, and an idle one does not wake.
func (n *node) do(event func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ctx.Err() != nil {
		return
	}
	event()
	if sleep := n.core.Sleep(); n.sleep == 0 || sleep < n.sleep {
		n.sleep = sleep
		n.timer.Reset(sleep.Duration())
	}
}

// soon is do for the events that each chunk has. They keep their order, but while one caller is at work it runs the
// others' too. Hundreds of goroutines would otherwise each wait for the lock, and then grow a stack and warm a cache under it.
func (n *node) soon(event func()) {
	p := &n.pending
	p.Lock()
	defer p.Unlock()
	if p.events = append(p.events, event); p.running {
		return
	}
	for p.running = true; len(p.events) > 0; p.Lock() {
		events := p.events
		p.events = nil
		p.Unlock()
		for _, event := range events {
			n.do(event)
		}
	}
	p.running = false
}

// wake tells watches that there is work, unless they have yet to hear of the last.
func wake(watches ...chan<- struct{}) {
	for _, watch := range watches {
		select {
		case watch <- struct{}{}:
		default:
		}
	}
}

// tick ends a sleep. An idle ledger does not watch its leader, so it is told of any doubt.
func (n *node) tick() {
	view, _ := n.ledger.View()
	doubted := false
	n.do(func() {
		n.core.Tick(n.sleep)
		n.sleep = 0
		n.trimming.Do(n.trimAccepted)
		doubted = n.core.Health.Doubts(view.Leader)
	})
	if doubted {
		n.ledger.Suspect(view.Leader)
	}
}

// await runs an event that ends with a callback, and waits for that.
func await[T any](ctx context.Context, n *node, start func(done func(T))) (result T, _ error) {
	outcome := make(chan T, 1)
	n.soon(func() { start(func(result T) { outcome <- result }) })
	select {
	case result = <-outcome:
		return result, nil
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
}

// followLeader tells the core who the root is, and returns when to do so again.
func (n *node) followLeader() <-chan struct{} {
	view, changed := n.ledger.View()
	if slices.Contains(view.Members, n.self) {
		n.root() // so that it knows which mounts to expect, should storage go away before it leads
	}
	if view.Leader == n.self {
		n.root().Lead()
	}
	lead := route.Lead{Root: view.Leader, Leading: n.ledger.Leading(), Members: view.Members}
	n.do(func() {
		n.core.Follow(lead)
		if view.Leader == n.self && n.leader != n.self {
			go slog.Info("this node is now the root", "term", view.Term) // a log can stall, and the lock must not
		}
		if n.leader == n.self && view.Leader != n.self {
			time.AfterFunc(replyLimit, n.avoidIfStillReading)
		}
		n.leader = view.Leader
		if view.Term > n.announced { // no round of the ledger reaches a peer that cannot be dialled
			n.announced = view.Term
			for from, l := range n.accepted {
				if !protocol.IsLocal(from) {
					l.Send(protocol.OpView, view.Append(nil))
				}
			}
		}
	})
	return changed
}

// coreCache is the store as the core sees it: what copies bytes, or waits for the disk, calls back.
type coreCache struct {
	*store.Store
	node *node
}

func (c coreCache) Load(id item.ID, done func(ok bool)) {
	go func() {
		err := c.Store.Load(c.node.ctx, id)
		c.node.do(func() { done(err == nil) })
	}()
}

func (c coreCache) Cut(slice item.Key, done func(ok bool)) {
	go func() {
		ok := c.Store.Cut(slice)
		c.node.soon(func() { done(ok) })
	}()
}

func (c coreCache) Lists(id item.ID) bool { return c.Has(id) }

func (c coreCache) Release(id item.ID) { c.SetClass(id, store.Transit) }

func (c coreCache) Keep(id item.ID, done func(ok bool)) {
	go func() {
		ok := c.Store.Keep(c.node.ctx, id)
		c.node.soon(func() { done(ok) })
	}()
}
