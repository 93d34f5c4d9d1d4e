package store

import (
	"errors"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/job"
)

// A Store is the one writer of a cache. It is safe for concurrent use. Only Load
// and Settle wait for the disk.
type Store struct {
	*Reader
	disk disk
	// raising lets one call at a time make room for a last copy. It is taken before mu.
	// Its holder must not wait for a frame: a hold may end only once its item is a last copy.
	raising sync.Mutex
	// lossy is closed by the first call of noteLoss.
	lossy    chan struct{}
	noteLoss func()

	// mu guards the fields below, and all that is written in the tables but marks and
	// stamps. Bytes are copied without it, and readers never take it.
	mu       sync.Mutex
	freed    sync.Cond // a hold has ended
	accounts []*account
	unused   []uint32 // a stack of the numbers that no segment has
	tiers    [media]tier
	open     [classes]*account // the segments that small items are appended to
	touched  uint32            // the highest frame that has been written
}

// Open takes over what NewArena returned, with all that an earlier Store left in
// it. That one may have been killed at any moment.
func Open(local job.Local, memory *os.File) (*Store, error) {
	r, err := NewReader(local, memory)
	if err != nil {
		return nil, err
	}
	s := &Store{Reader: r, accounts: make([]*account, r.begun.Load()), lossy: make(chan struct{})}
	s.noteLoss = sync.OnceFunc(func() { close(s.lossy) })
	s.freed.L = &s.mu
	s.disk.init(local.Disk)
	s.disk.progress.sooner = max(longestWait-local.Spec.Patience()*2/5, 0)
	for l := range media {
		s.tiers[l] = tier{medium: l, owners: make([]*account, s.places[l])}
	}
	for n := len(s.accounts) - 1; n >= 0; n-- {
		a := &account{segment: &s.segments[n], number: uint32(n)}
		if !a.at(inMemory) && !a.at(onDisk) {
			a.epoch.Store(0)
			s.unused = append(s.unused, a.number)
			continue
		}
		s.accounts[n] = a
		for l := range media {
			if a.at(l) {
				s.tiers[l].owners[a.places[l].Load()-1] = a
			}
		}
		s.enrol(a)
	}
	for row := range s.index.taken {
		s.enter(row)
	}
	for l := range media {
		for t, place := &s.tiers[l], s.places[l]; place > 0; place-- {
			if t.owners[place-1] == nil {
				t.free = append(t.free, uint32(place))
			}
		}
	}
	return s, nil
}

// Lossy is closed once a last copy has been found damaged or unreadable. Others may be too, unread.
func (s *Store) Lossy() <-chan struct{} { return s.lossy }

// homes returns the one or two segments that hold row's item, or none if it is not live.
func (s *Store) homes(row *slot) []*account {
	switch first, last := s.home(row); first {
	case nil:
		return nil
	case last:
		return []*account{s.accounts[row.segment.Load()]}
	default:
		return []*account{s.accounts[row.segment.Load()], s.accounts[first.next.Load()]}
	}
}

// countItem counts row's item in or out of its segments, if it is live.
func (s *Store) countItem(row *slot, step int) {
	homes, class := s.homes(row), Class(row.class.Load())
	size := s.Footprint(int(row.length.Load()))
	inFirst := min(size, segmentSize-int64(row.start.Load()))
	for i, a := range homes {
		s.update(a, func() { a.items[class] += step })
		if class == Last {
			a.keptBytes += int64(step) * [...]int64{inFirst, size - inFirst}[i]
			a.movedBytes += int64(step) * size
		}
	}
}

// enter counts in an item that is new to its segments.
func (s *Store) enter(row *slot) {
	s.countItem(row, 1)
	if homes := s.homes(row); Class(row.class.Load()) == Last || len(homes) > 1 {
		for _, a := range homes {
			a.kept = append(a.kept, row.item())
		}
	}
}

func (s *Store) forget(row *slot) {
	s.countItem(row, -1)
	row.epoch.Store(0)
}

