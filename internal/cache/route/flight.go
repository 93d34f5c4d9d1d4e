package route

import (
	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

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
	case r.lead.Leading && !f.searched && f.need != protocol.Idle && (r.Cache.Evicted(f.id) || r.isInherited(f)):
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

// isInherited reports whether the root's own ranks want a chunk that another node has fetched.
func (r *Router) isInherited(f *flight) bool {
	return f.key.Kind == item.KindChunk && f.stage != atStorage && !r.fetching[f.id] && f.isForMountProcess() && r.Storage.HasFetched(f.id)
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
