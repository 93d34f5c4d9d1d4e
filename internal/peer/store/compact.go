package store

import (
	"context"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
)

// Small last copies are given up in no order, and one that is left holds its whole segment.
// So when they run out of room, the survivors of the emptiest segment are moved together.

// worthCompacting is the most that last copies may take of a segment that is to be emptied.
const worthCompacting = segmentSize * 3 / 4

// compact frees part of a segment for last copies, and reports whether it could.
func (s *Store) compact() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var emptiest *account
	for _, a := range s.accounts {
		if a != nil && a.items[Last] > 0 && a != s.open[Last] && a.copying == 0 && (emptiest == nil || a.keptBytes < emptiest.keptBytes) {
			emptiest = a
		}
	}
	if emptiest == nil || emptiest.keptBytes > worthCompacting {
		return false
	}
	// All are copied out first, since the segment may be the very next to be evicted.
	buf := buffer.Get()
	defer buf.Release()
	survivors := map[item.ID]item.Sealed{}
	rest := buf[:0]
	for _, id := range emptiest.kept {
		row, seg := s.live(id)
		if seg != emptiest.segment || Class(row.class.Load()) != Last {
			continue
		}
		if !emptiest.at(inMemory) {
			go func() { _ = s.Load(context.Background(), id) }() // for the next try
			return false
		}
		if sealed, ok := s.tryAppend(rest, id); ok {
			survivors[id], rest = sealed, sealed[len(sealed):]
		}
		s.setClass(id, Transit)
	}
	for id, sealed := range survivors {
		s.put(id, sealed, Last)
	}
	return true
}
