package store

import (
	"cmp"
	"log/slog"
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/space"
)

// Transit copies may always have a quarter of the segments, so that items can
// flow however much is kept. Last copies may have all the rest, and
// spare copies take what those two leave.

// loadQueues rebuilds the queues from the segment table, which may be damaged.
func (s *Store) loadQueues() {
	const saneEpochs = 1 << 48
	var queues [classes][]uint32
	var fresh []uint32
	for n := range uint32(len(s.table)) {
		row := &s.table[n]
		epoch, class := row.epoch.Load(), row.class.Load()
		if epoch == 0 || epoch > saneEpochs || class >= uint32(classes) {
			row.epoch.Store(0)
			fresh = append(fresh, n)
			continue
		}
		s.epoch = max(s.epoch, epoch)
		queues[class] = append(queues[class], n)
	}
	for _, q := range queues {
		slices.SortFunc(q, func(a, b uint32) int { return cmp.Compare(s.table[a].epoch.Load(), s.table[b].epoch.Load()) })
	}
	s.queues, s.fresh = queues, fresh
}

// wiped reports whether the table has forgotten a segment that is being filled.
// Whatever went there could never be found.
func (s *Store) wiped() bool {
	return slices.ContainsFunc(s.queues[:], func(q []uint32) bool { return len(q) > 0 && s.table[q[len(q)-1]].epoch.Load() == 0 })
}

// usable counts the segments, less those that a full disk has no room for.
func (s *Store) usable() int {
	if s.cramped {
		return len(s.table) - len(s.fresh)
	}
	return len(s.table)
}

func (s *Store) transitFloor() int { return max(s.usable()/4, 2) }

// fits reports whether the segment that class is filling has size bytes left.
func (s *Store) fits(class Class, size int) bool {
	q := s.queues[class]
	return len(q) > 0 && int64(s.table[q[len(q)-1]].used.Load())+int64(size) <= s.segmentSize
}

// keepable is how many segments keepers' copies may have.
func (s *Store) keepable() int { return max(s.usable()-s.transitFloor(), 0) }

// admit returns class, or Transit if last copies have left no room in it.
func (s *Store) admit(class Class, size int) Class {
	if len(s.queues[Last]) >= s.keepable() && (class != Last || !s.fits(Last, size)) {
		return Transit
	}
	return class
}

// HasRoom reports whether any item could be stored in class now.
func (s *Store) HasRoom(class Class) bool {
	defer s.untrap(trap(), nil, nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.admit(class, item.MaxSealed) == class
}

// Used returns how many bytes are taken, in all and by keepers' copies.
func (s *Store) Used() (all, kept int64) {
	defer s.untrap(trap(), nil, nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	for class, q := range s.queues {
		for _, n := range q {
			used := int64(s.table[n].used.Load())
			all += used
			if Class(class) > Transit {
				kept += used
			}
		}
	}
	return all, kept
}

// clogged reports whether holds leave so few segments to evict that one more
// could cost a held item. One item holds its whole segment.
func (s *Store) clogged() bool {
	evictable := s.usable() - len(s.queues[Last])
	if evictable-len(s.holds) > 1 {
		return false
	}
	held := 0
	for n := range s.holds {
		if !slices.Contains(s.queues[Last], n) {
			held++
		}
	}
	return held > 0 && evictable-held <= 1
}

// room returns a segment of class with size bytes free.
func (s *Store) room(class Class, size int) uint32 {
	if !s.fits(class, size) {
		n := s.free()
		s.epoch++
		s.table[n].epoch.Store(s.epoch)
		s.table[n].class.Store(uint32(class))
		s.table[n].used.Store(0)
		s.queues[class] = append(s.queues[class], n)
	}
	return s.queues[class][len(s.queues[class])-1]
}

// free returns a segment that is in no queue, evicting one if it must.
func (s *Store) free() uint32 {
	if len(s.fresh) > 0 {
		n := s.fresh[0]
		err := space.Reserve(s.file, s.offset(n), s.segmentSize)
		if s.cramped = err != nil; !s.cramped || s.usable() == 0 { // with nothing to evict, let the write fail
			s.fresh = s.fresh[1:]
			return n
		}
		s.complain.Do(func() {
			slog.Warn("the cache stays below its size limit; free some space or choose another --dir", "err", err)
		})
	}
	order := []Class{Spare, Transit}
	switch {
	case len(s.queues[Last]) > s.keepable(): // a full disk has shrunk the cache
		order = []Class{Last}
	case len(s.queues[Transit]) > s.transitFloor():
		order = []Class{Transit, Spare}
	}
	for _, sparingHeld := range []bool{true, false} {
		for _, class := range order {
			for i, n := range s.queues[class] {
				if !sparingHeld || s.holds[n] == 0 {
					s.queues[class] = slices.Delete(s.queues[class], i, i+1)
					return n
				}
			}
		}
	}
	panic("store: no segment in any queue")
}
