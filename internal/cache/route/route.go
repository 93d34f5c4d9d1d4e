// Package route brings items to a node that lacks them, and passes them on to
// those who asked. It is a state machine with no clock, goroutine or I/O.
//
// Every item that is wanted and not in memory has one flight, which all who want it
// share. [Router.advance] is the whole miss path. Nothing moves unless it is asked for.
// Items reach askers only through the cache: each link reads them from there when its
// turn comes, so a slow child holds no memory and delays nobody else.
package route

import (
	"slices"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/ordered"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// Cache is the node's own cache. No method waits, or calls back before it returns.
type Cache interface {
	InMemory(item.ID) bool
	// Lists reports whether an item is in memory or on disk.
	Lists(item.ID) bool
	// Evicted reports whether an item is known to have been here and gone.
	Evicted(item.ID) bool
	// Size returns the size of an item that is listed, or 0.
	Size(item.ID) int
	Mark(item.ID, store.Marks)
	Marks(item.ID) store.Marks
	// Pass notes that an item has come only for other nodes.
	Pass(item.ID)
	// Owe says whether a child has yet to ask for a chunk.
	Owe(id item.ID, owed bool)
	// Load brings an item from disk into memory. A disk that stalls just fails.
	Load(id item.ID, done func(ok bool))
	// DiskIsBusy reports whether a Load would have long to wait.
	DiskIsBusy() bool
	// Cut makes a slice from its chunk. It fails if that is no longer in memory.
	Cut(slice item.Key, done func(ok bool))
}

// Storage is where the root gets items. No method waits, or calls back.
type Storage interface {
	// Fetch is answered by Router.Fetched, after Router.Arrived if it succeeds.
	Fetch(item.Key, item.Urgency)
	// HasFetched reports whether any root has fetched an item.
	HasFetched(item.ID) bool
	// Interrupt ends a Fetch early, if it is still waiting for its turn.
	Interrupt(item.ID)
}

// Config is what a Router works with.
type Config struct {
	Self     topology.Node
	Topology *topology.Topology
	Health   *health.Monitor
	Network  protocol.Network
	Cache    Cache
	Storage  Storage
	// Stranded is told, now and then, while there is nobody at all to ask.
	Stranded func(protocol.Stranded)
}

// Lead is what a node knows of the root.
type Lead struct {
	// Root may have died since, or be topology.None.
	Root topology.Node
	// Leading says that this node is the root, and ready to fetch.
	Leading bool
	// Members are the first to know of a new root.
	Members []topology.Node
}

// A Router is one node's routing.
type Router struct {
	Config
	lead     Lead
	trees    []*tree
	flights  ordered.Map[item.ID, *flight]
	searches ordered.Map[item.ID, *search]
	// fetching holds the items that Storage has yet to answer for. A flight may end,
	// or go elsewhere, long before a hung call to storage does.
	fetching   map[item.ID]bool
	recent     recent
	prefetches line
	// replicas holds the flights that have left their trees.
	replicas line
	hedges   budget
	// receivedAt is when an item last came from a peer.
	receivedAt health.Beats
	// direct holds the replicas that this node has asked with no proxy, though it had one.
	direct   map[topology.Node]bool
	handouts handouts
	shards   shards
	// loads holds the Load of each child's last request for a chunk, and what it has been sent to relay since.
	loads map[topology.Node]int
	// Found counts the items that searches have brought.
	Found int64
}

// New returns a Router that knows of no root, and dials its parents.
func New(c Config) *Router {
	r := &Router{Config: c, lead: Lead{Root: topology.None}, fetching: map[item.ID]bool{}, direct: map[topology.Node]bool{}, loads: map[topology.Node]int{}}
	for number := range topology.Tree(c.Topology.Trees()) {
		s := &tree{number: number, parents: c.Topology.Parents(c.Self, number), children: c.Topology.Children(c.Self, number), refers: mayRefer(c.Topology, c.Self, number)}
		if r.trees = append(r.trees, s); len(s.parents) > 0 {
			c.Health.Expect(s.parents[0])
		}
	}
	return r
}

// Want answers a request, now or when its flight ends.
func (r *Router) Want(from topology.Node, w protocol.Want) {
	if w.Optional && r.isBottleneck(w.Key) {
		return
	}
	id, a, at := r.Topology.ID(w.Key), asker{from, w.Need, w.Searched, w.Direct, w.Readers}, -1
	if w.Key.Kind == item.KindChunk {
		r.loads[from] = w.Load
		r.weigh(from, w, id)
	}
	f := r.flights.Get(id)
	if f != nil {
		at = slices.IndexFunc(f.askers, func(b asker) bool { return b.node == from })
	}
	switch {
	case at >= 0:
		f.askers[at].need |= w.Need
		r.hurry(f, w.Need)
	case w.Repeat:
		r.Network.Hurry(from, id, w.Need)
		r.hurryWithheld(id, w.Need)
	case f != nil:
		f.askers = append(f.askers, a)
		r.hurry(f, w.Need)
	default:
		r.serve(a, w.Key, id)
	}
	if w.Detour {
		r.takeDetour(id)
	}
}

// serve takes a request for an item that has no flight.
func (r *Router) serve(a asker, key item.Key, id item.ID) {
	r.noteRequest(a, id)
	switch referral, ok := r.referral(a, key, id); {
	case ok:
		r.refuse(a.node, id, referral)
	case r.Cache.InMemory(id):
		r.offer(a, key, id)
	default:
		r.launch(&flight{key: key, id: id, need: a.need, askers: []asker{a}, searched: a.searched})
	}
}

func (r *Router) refuse(to topology.Node, id item.ID, scope protocol.Scope) {
	r.Network.Answer(to, protocol.OpFail, (&protocol.Fail{ID: id, Scope: scope}).Encode())
}

// Await is Want for a caller in this process.
func (r *Router) Await(key item.Key, need protocol.Need, done func(error)) {
	id := r.Topology.ID(key)
	switch {
	case r.Join(id, need, done):
	case r.Cache.InMemory(id):
		done(nil)
	default: // a replica's item has only just been fetched, so no other replica has it
		r.launch(&flight{key: key, id: id, need: need, waiters: []func(error){done}, searched: need == protocol.Keeping})
	}
}

// Join is Await for an item that is on its way already, and reports whether it is.
func (r *Router) Join(id item.ID, need protocol.Need, done func(error)) bool {
	f := r.flights.Get(id)
	if f != nil {
		f.waiters = append(f.waiters, done)
		r.hurry(f, need)
	}
	return f != nil
}

// Forget drops the requests of an asker whose link has ended.
func (r *Router) Forget(node topology.Node) {
	delete(r.loads, node)
	for _, f := range r.flights.All() {
		f.askers = slices.DeleteFunc(f.askers, func(a asker) bool { return a.node == node })
	}
}

// Follow takes news of the root.
func (r *Router) Follow(lead Lead) {
	former := r.lead.Root
	r.lead = lead
	for i, s := range r.trees {
		if former != lead.Root {
			s.detour = 0
		}
		// A new link carries the news to the head, and is ready before a rank needs it.
		if head := r.Topology.Head(topology.Tree(i)); lead.Root == r.Self && head != r.Self {
			r.Health.Probe(head)
		} else if head == r.Self && lead.Root != r.Self && lead.Root != topology.None {
			r.Health.Probe(lead.Root)
		}
	}
	for id, f := range r.flights.All() {
		switch {
		case f.stage == atStorage && !lead.Leading:
			r.Storage.Interrupt(id)
			r.advance(f)
		case (f.stage == queued || f.stage == deferred || f.stage == asked) && lead.Leading:
			r.takeOver(f)
		case f.stage == asked && f.parent == former && former != lead.Root:
			r.advance(f)
		}
	}
	r.pumpAll()
}

// Judged takes a new verdict on a peer. From one that is only slow it moves just
// what ranks wait for, so that a false alarm costs little.
func (r *Router) Judged(node topology.Node, lost bool) {
	if lost || r.Health.Verdict(node) != health.Up {
		for _, f := range r.flights.All() {
			if f.stage != asked || f.parent != node {
				continue
			}
			if lost {
				f.parent = topology.None
			}
			if lost || f.need&protocol.Demand != 0 {
				r.enqueue(f)
			}
		}
		for _, s := range r.searches.All() {
			r.rethink(s, node, lost)
		}
	}
	r.pumpAll()
}

// Tick lets one beat pass.
func (r *Router) Tick() {
	now := r.Health.Now()
	r.recent.tick()
	r.tickWithheld()
	r.hedges.earn(hedgePerBeat)
	for _, f := range r.flights.All() {
		switch r.dismissBorrowers(f); f.stage {
		case unsent:
			r.advance(f)
		case queued:
			r.straighten(f)
		case asked:
			r.Health.Expect(f.parent)
			if f.need&protocol.Demand != 0 && now >= f.doubtAt {
				r.sendHedge(f)
			}
			r.straighten(f)
		default:
		}
	}
	for _, s := range r.searches.All() {
		r.tickSearch(s)
	}
	for _, s := range r.trees {
		r.tickTree(s)
	}
}

// Intake returns how many bytes have come from peers in the last second or two.
func (r *Router) Intake() int { return r.recent.arrived() }

// Busy reports whether the Router needs ticks.
func (r *Router) Busy() bool {
	return r.flights.Len()+r.searches.Len()+r.shards.withheld.Len() > 0 || !r.recent.isEmpty() ||
		slices.ContainsFunc(r.trees, func(s *tree) bool { return s.overtaken != nil })
}

// Demanded returns the items that ranks wait for this node to fetch.
func (r *Router) Demanded() (keys []item.Key) {
	for _, f := range r.flights.All() {
		if f.stage == atStorage && f.need&protocol.Demand != 0 {
			keys = append(keys, f.key)
		}
	}
	return keys
}
