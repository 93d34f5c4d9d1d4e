package store

import (
	"math"
	"slices"
	"sync/atomic"

	"kestrel.example/treecache/internal/item"
)

// An account is what the writer knows of a segment beyond its row in the table.
type account struct {
	*segment
	number uint32
	items  [classes]int
	// member is its index among each tier's members.
	member [media]int
	// kept lists the items that have been Last in it, and keptBytes is the room of those that are.
	// movedBytes is what must be moved to empty it, in which an item that lies in two segments counts whole.
	kept                  []item.ID
	keptBytes, movedBytes int64
	// holds counts the reasons why it must keep its frame, and copying those of
	// them that are writes to it.
	holds, copying int
	saving         bool
	// displaced says that it has lost a block since it was last raised. To save it again
	// would only take the block of another, which would want it back.
	displaced bool
	// again says that an item in it had been evicted before.
	again bool
	// software counts its bytes that a node reads once, into the mount's page cache.
	software uint32
	// direct says that its block is not in the page cache.
	direct bool
}

// pages returns its size in whole pages, as the disk takes them.
func (a *account) pages() uint32 { return (a.filled.Load() + page - 1) / page * page }

// isChunk reports whether it is filled by one item.
func (a *account) isChunk() bool {
	items := 0
	for _, count := range a.items {
		items += count
	}
	return items == 1 && a.filled.Load() >= item.ChunkSize
}

// begun reports whether ranks have read some of its chunk, but not to its end.
func (a *account) begun() bool { return a.read.Load() > 1 && !a.streamed.Load() }

func (a *account) at(l medium) bool { return a.places[l].Load() != 0 }

// class is that of the item in it that matters most.
func (a *account) class() Class {
	class := Last
	for class > Transit && a.items[class] == 0 {
		class--
	}
	return class
}

// worth is the class that it competes in at a medium. A frame is cheap to lose once there is a block.
func (a *account) worth(l medium) Class {
	if l == inMemory && a.at(onDisk) {
		return Transit
	}
	return a.class()
}

// A tier shares out the places of one medium.
type tier struct {
	medium medium
	owners []*account // by place, less 1
	free   []uint32   // a stack
	// barred counts the places that are beyond its budget. It may be read without the Store's lock.
	barred atomic.Int64
	// members holds the owners of each worth, in no order.
	members [classes][]*account
	held    int // owners that must keep their places
	hand    int // where the next search for a victim starts
}

// size is how many places it may use.
func (t *tier) size() int { return len(t.owners) - int(t.barred.Load()) }

// taken is how many places a class has.
func (t *tier) taken(class Class) int { return len(t.members[class]) }

// floor is how many places are set aside for Transit copies. In memory the least is for a
// reader's chunk, those just ahead of it, and the small items that go with them. On disk it is for compaction.
func (t *tier) floor() int {
	if t.medium == onDisk {
		return max(t.size()/16, min(t.size()/4, 4))
	}
	return max(len(t.owners)/4, 4)
}

// admits reports whether class may take another place. Items flow without the disk, so there
// last copies may borrow the floor. That leaves frames free for new ones when the cache is full.
func (t *tier) admits(class Class) bool {
	if t.medium == onDisk {
		return t.taken(Last) < t.size()
	}
	return class == Transit || t.taken(Last) < len(t.owners)-max(t.floor(), t.held+1)
}

// canSpare reports whether a place can be taken at once and for long, with another left for items to flow through.
func (t *tier) canSpare() bool {
	spare := len(t.free)
	for _, a := range t.members[Transit] {
		if spare > 1 {
			break
		}
		if a.holds == 0 {
			spare++
		}
	}
	return spare > 1
}

