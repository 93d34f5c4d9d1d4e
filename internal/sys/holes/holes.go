// Package holes finds the holes of a sparse file. Servers have answered such questions wrongly, and no stat would show that.
// So a hole counts only if SEEK_HOLE and SEEK_DATA agree on it, and the rest of the file accounts for all of its blocks.
// See journal/bugs/false-hole-served-as-zeros.md.
package holes

import (
	"errors"
	"sort"

	"golang.org/x/sys/unix"
)

// A Span is a range of a file's bytes, up to but not including To.
type Span struct{ From, To int64 }

// A Seek is lseek on one file.
type Seek func(offset int64, whence int) (int64, error)

// A Survey goes through a file from its start.
type Survey struct {
	size, allocated int64
	// It has come as far as at, and has met so many bytes of data.
	at, data int64
	steps    int64
	found    []Span
}

// NewSurvey begins the survey of a file of that size, which takes so many blocks of 512 bytes.
func NewSurvey(size, blocks int64) *Survey { return &Survey{size: size, allocated: blocks * 512} }

// Done reports whether s has ended.
func (s *Survey) Done() bool { return s.at >= s.size }

// HasFound reports whether s has met a hole, and has not given up.
func (s *Survey) HasFound() bool { return len(s.found) > 0 }

// Step passes one run of data and the hole after it. Storage that cannot tell has only data, and so has a file whose holes
// would cost more to find than to read.
func (s *Survey) Step(seek Seek) {
	const bytesPerRead = 1 << 20
	s.steps++
	from, err := seek(s.at, unix.SEEK_HOLE)
	if err != nil || from < s.at || from == s.at && s.at > 0 || s.steps > s.size/bytesPerRead { // SEEK_DATA has just found data at s.at
		s.giveUp()
		return
	}
	from = min(from, s.size)
	s.data, s.at = s.data+from-s.at, from
	if s.Done() {
		return
	}
	if s.steps == 1 && from > 0 { // a server that never finds data must be caught where there is some
		if start, err := seek(0, unix.SEEK_DATA); err != nil || start != 0 {
			s.giveUp()
			return
		}
	}
	to, err := seek(from, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		to, err = s.size, nil
	}
	if err != nil || to <= from {
		s.giveUp()
		return
	}
	s.at = min(to, s.size)
	s.found = append(s.found, Span{from, s.at})
}

func (s *Survey) giveUp() { s.at, s.found = s.size, nil }

// Holes returns the file's holes in order, or none while they cannot be believed.
func (s *Survey) Holes() []Span {
	// Storage rounds the last run up, and notes where each lies. If it compresses, its blocks vouch for nothing.
	slack := min(s.data, 1)*8<<10 + s.data>>14 + 32*s.steps
	if !s.Done() || s.allocated > s.data+slack || s.allocated < s.data {
		return nil
	}
	return s.found
}

// IsHole reports whether all of a span lies in one of the Holes.
func (s *Survey) IsHole(span Span) bool {
	holes := s.Holes()
	i := sort.Search(len(holes), func(i int) bool { return holes[i].To >= span.To })
	return i < len(holes) && holes[i].From <= span.From
}
