package store

import "kestrel.example/treecache/internal/item"

// Cut stores a slice of a chunk that is in memory, or else reports false.
func (s *Store) Cut(slice item.Key) bool {
	answer, ok := s.part(slice.Chunk(), slice, true)
	if id := s.salt.ID(slice); ok {
		s.Put(id, s.salt.Seal(nil, id, answer))
	}
	return ok
}

// Part returns what an item in memory has of a range within it. It copies and checks only the blocks that it needs.
func (s *Store) Part(around, part item.Key) (_ item.Answer, ok bool) {
	return s.part(around, part, false)
}

func (s *Store) part(around, part item.Key, forRanks bool) (_ item.Answer, ok bool) {
	id := s.salt.ID(around)
	answer, size, err := s.Meta(id)
	if err == nil && answer.Errno == 0 {
		from, to := part.Within(around, size)
		answer.Body = make([]byte, to-from)
		err = s.readAt(id, answer.Body, from, forRanks)
	}
	if err != nil {
		s.Check(id) // which forgets it if it is damaged
	}
	return answer, err == nil
}
