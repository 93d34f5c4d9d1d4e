package store

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"sync/atomic"

	"kestrel.example/treecache/internal/item"
)

// The index is a series of hash tables, its levels. An item has a bucket in each,
// and takes the first empty slot among them. So a few items touch a few pages,
// however large the cache, and many items spill over until nearly every slot is
// taken. A slot is never emptied, so a search ends at the first empty one.

// levelShares gives each level's part of the rows that the cache's memory has room for, out of allShares.
var levelShares = [...]int{1, 4, 16, 128, 56, 19, 32}

// Overflow levels follow those, each twice the last. An item goes there only if last copies leave it no other
// slot, so they take memory only when a node keeps very many tiny files. The final level of all takes no last
// copies, so there is always a slot that may be overwritten.

const (
	allShares     = 256
	firstOverflow = 32 // shares
	bucketSlots   = 16
	// enoughTransit is among how many items in transit the oldest may be overwritten, rather than overflow.
	enoughTransit = 8
)

// overflowShares returns the shares of the overflow levels, which add up to no more than most.
func overflowShares(most int) (shares []int) {
	most -= firstOverflow
	for next := firstOverflow; next <= most; next *= 2 {
		shares, most = append(shares, next), most-next
	}
	if len(shares) == 0 {
		return nil
	}
	return append(shares, firstOverflow)
}

// A slot is a row of the index. It is live while its epoch is its segment's.
// After that it still tells that the item once was here.
type slot struct {
	id             [2]atomic.Uint64
	epoch, class   atomic.Uint32
	segment, start atomic.Uint32
	length, marks  atomic.Uint32
}

type bucket [bucketSlots]slot

type index [][]bucket

// addLevels divides buckets among further levels.
func (x *index) addLevels(buckets []bucket, share int, shares []int) {
	for _, n := range shares {
		*x, buckets = append(*x, buckets[:n*share]), buckets[n*share:]
	}
}

func (x *index) isFinal(level int) bool { return level == len(*x)-1 }

// Rows returns the most items that the cache can hold, however small they are.
func (a *arena) Rows() (rows int64) {
	for _, buckets := range a.index {
		rows += int64(len(buckets)) * bucketSlots
	}
	return rows
}

func halves(id item.ID) (uint64, uint64) {
	return binary.LittleEndian.Uint64(id[:]), binary.LittleEndian.Uint64(id[8:])
}

func (s *slot) empty() bool { return s.id[0].Load()|s.id[1].Load() == 0 }

func (s *slot) item() (id item.ID) {
	binary.LittleEndian.PutUint64(id[:], s.id[0].Load())
	binary.LittleEndian.PutUint64(id[8:], s.id[1].Load())
	return id
}

// set points s at a copy. Until its last step, s is not live.
func (s *slot) set(id item.ID, a *account, start, length uint32, class Class, marks Marks) {
	low, high := halves(id)
	s.epoch.Store(0)
	s.id[0].Store(low)
	s.id[1].Store(high)
	s.segment.Store(a.number)
	s.start.Store(start)
	s.length.Store(length)
	s.class.Store(uint32(class))
	s.marks.Store(uint32(marks))
	s.epoch.Store(a.epoch.Load())
}

// chain yields the slots that id may be in, with their levels, up to and
// including the first empty one.
func (x *index) chain(id item.ID) iter.Seq2[int, *slot] {
	return func(yield func(int, *slot) bool) {
		const scramble = 0x9e3779b97f4a7c15
		_, hash := halves(id)
		for level, buckets := range *x {
			hash *= scramble
			at, _ := bits.Mul64(hash, uint64(len(buckets)))
			for i := range bucketSlots {
				if s := &buckets[at][i]; !yield(level, s) || s.empty() {
					return
				}
			}
		}
	}
}

// find returns id's slot, live or not, and its level. The slot is nil if there is none.
func (x *index) find(id item.ID) (*slot, int) {
	low, high := halves(id)
	for level, s := range x.chain(id) {
		if s.id[0].Load() == low && s.id[1].Load() == high {
			return s, level
		}
	}
	return nil, 0
}

// taken yields the slots that are not empty. It leaves alone the levels that
// nothing can have spilled into, which would otherwise become resident.
func (x *index) taken(yield func(*slot) bool) {
	for _, buckets := range *x {
		spilled := false
		for b := range buckets {
			for i := range bucketSlots {
				if s := &buckets[b][i]; !s.empty() && !yield(s) {
					return
				}
			}
			spilled = spilled || !buckets[b][bucketSlots-1].empty()
		}
		if !spilled {
			return
		}
	}
}

// leastNeeded picks the slot for a new copy of id, and returns its level too: an
// empty one, else the oldest of an evicted item, else the oldest of the lowest
// class. It never picks a last copy's. For a last copy it picks in the final
// level only if it must.
func (a *arena) leastNeeded(id item.ID, class Class) (least *slot, level int) {
	const classShift = 32
	const ofLast = uint64(Last+1) << classShift
	const ofTransit = uint64(Transit+1) << classShift
	lowest, transit, previous := uint64(math.MaxUint64), 0, 0
	for l, row := range a.index.chain(id) {
		if class == Last && a.index.isFinal(l) && !a.index.isFinal(level) && lowest < ofLast {
			break
		}
		if l != previous && l >= len(levelShares) && (lowest < ofTransit || transit >= enoughTransit) {
			break
		}
		previous = l
		if row.empty() {
			return row, l
		}
		worth := uint64(row.epoch.Load())
		if a.isLive(row) {
			worth |= uint64(row.class.Load()+1) << classShift
		}
		if worth < ofLast {
			transit++
		}
		if worth <= lowest {
			least, level, lowest = row, l, worth
		}
	}
	return least, level
}