// victim returns the segment in transit that has been unused longest, or nil. Among
// many it looks at only the next stretch.
func (t *tier) victim(now uint32) (oldest *account) {
	const stretch = 1024
	members, stalest := t.members[Transit], int64(math.MinInt64)
	for seen := 0; seen < len(members) && (seen < stretch || oldest == nil); seen++ {
		if t.hand++; t.hand >= len(members) {
			t.hand = 0
		}
		if a := members[t.hand]; a.holds == 0 && a.staleness(now) > stalest {
			oldest, stalest = a, a.staleness(now)
		}
	}
	return oldest
}

// holdsBetterVictim reports whether a new place would cost a chunk that ranks have yet to finish, while one that they have is held.
func (t *tier) holdsBetterVictim(now uint32) bool {
	if len(t.free) > 0 || !slices.ContainsFunc(t.members[Transit], func(a *account) bool { return a.holds > 0 && a.finished() }) {
		return false
	}
	victim := t.victim(now)
	return victim != nil && victim.partlyRead()
}

// age may be negative, since readers stamp segments at any time.
func (a *account) age(now uint32) int32 { return int32(now - a.stamp.Load()) }

// finished reports whether it holds a chunk that all its likely readers have had.
func (a *account) finished() bool { return a.streamed.Load() && a.owedIn.Load() != a.epoch.Load() }

// Owe says whether a child has yet to ask for a chunk, which until then counts as unread.
func (s *Store) Owe(id item.ID, owed bool) {
	if row, seg := s.live(id); row != nil && owed {
		seg.owedIn.Store(row.epoch.Load())
	} else if row != nil {
		seg.owedIn.Store(0)
	}
}

// staleness is the age by which segments are evicted. Chunks arrive out of order, so one
// that awaits its reader must outlast younger ones that have been read.
func (a *account) staleness(now uint32) int64 {
	if a.finished() && !a.partlyRead() { // its end may have been read first
		return 4 * (int64(a.age(now)) + 1) // even the youngest
	}
	return int64(a.age(now))
}

// take returns a place of t that no segment has, or 0 if all are held.
func (s *Store) take(t *tier) uint32 {
	if len(t.free) == 0 {
		victim := t.victim(s.clock.Load())
		if victim == nil {
			return 0
		}
		s.vacate(victim, t)
	}
	return pop(&t.free)
}

// assign gives a the place that take returned.
func (s *Store) assign(a *account, t *tier, place uint32) {
	t.owners[place-1] = a
	s.update(a, func() { a.places[t.medium].Store(place) })
}

// vacate frees a's place in t, and evicts a if it has no other.
func (s *Store) vacate(a *account, t *tier) {
	place := a.places[t.medium].Load()
	t.owners[place-1], t.free = nil, append(t.free, place)
	s.update(a, func() { a.places[t.medium].Store(0) })
	a.displaced = a.displaced || t.medium == onDisk
	if at := slices.Index(s.open[:], a); at >= 0 {
		s.open[at] = nil
	}
	if !a.at(inMemory) && !a.at(onDisk) {
		for _, id := range a.kept { // the other segment must stop counting an item that they share
			if row, _ := s.live(id); slices.Contains(s.homes(row), a) {
				s.forget(row)
			}
		}
		a.epoch.Store(0)
		s.accounts[a.number], s.unused = nil, append(s.unused, a.number)
	}
}

// update makes a change to a's items or places, and keeps the tiers' members right.
func (s *Store) update(a *account, change func()) {
	for l := range media {
		if members := &s.tiers[l].members[a.worth(l)]; a.at(l) {
			last := (*members)[len(*members)-1]
			(*members)[a.member[l]], last.member[l] = last, a.member[l]
			*members = (*members)[:len(*members)-1]
		}
	}
	change()
	s.enrol(a)
}

func (s *Store) enrol(a *account) {
	for l := range media {
		if members := &s.tiers[l].members[a.worth(l)]; a.at(l) {
			a.member[l], *members = len(*members), append(*members, a)
		}
	}
}

func pop(stack *[]uint32) uint32 {
	top := (*stack)[len(*stack)-1]
	*stack = (*stack)[:len(*stack)-1]
	return top
}