// Put stores a checked item in memory, as Transit, unless it is there.
func (s *Store) Put(id item.ID, sealed item.Sealed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// A chunk that is on disk keeps its block and its class, unless the disk has stalled and memory can stand in.
	if row, _ := s.live(id); row != nil && (!s.disk.isStalled() || !s.hasRoom(s.Class(id), len(sealed))) {
		if a := s.accounts[row.segment.Load()]; s.isOnlyOnDisk(a) && a.isChunk() && row.length.Load() == a.filled.Load() && int(a.filled.Load()) == len(sealed) {
			s.restore(a, sealed)
		}
	}
	s.put(id, span{head: sealed}, Transit)
}

// ErrClogged reports that nothing more can be held until something is released.
var ErrClogged = errors.New("the cache is full of held items")

// PutHeld is Put for a copy that must stay in memory until release is called.
// One item holds its whole segment. It is given in two parts.
func (s *Store) PutHeld(id item.ID, header, body []byte) (release func(), err error) {
	sealed := span{header, body}
	s.mu.Lock()
	defer s.mu.Unlock()
	// However much is kept, one frame must stay free to evict, or a Put could wait for ever.
	shares := !s.InMemory(id) && s.fits(Transit, sealed.len()) && s.open[Transit].holds > s.open[Transit].copying
	if t := &s.tiers[inMemory]; (t.held+1 >= max(t.floor(), (len(t.owners)-t.taken(Last))/2) || !t.canSpare()) && !shares {
		return nil, ErrClogged
	}
	if !shares && item.Sealed(header).IsLast() && s.tiers[inMemory].holdsBetterVictim(s.clock.Load()) {
		return nil, ErrClogged // the chunks before a last fetch mostly have none left either
	}
	a := s.put(id, sealed, Transit)
	s.hold(a, 1)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.hold(a, -1)
	}, nil
}

func (s *Store) hold(a *account, step int) {
	s.tiers[inMemory].held -= min(a.holds, 1)
	a.holds += step
	s.tiers[inMemory].held += min(a.holds, 1)
	s.freed.Broadcast()
}

// put stores an item in class or, if that is full, as Transit. It never lowers a copy
// in memory. It returns the segment in memory that holds the item.
// It lets go of s.mu for a while.
func (s *Store) put(id item.ID, sealed span, class Class) *account {
	if row, _ := s.live(id); s.InMemory(id) {
		if Class(row.class.Load()) >= class || !s.hasRoom(class, sealed.len()) {
			return s.accounts[row.segment.Load()]
		}
	}
	if class = max(class, s.Class(id)); !s.hasRoom(class, sealed.len()) {
		class = Transit
	}
	homes := s.segmentsFor(class, sealed.len())
	a, start := homes[0], homes[0].filled.Load()
	s.fill(homes, class, sealed)

	row, level := s.index.find(id)
	marks := s.Marks(id) &^ Delivered
	if item.Sealed(sealed.head).IsLast() {
		marks |= FromLastFetch
	}
	switch {
	case row == nil:
		row, level = s.leastNeeded(id, class)
	case s.InMemory(id) && s.Class(id) >= class: // another call was quicker
		return s.accounts[row.segment.Load()]
	case !s.isLive(row):
		a.again = true
	}
	if s.index.isFinal(level) {
		class = Transit
	}
	s.countItem(row, -1)
	row.set(id, a, start, uint32(sealed.len()), class, marks)
	s.enter(row)
	if start == 0 || len(homes) > 1 {
		s.startSaving()
	}
	return a
}

// fill appends bytes to the segments that segmentsFor returned. It copies them without s.mu.
func (s *Store) fill(homes []*account, class Class, bytes span) {
	var parts [2][]byte
	var fresh []byte
	rest := uint32(bytes.len())
	for i, a := range homes {
		place, start := a.places[inMemory].Load(), a.filled.Load()
		size := min(rest, segmentSize-start)
		parts[i], rest = s.frame(place)[start:][:size], rest-size
		if start == 0 && size > item.ChunkSize/2 && s.fresh(place) {
			fresh = s.frame(place)
		}
		if a.filled.Add(size); item.Sealed(bytes.head).IsSoftware() {
			a.software += size
		}
		s.markCopying(a, class, 1)
	}
	s.mu.Unlock()
	if fresh != nil {
		_ = unix.Madvise(wholePages(fresh, os.Getpagesize()), unix.MADV_POPULATE_WRITE) // only saves a fault for each page
	}
	bytes.copyTo(parts[1], bytes.copyTo(parts[0], 0))
	s.mu.Lock()
	for _, a := range homes {
		s.markCopying(a, class, -1)
	}
}

