package store

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

const (
	// A chunk is written to disk once so many more have been shed, and leaves memory
	// a little later. Until then, children that are a moment behind cost no read.
	writeAfter, dropAfter = 128, 192
	// A disk that falls maxBacklog chunks behind is too slow to serve them from,
	// and is left alone for restFor.
	maxBacklog = 256
	restFor    = time.Minute
	// A cache below shedFrom soon reuses its own pages.
	shedFrom = 1 << 30
)

// A Shedder moves chunks that ranks have streamed from memory to the cache's disk.
// The kernel holds their bytes for the mount, so a stream would otherwise fill
// fresh memory twice. They stay cached, and on tmpfs nothing happens.
type Shedder struct {
	cache   *Reader
	backlog chan item.ID
}

// NewShedder returns a Shedder that works until ctx ends.
func NewShedder(ctx context.Context, cache *Reader) *Shedder {
	s := &Shedder{cache: cache}
	if cache.size >= shedFrom {
		s.backlog = make(chan item.ID, maxBacklog)
		go s.run(ctx)
	}
	return s
}

// Shed says that a chunk is not likely to be read again soon. It never waits.
func (s *Shedder) Shed(chunk item.ID) {
	select {
	case s.backlog <- chunk:
	default:
	}
}

func (s *Shedder) run(ctx context.Context) {
	for ctx.Err() == nil {
		s.keepUp(ctx)
		select {
		case <-ctx.Done():
		case <-time.After(restFor):
		}
		for len(s.backlog) > 0 {
			<-s.backlog
		}
	}
}

// keepUp sheds chunks until the backlog is full. A call that fails only leaves
// one in memory.
func (s *Shedder) keepUp(ctx context.Context) {
	fd := int(s.cache.file.Fd())
	for recent := []item.ID(nil); len(s.backlog) < maxBacklog; {
		select {
		case <-ctx.Done():
			return
		case id := <-s.backlog:
			recent = append(recent, id)
		}
		if len(recent) > writeAfter {
			if off, length := s.cache.pages(recent[len(recent)-1-writeAfter]); length > 0 {
				_ = unix.SyncFileRange(fd, off, length, unix.SYNC_FILE_RANGE_WRITE)
			}
		}
		if len(recent) > dropAfter {
			if off, length := s.cache.pages(recent[0]); length > 0 {
				_ = unix.SyncFileRange(fd, off, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
				_ = unix.Fadvise(fd, off, length, unix.FADV_DONTNEED)
			}
			recent = recent[1:]
		}
	}
}

// pages returns the whole pages of the file that hold id. Their length is 0 if it is absent.
func (r *Reader) pages(id item.ID) (off, length int64) {
	defer r.untrap(trap(), nil, nil)
	s := r.live(id)
	if s == nil {
		return 0, 0
	}
	start, size := r.place(s)
	off = start / page * page
	return off, roundUp(start+int64(size)) - off
}
