package store

import "kestrel.example/treecache/internal/item"

// Cut stores a slice of a chunk that is in memory, or else reports false. It copies and checks only the blocks that it needs.
func (s *Store) Cut(slice item.Key) (ok bool) {
	id, chunk := s.salt.ID(slice), s.salt.ID(slice.Chunk())
	answer, size, err := s.Meta(chunk)
	if err == nil && answer.Errno == 0 {
		offset, length := slice.Range()
		from := min(int(offset%item.ChunkSize), size)
		answer.Body = make([]byte, min(int(length), size-from))
		err = s.ReadAt(chunk, answer.Body, from)
	}
	if err != nil {
		s.Check(chunk) // which forgets it if it is damaged
		return false
	}
	s.Put(id, s.salt.Seal(nil, id, answer))
	return true
}