// wholePages returns the part of mem from its first boundary between pages of a size, which may be above a frame's alignment.
func wholePages(mem []byte, size int) []byte {
	return mem[-uintptr(unsafe.Pointer(&mem[0]))%uintptr(size):]
}

// markCopying counts a write to a in or out. Meanwhile a keeps its frame, and others see the room taken.
func (s *Store) markCopying(a *account, class Class, step int) {
	s.update(a, func() { a.items[class] += step })
	a.copying += step
	s.hold(a, step)
}

// fresh reports whether this process is about to touch a frame for the first time.
// Frames are first used in order.
func (s *Store) fresh(place uint32) bool {
	fresh := place > s.touched
	s.touched = max(s.touched, place)
	return fresh
}

// fits reports whether the open segment of class has size bytes left.
func (s *Store) fits(class Class, size int) bool {
	return size < item.ChunkSize && s.open[class] != nil && int(s.open[class].filled.Load())+size <= segmentSize
}

func (s *Store) hasRoom(class Class, size int) bool {
	return s.tiers[inMemory].admits(class) || class == Last && s.fits(class, size) && s.open[class].class() >= class
}

// segmentsFor returns one or two segments in memory that have size bytes left for class.
func (s *Store) segmentsFor(class Class, size int) []*account {
	if s.fits(class, size) {
		s.open[class].stamp.Store(s.clock.Load())
		return []*account{s.open[class]}
	}
	a := s.newSegment()
	before := s.open[class]
	if class == Last && size <= mostlyFull && before != nil && before.class() == Last && !s.fits(class, size) {
		before.next.Store(a.number)
		before.nextEpoch.Store(a.epoch.Load())
		s.open[class] = a
		return []*account{before, a}
	}
	if size < item.ChunkSize && (before == nil || size < int(before.filled.Load())) {
		s.open[class] = a
	}
	return []*account{a}
}

func (s *Store) newSegment() *account {
	place := s.takeFrame()
	if len(s.unused) == 0 {
		s.accounts, s.unused = append(s.accounts, nil), append(s.unused, s.begun.Add(1)-1)
	}
	a := &account{number: pop(&s.unused)}
	a.segment, s.accounts[a.number] = &s.segments[a.number], a
	a.filled.Store(0)
	a.read.Store(0)
	a.streamed.Store(false)
	a.passing.Store(false)
	a.epoch.Store(s.tick(a))
	s.assign(a, &s.tiers[inMemory], place)
	return a
}

// takeFrame waits, if it must, for a hold to end.
func (s *Store) takeFrame() uint32 {
	for {
		if place := s.take(&s.tiers[inMemory]); place != 0 {
			return place
		}
		s.freed.Wait()
	}
}

// tick advances the clock and stamps a. It never returns 0.
func (s *Store) tick(a *account) uint32 {
	if s.clock.Add(1) == 0 {
		s.clock.Add(1)
	}
	a.stamp.Store(s.clock.Load())
	return s.clock.Load()
}

// Append appends the whole of an item in memory, checked, to dst, which must have
// room for item.MaxSealed more bytes. It forgets a damaged copy.
func (s *Store) Append(dst []byte, id item.ID) ([]byte, error) {
	if out, ok := s.tryAppend(dst, id); ok {
		return out, nil
	}
	// That try may have raced with a write. This one cannot.
	s.mu.Lock()
	defer s.mu.Unlock()
	if out, ok := s.tryAppend(dst, id); ok {
		return out, nil
	}
	if row, _ := s.live(id); s.InMemory(id) {
		if s.Class(id) == Last {
			s.noteLoss()
		}
		s.forget(row)
	}
	return nil, ErrAbsent
}

func (s *Store) tryAppend(dst []byte, id item.ID) ([]byte, bool) {
	sealed, _ := s.resident(id)
	dst = append(append(dst, sealed.head...), sealed.tail...)
	_, err := s.salt.Open(id, dst[len(dst)-sealed.len():])
	return dst, err == nil
}

// Check reports whether id is in memory and sound. It forgets a damaged copy.
func (s *Store) Check(id item.ID) bool {
	if !s.InMemory(id) {
		return false
	}
	buf := buffer.Get()
	defer buf.Release()
	_, err := s.Append(buf[:0], id)
	return err == nil
}
