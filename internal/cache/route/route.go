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
	"kestrel.example/treecache/internal/cache/transport/link"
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

// A flight is the one effort to get an item. It goes on until the item arrives or
// fails, whoever loses interest.
type flight struct {
	key       item.Key
	id        item.ID
	tree      *tree
	need      protocol.Need
	askers    []asker
	borrowers []borrower
	waiters   []func(error)

	stage stage
	// These say that the disk, the replicas, and a relay have been tried.
	loaded, searched, relayed bool
	// sought says that the replicas have been tried for want of a root.
	sought bool
	// fewWant says that few nodes are thought to want the item.
	fewWant bool
	// forDetour says that an asker cannot reach the root.
	forDetour bool
	// parent has been asked, and hedge too if it was late.
	parent, hedge topology.Node
	// doubtAt is when another source is worth trying.
	doubtAt health.Beats
}

type stage uint8

const (
	unsent   stage = iota // it is tried again at the next tick
	deferred              // for room in the window of prefetches
	referred              // to its replicas, and waiting for room in their window
	looking               // on disk, or among the replicas
	queued                // for room in the window, or for a parent
	asked                 // of a parent
	cutting               // for the chunk of a slice
	atStorage
)

type asker struct {
	node             topology.Node
	need             protocol.Need
	searched, direct bool
	readers          []topology.Node
}

func (a asker) isPeer() bool { return !protocol.IsLocal(a.node) }

