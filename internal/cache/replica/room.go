package replica

import (
	"os"
	"slices"

	"kestrel.example/treecache/internal/cache/ordered"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// A rank says how much a copy matters. Lower ones give way first.
type rank uint8

// The ranks. A sole copy is an item's first, which may be its only one. A vital one is of an irreplaceable item.
const (
	surplus rank = iota // an irreplaceable item has one on every further replica that has free room
	spare
	spareScarce
	extraVital
	sole      // nobody has come back for the item
	soleInUse // it has been read or fetched again
	spareVital
	lateVital // it came when those of the next rank had their share of the room
	soleVital
	rankCount
)

// ranks has the rank of each copy that an item should have.
var ranks = [protocol.Stakes][]rank{
	protocol.Replaceable:   {sole, spare},
	protocol.Scarce:        {sole, spareScarce, spareScarce, spareScarce},
	protocol.Irreplaceable: {soleVital, spareVital, extraVital, extraVital},
}

// seconds are the ranks of second copies.
var seconds = []rank{spare, spareScarce, spareVital}

// stakeMarks keep an item's stake for the next process.
var stakeMarks = [protocol.Stakes]store.Marks{protocol.Irreplaceable: store.Irreplaceable, protocol.Scarce: store.Scarce}

const (
	// tiny is the size up to which a copy counts as in use from the start, and does not
	// age. Giving it up would free nothing, and it is often the entry of a file being read.
	tiny = 1 << 10
	// inUseFor is how many times the room may be filled anew before a copy that nobody has
	// come for no longer counts as in use.
	inUseFor = 2
	// Vital copies have 1/vitalShare of the cache for good. The rest of the room must be able to take
	// new items, or a job that has once run out of fetches could share nothing more.
	vitalShare = 2
	// Pieces beyond 1/pieceShare of the cache give way before older chunks, whose fetch most of their readers have yet to use.
	pieceShare = 10
)

func rankOf(o protocol.Offer) rank {
	switch list := ranks[o.Stake]; {
	case o.Copy >= len(list):
		return surplus
	case list[o.Copy] == sole && (o.InUse || o.Size <= tiny):
		return soleInUse
	default:
		return list[o.Copy]
	}
}

// outranks returns the rank below which copies give way to o. Only force costs another item its sole copy.
func outranks(o protocol.Offer) rank {
	if o.Displace {
		return soleVital
	}
	if o.Force {
		return min(max(rankOf(o), spareVital), lateVital)
	}
	if !o.Fresh && !o.Shaky { // the item has a sound holder, so this is no more than its second copy
		o.Copy = max(o.Copy, 1)
	}
	return min(rankOf(o), sole)
}

// room decides which copies the cache may not evict. It is a segmented LRU: a queue for
// each rank, and the oldest copy of the lowest rank gives way first.
type room struct {
	cache  Cache
	copies map[item.ID]*kept
	queues [rankCount]ordered.Map[item.ID, *kept]
	bytes  [rankCount]int64
	// pieces and pages have those of the sole copies that are pieces. Two records may share a page, so longer ones must not push it out.
	pieces, pages pieceQueue
	// misplaced is told of a copy whose item should be placed again.
	misplaced func(*kept)
	// clock counts the bytes of all sole copies that have come, and spent how far second chances have used it up.
	clock, spent int64
	// overflowed says that the job has had more vital copies than room, and that late ones are still here.
	overflowed bool
	// jobIsFull says that the job has fetched more than its caches keep.
	jobIsFull bool
}

type pieceQueue struct {
	ordered.Map[item.ID, *kept]
	bytes int64
}

func (r *room) queueOf(piece *kept) *pieceQueue {
	if isPage(piece.size) {
		return &r.pages
	}
	return &r.pieces
}

// isPage reports whether an item of a sealed size holds no more than one.
func isPage(size int) bool { return size <= 2*os.Getpagesize() }

type kept struct {
	id   item.ID
	size int
	// filed is the clock when it joined its queue.
	filed int64
	// peekers has a bit for each node that has come for it. In a large job nodes share bits.
	peekers uint64
	// after has the copy before this one, or is topology.None if that is not known.
	after topology.Node
	stake protocol.Stake
	rank  rank
	piece bool
	// secured says that it has come, and that the cache keeps it.
	secured bool
}

// adopt counts a copy that an earlier process kept.
func (r *room) adopt(id item.ID) {
	o := protocol.Offer{ID: id, Size: r.cache.Size(id)}
	for r.cache.Marks(id)&stakeMarks[o.Stake] == 0 && o.Stake < protocol.Replaceable {
		o.Stake++
	}
	r.put(&kept{id: id, size: o.Size, stake: o.Stake, secured: true}, rankOf(o))
}

// put makes a copy the newest of its rank.
func (r *room) put(c *kept, rank rank) {
	r.file(c, rank)
	// Yesterday's favourites must leave new items time to be read again.
	for c := r.queues[soleInUse].Oldest(); c != nil; c = r.queues[soleInUse].Oldest() {
		crowded, stale := 2*r.bytes[soleInUse] > r.cache.Keepable(), r.clock-c.filed > inUseFor*r.cache.Keepable()
		switch {
		case crowded || stale && c.size > tiny:
			r.file(c, sole)
		case stale:
			r.file(c, soleInUse)
		default:
			return
		}
	}
}

func (r *room) file(c *kept, rank rank) {
	if r.remove(c.id) == nil && rank >= sole {
		r.clock += int64(c.size)
	}
	if rank == soleVital && r.isLate(c.size) {
		rank = lateVital
	}
	c.rank, c.filed, r.copies[c.id] = rank, r.clock, c
	r.queues[rank].Push(c.id, c)
	r.bytes[rank] += r.cache.Footprint(c.size)
	if c.piece && rank == sole {
		r.queueOf(c).Push(c.id, c)
		r.queueOf(c).bytes += int64(c.size)
	}
}

// isLate reports whether vital copies have had their share. A page always has room, since two records can share one.
func (r *room) isLate(size int) bool {
	return !isPage(size) && r.bytes[soleVital] >= r.cache.Room()/vitalShare
}

func (r *room) remove(id item.ID) *kept {
	c := r.copies[id]
	if c != nil {
		delete(r.copies, id)
		r.queues[c.rank].Delete(id)
		r.bytes[c.rank] -= r.cache.Footprint(c.size)
		if c.piece && c.rank == sole {
			r.queueOf(c).Delete(id)
			r.queueOf(c).bytes -= int64(c.size)
		}
	}
	return c
}

// giveUp leaves a copy to be evicted like any that passes through.
func (r *room) giveUp(id item.ID) {
	r.remove(id)
	r.cache.Release(id)
}

// reuse notes that a copy's item is being read again.
func (r *room) reuse(c *kept) {
	if c.rank == sole || c.rank == soleInUse {
		r.put(c, soleInUse)
	}
}

// promote has a copy that followed a node's count as a sole one, until it has been placed again.
func (r *room) promote(c *kept, after topology.Node) {
	if slices.Contains(seconds, c.rank) && (c.after == after || c.after == topology.None) {
		r.put(c, ranks[c.stake][0])
	}
}

// fits reports whether size more bytes would fit if all copies below a rank gave way.
func (r *room) fits(size int, below rank) bool {
	return r.cache.Footprint(size)+r.takenFrom(below) <= r.cache.Keepable()
}

// isNearlyFull reports whether copies that may be their items' only ones take most of the room.
func (r *room) isNearlyFull() bool { return r.takenFrom(sole) > r.cache.Keepable()/4*3 }

func (r *room) takenFrom(lowest rank) (taken int64) {
	for _, bytes := range r.bytes[lowest:] {
		taken += bytes
	}
	return taken
}

// reserve makes room for an offered copy, which may have yet to come, and reports whether it could.
func (r *room) reserve(o protocol.Offer) bool {
	r.jobIsFull = r.jobIsFull || o.Fresh && !o.Fits
	if c := r.copies[o.ID]; c != nil {
		if c.stake < o.Stake { // those before it do not know how little is left, and might give theirs up
			r.misplaced(c)
			return true
		}
		c.after, c.stake, o.InUse = o.Holder, o.Stake, o.InUse || c.rank == soleInUse
		// A late copy keeps its turn. Old ones are placed again in bursts, and the newest would then be the next to go.
		staysLate := c.rank == lateVital && rankOf(o) == soleVital && r.isLate(c.size)
		if rank := rankOf(o); rank != c.rank && !staysLate {
			r.put(c, rank)
		}
		return true
	}
	if !o.Fresh && !o.Shaky && !o.Insist && rankOf(o) == soleVital && r.isLate(o.Size) { // its holder would step down, and may have it for good
		return false
	}
	r.overflowed = o.Displace || r.overflowed && r.bytes[lateVital] > 0
	for r.overflowed && o.Fresh && o.Force && o.Stake != protocol.Irreplaceable && r.bytes[lateVital] > 0 && !r.fits(o.Size, sole) {
		r.giveUp(r.queues[lateVital].Oldest().id)
	}
	if !r.fits(o.Size, outranks(o)) {
		return false
	}
	for !r.fits(o.Size, surplus) {
		victim := r.victim(outranks(o))
		if victim == nil { // the disk's budget has just fallen
			return false
		}
		r.giveWay(victim)
	}
	r.put(&kept{id: o.ID, size: o.Size, after: o.Holder, stake: o.Stake, piece: o.Piece}, rankOf(o))
	return true
}

// giveWay gives a copy up, or gives it a second chance if this node's ranks have not finished it. What one
// rank has fetched and not read is often part of another's shard, and that one may be far behind. Each
// second chance spends twice its size of the clock, so such copies take at most about a third of the room.
func (r *room) giveWay(c *kept) (freed int) {
	spent := max(r.spent, r.clock-r.cache.Keepable()) + 2*int64(c.size)
	if c.rank == sole && spent <= r.clock && r.cache.Unfinished(c.id) {
		r.spent = spent
		r.file(c, sole)
		return 0
	}
	if r.giveUp(c.id); c.rank > surplus && c.rank < sole && !r.jobIsFull || c.rank == spareVital {
		r.misplaced(c) // another node may have room
	}
	return c.size
}

// victim returns the copy below a rank that gives way next, or nil.
func (r *room) victim(below rank) *kept {
	for rank := range below {
		if rank == sole && r.pieces.bytes+r.pages.bytes > r.cache.Room()/pieceShare {
			if r.pages.bytes > r.pieces.bytes {
				return r.pages.Oldest()
			}
			return r.pieces.Oldest()
		}
		if oldest := r.queues[rank].Oldest(); oldest != nil {
			return oldest
		}
	}
	return nil
}

// secure ends the reservation of a copy that has come, and tells done whether it is now kept.
func (r *room) secure(o protocol.Offer, done func(ok bool)) {
	c := r.copies[o.ID]
	if c == nil { // it has given way meanwhile
		done(false)
		return
	}
	r.cache.Mark(o.ID, stakeMarks[c.stake])
	end := func(ok bool) {
		if c := r.copies[o.ID]; ok && c != nil {
			c.secured = true
		} else {
			r.giveUp(o.ID)
		}
		done(r.copies[o.ID] != nil)
	}
	r.cache.Keep(o.ID, func(ok bool) {
		// The cache frees room a chunk's worth at a time, so small items may have left it none yet.
		freed := 0
		for v := r.victim(outranks(o)); !ok && freed <= item.ChunkSize && v != nil && v != c; v = r.victim(outranks(o)) {
			freed += r.giveWay(v)
		}
		if freed > 0 {
			r.cache.Keep(o.ID, end)
		} else {
			end(ok)
		}
	})
}
