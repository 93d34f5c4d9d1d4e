package storage

import (
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/holes"
)

// surveySteps bounds what one read adds to the survey of its file. Until that is complete, the file's holes are read like data.
const surveySteps = 16

// A survey is that of an open file's holes.
type survey struct {
	first sync.Once
	mu    sync.Mutex // guards holes until it is done
	holes *holes.Survey
	done  atomic.Bool
	// showsHoles says that storage has told of one, even if that cannot be believed.
	showsHoles atomic.Bool
}

// isHole reports whether a span of h is all hole. The stat that follows each read validates this too.
// Reads wait only for a survey's first steps, in which most end.
func (c *call) isHole(h *handle, file item.Entry, span holes.Span) bool {
	if h.survey.Load() == nil {
		h.survey.CompareAndSwap(nil, &survey{holes: holes.NewSurvey(file.Size, file.Blocks)})
	}
	s := h.survey.Load() // this call's use of h keeps it there
	s.first.Do(func() { c.advance(s, h) })
	if !s.done.Load() && s.mu.TryLock() {
		c.advance(s, h)
		s.mu.Unlock()
	}
	return s.done.Load() && s.holes.IsHole(span)
}

// isReadHole reports whether a chunk that had to be read from h is a hole all the same.
func isReadHole(h *handle, chunk []byte) bool {
	s := h.survey.Load()
	return s != nil && s.showsHoles.Load() && len(chunk) == item.ChunkSize && !slices.ContainsFunc(chunk, func(b byte) bool { return b != 0 })
}

func (c *call) advance(s *survey, h *handle) {
	fd, err := h.data()
	if err != nil {
		return
	}
	seek := func(offset int64, whence int) (int64, error) {
		if err := c.spend(); err != nil {
			return 0, err
		}
		return unix.Seek(fd, offset, whence)
	}
	for range surveySteps {
		if s.holes.Done() {
			break
		}
		if s.holes.Step(seek); s.holes.HasFound() {
			s.showsHoles.Store(true)
		}
	}
	s.done.Store(s.holes.Done())
}
