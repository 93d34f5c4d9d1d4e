package store

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/peer/space"
)

// A Class says how much a copy matters. Lower classes are evicted first.
type Class uint8

// The classes.
const (
	Transit Class = iota // for this node's ranks and children
	Spare                // a keeper's copy of what another keeper also holds
	Last                 // the copy that the job counts on; never evicted
	classes
)

// Marks are notes on a copy. No digest covers them, so they are only hints.
type Marks uint32

// The marks.
const (
	Unused        Marks = 1 << iota // it was fetched here, and no rank of the job has wanted it
	Unshared                        // it was fetched here, and has not been pushed
	Unread                          // the cache process wants to know when a rank of this node reads it
	Irreplaceable                   // storage will not give it again
)

// A Store is the one writer of a cache. It is safe for concurrent use.
type Store struct {
	*Reader
	// writing is when the write that is under way began, or nil.
	writing atomic.Pointer[time.Time]

	// mu guards the fields below and all writes to the file. Readers take no lock.
	mu      sync.Mutex
	epoch   uint64
	queues  [classes][]uint32 // segments in use, oldest first; the last one is being filled
	fresh   []uint32          // segments never used
	cramped bool              // the disk had no room for a fresh segment when last asked
	holds   map[uint32]int    // by segment
}

// Open takes over a file that Prepare returned, with what an earlier Store left in it.
func Open(local job.Local, file *os.File) (*Store, error) {
	r, err := NewReader(local, file)
	if err != nil {
		return nil, err
	}
	s := &Store{Reader: r, holds: map[uint32]int{}}
	if err := r.restore(); err != nil {
		return nil, err
	}
	s.loadQueues()
	return s, nil
}

// Put stores a checked item in the given class or, if that is full, in a lower
// one. It leaves a copy of at least that class as it is.
func (s *Store) Put(id item.ID, sealed item.Sealed, class Class) (err error) {
	defer s.untrap(trap(), &err, errCutShort)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.put(id, sealed, class, 0)
}

// ErrClogged reports that nothing more can be held until something is released.
var ErrClogged = errors.New("the cache is full of held items")

// PutHeld is Put for a copy that has marks from the start, and is shielded from
// eviction until release is called.
func (s *Store) PutHeld(id item.ID, sealed item.Sealed, class Class, marks Marks) (release func(), err error) {
	defer s.untrap(trap(), &err, errCutShort)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.clogged() {
		return nil, ErrClogged
	}
	if err := s.put(id, sealed, class, marks); err != nil {
		return nil, err
	}
	n := s.find(id).segment.Load()
	s.holds[n]++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.holds[n]--; s.holds[n] == 0 {
			delete(s.holds, n)
		}
	}, nil
}

func (s *Store) put(id item.ID, sealed item.Sealed, class Class, marks Marks) error {
	s.writing.Store(new(time.Now()))
	defer s.writing.Store(nil)
	if s.wiped() {
		s.loadQueues()
	}
	class = s.admit(class, len(sealed))
	row, level := s.index.find(id)
	listed := row != nil
	if !listed {
		row, level = s.leastNeeded(id, class)
	}
	if level == finalLevel {
		class = min(class, Spare)
	}
	if home := s.home(row); listed && home != nil {
		if Class(home.class.Load()) >= class {
			return nil
		}
		marks = Marks(row.marks.Load())
	}
	n, start, err := s.write(sealed, class)
	if err != nil {
		return err
	}
	low, high := halves(id)
	row.epoch.Store(0)
	row.id[0].Store(low)
	row.id[1].Store(high)
	row.segment.Store(n)
	row.start.Store(start)
	row.length.Store(uint32(len(sealed)))
	row.marks.Store(uint32(marks))
	row.epoch.Store(s.table[n].epoch.Load())
	return nil
}

