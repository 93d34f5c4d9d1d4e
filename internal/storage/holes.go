package storage

import (
	"errors"
	"math"

	"golang.org/x/sys/unix"
)

// A stretch is a range of a file that is all hole, or all data.
type stretch struct {
	from, to int64
	hole     bool
}

// isHole reports whether a range of h is all hole. The stat that follows each read validates this too.
// Storage that cannot tell has only data.
func (c *call) isHole(h *handle, from, to int64) bool {
	s := h.stretch.Load()
	if s == nil || from < s.from || from >= s.to {
		s = c.stretchAt(h, from)
		h.stretch.Store(s)
	}
	return s != nil && s.hole && to <= s.to
}

// stretchAt asks storage for the stretch that begins at from. It returns nil if that fails.
func (c *call) stretchAt(h *handle, from int64) *stretch {
	fd, err := h.data()
	if err != nil || c.spend() != nil {
		return nil
	}
	data, err := unix.Seek(fd, from, unix.SEEK_DATA)
	switch {
	case errors.Is(err, unix.ENXIO) && from < h.seen.Size:
		return &stretch{from, math.MaxInt64, true}
	case err != nil:
		return &stretch{0, math.MaxInt64, false}
	case data > from:
		return &stretch{from, data, true}
	case c.spend() != nil:
		return nil
	}
	hole, err := unix.Seek(fd, from, unix.SEEK_HOLE)
	if err != nil {
		return nil
	}
	return &stretch{from, hole, false}
}
