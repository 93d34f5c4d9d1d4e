package route

import (
	"slices"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// A tree suits an item that many nodes read. It does not suit shards: every item passes
// through its tree's head, so the few nodes at the top would serve them all while the
// replicas' links sat idle. Requests still climb the tree, since only its top can tell the
// two apart. There the first few for each item are referred to its replicas.

const (
	// nodesPerReferral limits the referrals for one item to a share of the job. If all
	// nodes read it after all, that share is extra work for links that are already full.
	nodesPerReferral = 32
	// trickle is how many bytes a node serves in a beat before it refers at all. It saves
	// a detour for a program that loads small files one after another.
	trickle = item.ChunkSize / 2
	// replicaWindow is how many bytes a node may always ask of replicas at a time. When
	// many more send to a slow link at once, it loses packets, and some connections stall for
	// seconds. A fast link may have what it has lately carried in a tenth of a second or two.
	replicaWindow = 4 * item.ChunkSize
	// maxDirect is how many replicas a node dials in place of their proxies.
	maxDirect = 128
)

// mayRefer reports whether a node has more than the square root of the job below it. A lower
// one sees too few requests to tell a shard from an item that all nodes come to by and by, and
// thousands like it would send their children to one replica. Nor does it need to refer. With a
// share f of the job below it, it holds f of a tree's shards and is asked for f of those,
// which is less than a replica's share.
func mayRefer(t *topology.Topology, node topology.Node, s topology.Tree) bool {
	below := t.Below(node, s)
	return below*below > t.Nodes()
}

// maxReferrals returns how many recent requests for one item are few. One more must still be
// fewer than a parent has children, since the one on the way to the item's replica does not ask.
func (r *Router) maxReferrals() int {
	return max(min(r.Topology.Nodes()/nodesPerReferral, r.Topology.Width()-2), 2)
}

// noteRequest counts a request. An item is popular once there are more than a few, or if
// much else has just turned out so. The mark travels down with the item, so no node below refers it.
func (r *Router) noteRequest(a asker, id item.ID) {
	size := r.Cache.Size(id)
	r.recent.request(id, size, protocol.IsLocal(a.node))
	if r.recent.requests(id) == r.maxReferrals()+1 {
		r.recent.now.popular += size
	}
	if r.recent.requests(id) > r.maxReferrals() || r.recent.inStep() {
		r.Cache.Mark(id, store.Popular)
	}
}

// referral says where to send an asker, if it is not to be served here.
func (r *Router) referral(a asker, key item.Key, id item.ID) (_ protocol.Scope, ok bool) {
	size := r.Cache.Size(id)
	high := r.lead.Leading || r.trees[r.Topology.TreeOf(key)].refers
	few := high && r.Cache.Marks(id)&store.Popular == 0
	scope := protocol.AskProxy
	if few {
		scope = protocol.AskReplicas
	}
	switch {
	case !a.maySearch() || key.Kind == item.KindSlice:
		return scope, false
	case size == 0: // if it has been here and gone, this node would fetch it again for each child that is out of step
		return scope, r.Cache.Evicted(id) || r.lead.Leading && r.Storage.HasFetched(id)
	case few && r.recent.trickled+size <= trickle:
		r.recent.trickled += size
		return scope, false
	}
	return scope, few
}

// takeOver is for a flight that waited for the root, which this node has become. Its askers are referred as later ones
// will be. Or else all that the job came to want meanwhile would cross this node's link twice, on its way from the replicas.
func (r *Router) takeOver(f *flight) {
	had := len(f.askers)
	f.askers = slices.DeleteFunc(f.askers, func(a asker) bool {
		scope, refers := r.referral(a, f.key, f.id)
		if refers {
			r.refuse(a.node, f.id, scope)
		}
		return refers
	})
	if had > 0 && len(f.askers)+len(f.waiters) == 0 {
		r.fail(f, &protocol.Fail{Scope: protocol.Absent})
	} else {
		r.advance(f)
	}
}

// IsAskedFor reports whether a peer waits for this node to send it an item.
func (r *Router) IsAskedFor(id item.ID) bool {
	f := r.flights.Get(id)
	return f != nil && slices.ContainsFunc(f.askers, asker.isPeer)
}

// askReplicas has a flight leave its tree.
func (r *Router) askReplicas(f *flight, fewWant bool) {
	r.release(f)
	f.stage, f.parent, f.searched, f.fewWant = referred, topology.None, true, fewWant
	r.replicas.Push(f.id, f, f.priority(), weight(f.key))
	r.pumpReplicas()
}

// pumpReplicas starts the searches for which there is room. In a large job they go through a
// proxy, except for a chunk that few nodes want: that is worth a link of its own, up to a point.
func (r *Router) pumpReplicas() {
	limit := max(replicaWindow, r.recent.arrived()/10)
	for f, ok := r.replicas.Start(limit); ok; f, ok = r.replicas.Start(limit) {
		replicas, proxy := r.Topology.Replicas(f.id), r.Topology.Proxy(r.Self, f.id)
		if at := slices.Index(replicas, r.lead.Root); at >= 0 { // its link has carried the item once, to another
			replicas = append(slices.Delete(replicas, at, at+1), r.lead.Root)
		}
		if proxy != topology.None && f.fewWant && f.key.Kind == item.KindChunk && (r.direct[replicas[0]] || len(r.direct) < maxDirect) {
			r.direct[replicas[0]], proxy = true, topology.None
		}
		f.stage = looking
		r.find(protocol.Peek{ID: f.id, Need: f.need | protocol.Ahead}, weight(f.key), proxy, replicas, r.after(f))
	}
}

// referAll is for a chunk that another node has read from storage, and given to its replicas. The root takes
// it only for its own ranks. A waiter that needs the bytes asks again, as after an eviction.
func (r *Router) referAll(f *flight) {
	for _, a := range f.askers {
		if a.isPeer() {
			r.refuse(a.node, f.id, protocol.AskReplicas)
		}
	}
	waiters := f.waiters
	f.askers, f.waiters = slices.DeleteFunc(f.askers, asker.isPeer), nil
	if len(f.askers) > 0 {
		r.askReplicas(f, true)
	} else {
		r.end(f)
	}
	for _, done := range waiters {
		done(nil)
	}
}
