package store

import (
	"context"
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
)

// Small last copies are given up in no order, and one that is left holds its whole segment.
// So when they run out of room, the survivors of the emptiest segment are moved together.

// mostlyFull is the most that last copies may take of a segment that is to be emptied.
// A larger item could never be moved, so it is not split over two.
const mostlyFull = segmentSize * 7 / 8

// mostCompactions are enough to free a whole segment.
const mostCompactions = 9

// fragmented reports whether gaps between last copies have taken half of the disk's floor. A segment
// on disk takes two tries to compact, so that must begin before any copy is refused.
func (s *Store) fragmented() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	memory, disk := &s.tiers[inMemory], &s.tiers[onDisk]
	return memory.taken(Last)+disk.taken(Last) > int(s.Keepable()/segmentSize)+disk.floor()/2
}

// emptiest returns the segment that is next to be emptied, or nil. The caller holds s.mu.
func (s *Store) emptiest() (emptiest *account) {
	for _, a := range s.accounts {
		if a != nil && a.items[Last] > 0 && a != s.open[Last] && a.copying == 0 && (emptiest == nil || a.keptBytes < emptiest.keptBytes) {
			emptiest = a
		}
	}
	if emptiest == nil || emptiest.keptBytes > mostlyFull {
		return nil
	}
	return emptiest
}

// survives reports whether id is a last copy in a. The caller holds s.mu.
func (s *Store) survives(id item.ID, a *account) bool {
	row, _ := s.live(id)
	return s.Class(id) == Last && slices.Contains(s.homes(row), a)
}

// unloaded returns one of a's last copies that is not in memory. The caller holds s.mu.
func (s *Store) unloaded(a *account) (_ item.ID, ok bool) {
	if a == nil {
		return item.ID{}, false
	}
	for _, id := range a.kept {
		if s.survives(id, a) && !s.InMemory(id) {
			return id, true
		}
	}
	return item.ID{}, false
}

// closeGaps compacts while the cache is fragmented, and waits for the loads that this takes.
// A burst of copies would otherwise take the room that compaction needs, before the first load had ended.
// It does not wait for frames, since a hold may end only once its item is kept.
func (s *Store) closeGaps(ctx context.Context) {
	for tries := 0; tries < mostCompactions && s.fragmented() && !s.DiskIsBusy() && s.hasTwoFrames(); tries++ {
		s.mu.Lock()
		id, needed := s.unloaded(s.emptiest())
		s.mu.Unlock()
		if needed && s.Load(ctx, id) != nil {
			return
		}
		s.raising.Lock()
		done := s.fragmented() && s.compact()
		s.raising.Unlock()
		if !done && !needed && !s.Behind() {
			return
		}
		s.Settle(ctx) // the survivors may be about to take the block that they have freed
	}
}

// compact frees part of a segment for last copies, and reports whether it could.
func (s *Store) compact() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	emptiest := s.emptiest()
	if emptiest == nil {
		return false
	}
	if open := s.open[Last]; open != nil && open.class() < Last {
		s.open[Last] = nil // so that the survivors take one more frame at most
	}
	// A survivor is never without a last copy. So they may borrow frames, if they are about to free one.
	// Those that reach into other segments can take two, which the next compaction makes up for.
	memory := &s.tiers[inMemory]
	borrows := !emptiest.at(onDisk) && memory.taken(Last) <= len(memory.owners)-memory.floor()+1
	if !borrows && !s.hasRoom(Last, int(emptiest.movedBytes)) {
		return false
	}
	if id, ok := s.unloaded(emptiest); ok {
		go func() { _ = s.Load(context.Background(), id) }() // for the next try
		return false
	}
	for _, id := range emptiest.kept {
		if !s.survives(id, emptiest) || !s.InMemory(id) {
			continue
		}
		if !s.canAppendLast(s.Size(id)) {
			return false
		}
		s.move(id)
	}
	return true
}

// canAppendLast reports whether a last copy can be written with no wait for a frame.
func (s *Store) canAppendLast(size int) bool {
	return s.fits(Last, size) && s.open[Last].class() == Last || s.tiers[inMemory].canSpare()
}

// move appends a last copy to the open segment. It lets go of s.mu for a while.
func (s *Store) move(id item.ID) {
	buf := buffer.Get()
	defer buf.Release()
	sealed, sound := s.tryAppend(buf[:0], id)
	if !sound {
		s.setClass(id, Transit)
		return
	}
	homes := s.segmentsFor(Last, len(sealed))
	start := homes[0].filled.Load()
	s.fill(homes, Last, span{head: sealed})
	if row, _ := s.live(id); s.Class(id) == Last { // or else it has been given up meanwhile
		s.countItem(row, -1)
		row.set(id, homes[0], start, uint32(len(sealed)), Last, s.Marks(id))
		s.enter(row)
		s.startSaving()
	}
}