// maySearch reports whether a can be told to look among the item's replicas itself.
func (a asker) maySearch() bool {
	return !protocol.IsLocal(a.node) && !a.searched && a.need&protocol.Keeping == 0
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

// advance sends a flight to the first source that it has yet to try.
func (r *Router) advance(f *flight) {
	if !r.prefetches.Started(f.id) {
		r.prefetches.Leave(f.id)
	}
	switch {
	case !f.loaded && !f.searched && f.key.Kind == item.KindChunk && r.Cache.Lists(f.id) && r.Cache.DiskIsBusy():
		r.askReplicas(f, false) // or a node that has fallen behind would be held to its disk's pace
	case !f.loaded && r.Cache.Lists(f.id):
		f.stage, f.loaded = looking, true
		r.Cache.Load(f.id, r.after(f))
	case f.key.Kind == item.KindSlice:
		r.advanceSlice(f)
	case r.lead.Leading && !f.searched && f.need != protocol.Idle && r.Cache.Evicted(f.id):
		r.askReplicas(f, true) // within the same window and budget as other nodes
	case r.lead.Leading: // Storage searches the job itself, if the item was ever fetched
		r.release(f)
		if f.stage, f.parent = atStorage, topology.None; !r.fetching[f.id] {
			r.fetching[f.id] = true
			r.Storage.Fetch(f.key, f.need.Urgency())
		}
	case !r.prefetches.Started(f.id) && f.isPrefetch():
		f.stage = deferred
		r.prefetches.Push(f.id, f, f.priority(), weight(f.key))
		r.pumpPrefetches()
	case !f.searched && (f.loaded || r.Cache.Evicted(f.id) || r.searches.Get(f.id) != nil):
		r.askReplicas(f, false) // any number of nodes may have evicted it
	default:
		r.enqueue(f)
	}
}

// after returns what follows a look for f's item.
func (r *Router) after(f *flight) func(found bool) {
	return func(found bool) {
		if r.flights.Get(f.id) != f {
			return
		}
		if found {
			r.Arrived(f.id, r.Self)
		} else if f.stage == looking {
			r.advance(f)
		}
	}
}

// Want answers a request, now or when its flight ends.
func (r *Router) Want(from topology.Node, w protocol.Want) {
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

func (r *Router) launch(f *flight) {
	f.tree, f.parent, f.hedge = r.trees[r.Topology.TreeOf(f.key)], topology.None, topology.None
	r.flights.Push(f.id, f)
	r.advance(f)
}

// hurry adds reasons to a flight, and tells its source if they make a difference.
func (r *Router) hurry(f *flight, need protocol.Need) {
	sooner := need.Urgency() < f.need.Urgency()
	unbounded := need&^f.need&protocol.Keeping != 0
	f.need |= need
	switch {
	case f.stage == deferred && (sooner || !f.isPrefetch()):
		r.advance(f)
	case f.stage == referred && (sooner || unbounded):
		r.askReplicas(f, f.fewWant)
	case f.stage == looking && r.searches.Get(f.id) != nil:
		r.hurrySearch(r.searches.Get(f.id), need)
	case f.stage == cutting && sooner:
		r.Join(r.Topology.ID(f.key.Chunk()), need, func(error) {})
	case f.stage == atStorage && sooner:
		r.Storage.Interrupt(f.id)
	case (f.stage == queued || f.stage == asked) && (sooner || unbounded):
		r.enqueue(f)
	}
}

// Received reports that a peer's item is now in memory, and with which message it came.
func (r *Router) Received(from topology.Node, op link.Op, id item.ID) {
	if op == protocol.OpPopular {
		r.Cache.Mark(id, store.Popular)
	}
	size := max(r.Cache.Size(id), smallItem)
	r.hedges.earn(size / hedgeShare)
	if s := r.searches.Get(id); s != nil && s.slice != nil { // it has spared a chunk, which is what a hedge for it costs
		r.hedges.earn(item.ChunkSize / hedgeShare)
	}
	r.receivedAt = r.Health.Now()
	r.recent.now.arrived += size
	if f := r.flights.Get(id); f != nil && f.isForMountProcess() {
		r.recent.now.forMountProcess += size
	}
	r.Arrived(id, from)
}

// Arrived reports that an item is now in memory.
func (r *Router) Arrived(id item.ID, from topology.Node) {
	r.excuse(id, from)
	if f := r.flights.Get(id); f != nil {
		r.noteRace(f, from)
		// Other nodes do well to save what they pass on, since their own ranks may only be late.
		if r.lead.Leading && !f.isForMountProcess() {
			r.Cache.Pass(id)
		}
		for _, a := range f.askers[min(1, len(f.askers)):] { // the first was counted when it came
			r.noteRequest(a, id)
		}
		r.end(f)
		if f.key.Kind == item.KindChunk && r.Cache.Marks(id)&store.Popular != 0 {
			r.noteDebt(r.handouts.of(id), f.tree)
		}
		r.noteSource(f, from)
		r.idlestFirst(f.askers)
		for _, a := range f.askers {
			r.offer(a, f.key, id)
		}
		for _, b := range f.borrowers {
			r.answer(b.asker, id)
		}
		for _, done := range f.waiters {
			done(nil)
		}
	}
	if s := r.searches.Get(id); s != nil {
		if !s.peek.Relay {
			r.Found++
		}
		r.conclude(s, true)
	}
}

func (r *Router) answer(a asker, id item.ID) {
	switch {
	case protocol.IsLocal(a.node):
		r.Network.Answer(a.node, protocol.OpReady, protocol.EncodeID(id))
	case r.Cache.Marks(id)&store.Popular != 0:
		r.Network.Deliver(a.node, protocol.OpPopular, id, a.need)
	default:
		r.Network.Deliver(a.node, protocol.OpHave, id, a.need)
	}
}

func (r *Router) end(f *flight) {
	r.flights.Delete(f.id)
	r.prefetches.Leave(f.id)
	r.release(f)
	if f.stage == atStorage {
		r.Storage.Interrupt(f.id)
	}
	r.pumpPrefetches()
}

// release takes a flight out of its source's queue, or frees its place in the window.
func (r *Router) release(f *flight) {
	f.tree.line.Leave(f.id)
	r.replicas.Leave(f.id)
	r.pump(f.tree)
	r.pumpReplicas()
}

// fail ends a flight with a passing failure, unless a rank has come to want the item
// since it was found unwanted.
func (r *Router) fail(f *flight, cause *protocol.Fail) {
	if cause.Scope == protocol.Unwanted && f.need&protocol.Demand != 0 {
		f.parent = topology.None
		r.advance(f)
		return
	}
	r.end(f)
	f.parent = topology.None
	r.dismissBorrowers(f)
	fail := &protocol.Fail{ID: f.id, Reason: cause.Reason, Scope: cause.Scope}
	for _, a := range f.askers {
		r.Network.Answer(a.node, protocol.OpFail, fail.Encode())
	}
	for _, done := range f.waiters {
		done(fail)
	}
}

// Failed takes a peer's word that it cannot give an item.
func (r *Router) Failed(from topology.Node, fail *protocol.Fail) {
	r.excuse(fail.ID, from)
	f, s := r.flights.Get(fail.ID), r.searches.Get(fail.ID)
	if f != nil && f.parent == from {
		f.tree.deliveredAt = r.Health.Now()
	}
	isReferral := fail.Scope == protocol.AskReplicas || fail.Scope == protocol.AskProxy
	if f != nil && f.stage == asked && f.hedge == from && isReferral {
		r.noteRace(f, from)
		f.parent = from
	}
	switch {
	case s != nil && (fail.Scope == protocol.Absent || s.slice != nil) && slices.Contains(s.pending, from):
		r.denied(s, from) // if it was sent a Want too, that has an answer of its own
	case f == nil || f.stage != asked || f.parent != from:
	case fail.Scope == protocol.Everywhere, fail.Scope == protocol.Unwanted:
		r.fail(f, fail)
	case len(f.askers) == 1 && len(f.waiters) == 0 && f.askers[0].maySearch():
		r.fail(f, fail) // a referral goes down as far as there is only one who asked
	default:
		r.askReplicas(f, fail.Scope == protocol.AskReplicas)
	}
}

// Fetched ends a Fetch. If its flight is left and there is no failure, it is tried
// again: at once if it was interrupted, and otherwise after a moment.
func (r *Router) Fetched(id item.ID, interrupted bool, fail *protocol.Fail) {
	delete(r.fetching, id)
	switch f := r.flights.Get(id); {
	case f == nil || f.stage != atStorage:
	case fail != nil && fail.Scope == protocol.AskReplicas:
		r.referAll(f)
	case fail != nil:
		r.fail(f, fail)
	case r.Cache.InMemory(id):
		r.Arrived(id, r.Self)
	case interrupted:
		r.advance(f)
	default:
		f.stage, f.loaded = unsent, false
	}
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
		case (f.stage == queued || f.stage == deferred) && lead.Leading, f.stage == asked && (lead.Leading || f.parent == former && former != lead.Root):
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
