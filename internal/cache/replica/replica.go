// Package replica sees that the job holds on to what it has fetched, since storage may be
// asked only a few times. It is a state machine with no clock, goroutine or I/O.
//
// An item's replicas are a few nodes in a fixed order, and the first two that are up and
// have room each keep a copy. They form a chain: each takes its copy, offers the next to
// the replicas after it, and only then replies.
//
//	entrust.go  the root hands a new item to its first replica
//	place.go    offering a copy, and taking one
//	room.go     which copies give way when a node is full
//	mend.go     placing items again, when a node that shares them is lost or comes back
package replica

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"kestrel.example/treecache/internal/cache/call"
	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/ordered"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// Cache is the node's own cache. No method waits.
type Cache interface {
	// Lists reports whether an item is cached, and Size returns its size if so.
	Lists(item.ID) bool
	Size(item.ID) int
	// Keep bars the eviction of an item. It calls done later, when the disk is not far behind,
	// with whether the item is there and had room. Release lifts the bar.
	Keep(_ item.ID, done func(ok bool))
	Release(item.ID)
	// Kept returns the items that are barred. That outlasts the process, as marks do.
	Kept() []item.ID
	Mark(item.ID, store.Marks)
	Marks(item.ID) store.Marks
	// Unfinished reports whether a chunk came for this node's ranks, or was begun by them, and they have not read all of it.
	Unfinished(item.ID) bool
	// Keepable returns how many bytes kept copies may take, and Footprint how many one does.
	Keepable() int64
	Footprint(size int) int64
	// Memory returns how many bytes fit in memory, and Room how many in all, as its disk now is.
	Memory() int64
	Room() int64
	// NoteCrowdedJob tells the node's mount process that the job is running out of room.
	NoteCrowdedJob()
}

// Source brings items here. It is a route.Router.
type Source interface {
	Await(item.Key, protocol.Need, func(error))
	Join(item.ID, protocol.Need, func(error)) bool
	Find(item.ID, []topology.Node, protocol.Need, func(found bool))
	Intake() int
}

// Config is what a Replica works with.
type Config struct {
	Self     topology.Node
	Topology *topology.Topology
	Health   *health.Monitor
	Calls    *call.Table
	Cache    Cache
	Source   Source
	// BacklogTo returns the bytes of the items that wait to be sent to a node.
	BacklogTo func(topology.Node) int
}

// A Replica is one node's keeping.
type Replica struct {
	Config
	// Leading says that this node is the root.
	Leading bool
	// Crowded says that a replica has told this root that all of an item's replicas were full. In a job that
	// is Roomy that lasts only until crowdedUntil, since a disk that stalls is full for a while too.
	Crowded      bool
	crowdedUntil health.Beats
	room         room
	mending      mending
	// full holds the least size for which a replica has had no room since the last patrol.
	full map[refusal]int
	// backlog is the weight of the fresh copies that this node has been offered, and has yet to answer for.
	backlog int64
	// declineUntil is when this node takes new copies again, after it has found its link slow.
	declineUntil health.Beats
	// distrusted says that a peer has seen this node reboot too often, or that its cache has lost a copy.
	distrusted bool
	// entrusted holds what the root has fetched and no replica has confirmed.
	entrusted ordered.Map[*trust, *trust]
	// unconfirmed has the bytes of those, by the first node on their way.
	unconfirmed map[topology.Node]int
	// confirmedAt is when a replica last confirmed one of those.
	confirmedAt health.Beats
	// fetched counts the bytes of all that it has ever entrusted.
	fetched int64
	// readers holds who has been offered the second copy of each of this root's latest shards.
	readers *simplelru.LRU[item.ID, []topology.Node]
}

// New returns a Replica that takes over what an earlier process kept in the cache. Each
// copy counts as its item's only one, until it has been placed again.
func New(c Config) *Replica {
	k := &Replica{Config: c, full: map[refusal]int{}, unconfirmed: map[topology.Node]int{}}
	k.room = room{cache: c.Cache, copies: map[item.ID]*kept{}, misplaced: k.mend}
	const mostShards = 1 << 18                                                 // 256 GiB
	k.readers, _ = simplelru.NewLRU[item.ID, []topology.Node](mostShards, nil) // fails only for a size below 1
	for _, id := range c.Cache.Kept() {
		k.room.adopt(id)
		k.mending.due = true
	}
	return k
}

// Peeked notes that a node has come for an item that it could not get from its tree. The
// first time, it may only be a late reader of a stream.
func (k *Replica) Peeked(from topology.Node, id item.ID) {
	if c := k.room.copies[id]; c != nil {
		bit := uint64(1) << (from % 64)
		if c.peekers&bit != 0 {
			k.room.reuse(c)
		}
		c.peekers |= bit
	}
}

// Distrust has this node keep only what no other has room for, and hand on what it has taken already.
func (k *Replica) Distrust() {
	if !k.distrusted {
		k.distrusted, k.mending.due = true, true
	}
}

// PlaceAgain is for when items' replicas have changed.
func (k *Replica) PlaceAgain() { k.mending.due = true }

// Shed gives up so many bytes of the copies that are in the way, and has their items placed again.
// It spares only the first two copies of an item that has no fetch left.
func (k *Replica) Shed(bytes int64, inTheWay func(item.ID) bool) {
	for rank := range spareVital {
		for id, c := range k.room.queues[rank].All() {
			if bytes <= 0 {
				return
			}
			if !c.secured || !inTheWay(id) {
				continue
			}
			bytes -= k.Cache.Footprint(c.size)
			if k.room.giveUp(id); rank > surplus {
				k.mend(c)
			}
		}
	}
}

// Holds reports whether this node keeps an item. A copy in transit can go at any time.
func (k *Replica) Holds(id item.ID) bool {
	c := k.room.copies[id]
	return c != nil && c.secured && k.Cache.Lists(id)
}

// Renew is Holds for an item that the root still counts on, which so becomes the last of its rank to give way.
func (k *Replica) Renew(id item.ID) bool {
	if c := k.room.copies[id]; c != nil {
		k.room.file(c, c.rank)
	}
	return k.Holds(id)
}

// HasReserves reports whether irreplaceable items take under half of the room.
func (k *Replica) HasReserves() bool {
	return 2*(k.room.bytes[soleVital]+k.room.bytes[lateVital]) < k.Cache.Keepable()
}

// Tick lets one beat pass.
func (k *Replica) Tick() {
	for t := k.entrusted.Oldest(); t != nil && k.hasExpired(t); t = k.entrusted.Oldest() {
		k.settle(t, false)
	}
	if k.crowdedUntil > 0 && k.Health.Now() >= k.crowdedUntil && k.Roomy() {
		k.Crowded = false
	}
	k.tickMending()
}

// Busy reports whether the Replica needs ticks.
func (k *Replica) Busy() bool {
	m := &k.mending
	return k.entrusted.Len() > 0 || m.due || len(m.sweeps) > 0 || m.todo.Len() > 0 || m.declined.Len() > 0 || k.Health.Now() < max(m.againAt, k.declineUntil, k.crowdedUntil)
}
