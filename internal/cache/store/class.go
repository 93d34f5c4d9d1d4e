package store

import (
	"context"
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
)

// A Class says how much a copy matters. Lower classes are evicted first.
type Class uint8

// The classes. Transit copies may always have a quarter of the memory, so that
// items can flow however much is kept. Last copies may have all the rest.
const (
	Transit Class = iota // for this node's ranks and children
	Last                 // a replica's copy, which the job counts on; never evicted
	classes
)

// Marks are notes on an item, which outlast its eviction for as long as the index
// has room. No digest covers them, so they are only hints.
type Marks uint32

// The marks.
const (
	Irreplaceable Marks = 1 << iota // storage will not give the item again
	Scarce                          // it will once more
	Popular                         // many nodes read it
	FromLastFetch                   // its answer is Last
	Delivered                       // and a rank here has read to its end
)

// Keep makes a copy Last, and reports whether it could. It waits while the disk is far behind.
func (s *Store) Keep(ctx context.Context, id item.ID) bool {
	kept := s.SetClass(id, Last)
	working, stop := s.disk.progress.whileItKeepsUp(ctx)
	defer stop()
	s.Settle(working)
	s.closeGaps(ctx)
	return kept || s.SetClass(id, Last) // the room may be on disk, and of no use until an older copy has moved there
}

// Has is Lists for a caller that must not overlook an item in the instant in which it is moved.
func (s *Store) Has(id item.ID) bool {
	if row, _ := s.index.find(id); row == nil || s.isLive(row) {
		return row != nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Lists(id)
}

// SetClass raises or lowers a copy, and reports whether it could. To Last it can while those take
// less than Keepable, give or take the gaps between small ones. That may move many items.
func (s *Store) SetClass(id item.ID, class Class) bool {
	if class < Last {
		return s.trySetClass(id, class)
	}
	s.raising.Lock()
	defer s.raising.Unlock()
	for range mostCompactions {
		if !s.fragmented() || !s.compact() {
			break
		}
	}
	for tries := 0; !s.trySetClass(id, class); tries++ {
		if tries == mostCompactions || !s.Lists(id) || !s.compact() {
			return false
		}
	}
	return true
}

func (s *Store) trySetClass(id item.ID, class Class) bool {
	if size := s.Size(id); size < item.ChunkSize && s.Class(id) < class {
		// In place, it would raise all its neighbours too.
		buf := buffer.Get()
		defer buf.Release()
		if sealed, err := s.Append(buf[:0], id); err == nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.canAppendLast(size) {
				s.put(id, span{head: sealed}, class)
			}
			return s.Class(id) == class
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.setClass(id, class)
}

func (s *Store) setClass(id item.ID, class Class) bool {
	row, level := s.index.find(id)
	if !s.isLive(row) || s.index.isFinal(level) && class == Last {
		return false
	}
	if Class(row.class.Load()) == class {
		return true
	}
	for _, a := range s.homes(row) {
		if !s.admit(a, class) {
			return false
		}
		s.update(a, func() { a.items[class]++ }) // so that the other sees the room taken
		defer s.update(a, func() { a.items[class]-- })
	}
	s.countItem(row, -1)
	row.class.Store(uint32(class))
	s.countItem(row, 1)
	for _, a := range s.homes(row) {
		if class == Last && !slices.Contains(a.kept, id) {
			a.kept = append(a.kept, id)
		}
	}
	s.startSaving()
	return true
}

// admit reports whether a can hold an item of class, on disk or else in memory alone.
func (s *Store) admit(a *account, class Class) bool {
	memory, disk := &s.tiers[inMemory], &s.tiers[onDisk]
	if class <= a.class() || a.at(onDisk) && disk.admits(class) {
		return true
	}
	if !a.at(inMemory) || !memory.admits(class) {
		return false
	}
	if a.at(onDisk) {
		s.vacate(a, disk)
	}
	a.displaced = false
	return true
}

// Keepable returns how many bytes Last copies may take while the disk keeps up.
func (s *Store) Keepable() (bytes int64) {
	for m := range media {
		bytes += int64(max(s.tiers[m].size()-s.tiers[m].floor(), 0)) * segmentSize
	}
	return bytes
}

// Footprint returns how much room a last copy of a sealed size takes.
func (*Store) Footprint(size int) int64 {
	if size > mostlyFull {
		return segmentSize
	}
	return int64(size)
}

// Mark puts marks on a copy, if there is one.
func (s *Store) Mark(id item.ID, marks Marks) {
	if row, _ := s.live(id); row != nil {
		row.marks.Or(uint32(marks))
	}
}

// Pass notes that an item has come only for other nodes. If it is a chunk, it is not worth
// writing to disk, unless it is kept here or a rank comes to read it.
func (s *Store) Pass(id item.ID) {
	if row, seg := s.live(id); row != nil && row.length.Load() >= item.ChunkSize {
		seg.passing.Store(true)
	}
}

// Kept returns the items in any class above Transit.
func (s *Store) Kept() (ids []item.ID) {
	for row := range s.index.taken {
		if s.isLive(row) && Class(row.class.Load()) > Transit {
			ids = append(ids, row.item())
		}
	}
	return ids
}

// Used returns how many bytes are taken, in all and by replicas' copies.
func (s *Store) Used() (all, kept int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range s.accounts {
		if a == nil {
			continue
		}
		if all += int64(a.filled.Load()); a.class() > Transit {
			kept += int64(a.filled.Load())
		}
	}
	return all, kept
}