// write appends an item to a segment of class, and returns where. A file that
// was cut short or copied has holes that the table knows nothing of. If the disk
// is too full to fill one, its segment is given up and another is tried.
func (s *Store) write(sealed item.Sealed, class Class) (n, start uint32, err error) {
	for range s.table {
		n = s.room(class, len(sealed))
		start = s.table[n].used.Load()
		if _, err = s.file.WriteAt(sealed, s.offset(n)+int64(start)); err == nil {
			s.table[n].used.Store(start + uint32(len(sealed)))
		}
		if !space.IsFull(err) {
			break
		}
		s.table[n].epoch.Store(0)
		s.queues[class] = s.queues[class][:len(s.queues[class])-1]
		s.fresh = append(s.fresh, n)
	}
	return n, start, err
}

// leastNeeded picks the slot for a new copy of id, and returns its level too: an
// empty one, else the oldest of an evicted item, else the oldest of the lowest
// class. It never picks a last copy's. For a last copy it picks in the final
// level only if it must.
func (s *Store) leastNeeded(id item.ID, class Class) (least *slot, level int) {
	const classShift = 56
	const ofLast = uint64(Last+1) << classShift
	lowest := uint64(math.MaxUint64)
	for l, row := range s.index.chain(id) {
		if class == Last && l == finalLevel && level != finalLevel && lowest < ofLast {
			break
		}
		if row.empty() {
			return row, l
		}
		worth := row.epoch.Load() & (1<<classShift - 1)
		if home := s.home(row); home != nil {
			worth |= uint64(home.class.Load()+1) << classShift
		}
		if worth <= lowest {
			least, level, lowest = row, l, worth
		}
	}
	return least, level
}

// Append appends the whole of an item, checked, to dst, which must have room
// for item.MaxSealed more bytes. It forgets a damaged copy, but not one that
// the disk is late with.
func (s *Store) Append(dst []byte, id item.ID) (_ []byte, err error) {
	defer s.untrap(trap(), &err, ErrAbsent)
	row := s.find(id)
	if out, err := s.appendRow(dst, id, row); !errors.Is(err, ErrAbsent) || s.home(row) == nil {
		return out, err
	}
	// The first try may have raced with a write. This one cannot.
	s.mu.Lock()
	defer s.mu.Unlock()
	row = s.find(id)
	out, err := s.appendRow(dst, id, row)
	if errors.Is(err, ErrAbsent) && s.home(row) != nil {
		slog.Debug("dropping a damaged item from the cache")
		row.epoch.Store(0)
	}
	return out, err
}

func (s *Store) appendRow(dst []byte, id item.ID, row *slot) ([]byte, error) {
	if s.home(row) == nil {
		return nil, ErrAbsent
	}
	off, length := s.place(row)
	sealed := dst[len(dst) : len(dst)+length]
	if err := s.read(context.Background(), sealed, off); err != nil {
		return nil, err
	}
	if _, err := s.salt.Open(id, sealed); err != nil {
		return nil, ErrAbsent
	}
	return dst[:len(dst)+length], nil
}

// Class returns the class of the copy that the index lists for id, or Transit.
func (s *Store) Class(id item.ID) Class {
	defer s.untrap(trap(), nil, nil)
	if home := s.home(s.find(id)); home != nil {
		return Class(home.class.Load())
	}
	return Transit
}

// Size returns the sealed size of the copy that the index lists for id, or 0.
func (s *Store) Size(id item.ID) int {
	defer s.untrap(trap(), nil, nil)
	if row := s.live(id); row != nil {
		return int(row.length.Load())
	}
	return 0
}

// Mark puts marks on a copy, if there is one.
func (s *Store) Mark(id item.ID, marks Marks) {
	defer s.untrap(trap(), nil, nil)
	if row := s.live(id); row != nil {
		row.marks.Or(uint32(marks))
	}
}

// Unmark takes marks off a copy, and returns those of them that it had.
func (s *Store) Unmark(id item.ID, marks Marks) Marks {
	defer s.untrap(trap(), nil, nil)
	if row := s.live(id); row != nil && Marks(row.marks.Load())&marks != 0 {
		return Marks(row.marks.And(^uint32(marks))) & marks
	}
	return 0
}

// Kept returns the items held as Spare or Last.
func (s *Store) Kept() (ids []item.ID) {
	defer s.untrap(trap(), nil, nil)
	for row := range s.index.taken {
		if home := s.home(row); home != nil && Class(home.class.Load()) > Transit {
			ids = append(ids, row.item())
		}
	}
	return ids
}
