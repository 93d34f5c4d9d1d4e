package store

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

const (
	// Patience is how long anybody waits for a disk that does nothing.
	Patience = 2 * time.Second
	// longestWait is how long anybody waits for one that works. A rank's read may wait twice, and must still have time to go to storage.
	longestWait = 5 * Patience
	// busyAfter is how long a call takes on a disk that has fallen behind. A peer's copy is then likely to come sooner.
	busyAfter = 100 * time.Millisecond
	// maxReads and maxWrites bound the threads that a stalled disk can hold.
	maxReads, maxWrites = 16, 6
	// extent is how many blocks are allocated at a time. File systems write side by side only to what is allocated.
	extent = 64
	// respite is how long the page cache takes all writes once a stream has had to wait for the disk.
	respite = 5 * time.Second
)

// ErrStalled reports that the disk is overdue. The copy on it may yet come back.
var ErrStalled = errors.New("the cache's disk is stalled or overloaded")

// A blockFile holds the blocks.
type blockFile interface {
	io.ReaderAt
	io.WriterAt
}

type disk struct {
	// file goes through the page cache, and direct past it if the file system allows. They are nil if the node has no disk.
	file, direct blockFile
	allocate     func(off, length int64)
	progress     progress
	loads        singleflight.Group
	reads        chan struct{} // holds a token for each
	// The Store's lock guards these three. allocated is the highest block that has been.
	// outrun is when a stream last waited for the disk.
	writers   int
	allocated uint32
	outrun    time.Time
	complain  rate.Sometimes
	// lateReads and lateWrites count the calls that are no longer waited for. A write
	// that failed is late until it is time to try again.
	lateReads, lateWrites atomic.Int32
	// slowCalls counts those that have outlasted busyAfter.
	slowCalls atomic.Int32
	// failed counts the blocks that were empty when a write last failed, other than for lack of room, and have not been filled since.
	failed   atomic.Int64
	refusals chan refusal
	// ceded holds the blocks that are out of use, to keep to the budget. The Store's lock guards it.
	ceded []uint32
}

func (d *disk) init(file *os.File) {
	d.reads, d.refusals, d.complain.Interval = make(chan struct{}, maxReads), make(chan refusal, 1), time.Minute
	d.allocate, d.progress.sectors = func(_, _ int64) {}, sectorsOf(file)
	if file == nil {
		return
	}
	d.file = &oneWriter{File: file}
	d.direct = d.file
	if direct, err := os.OpenFile(procfs.ByDescriptor(file), os.O_RDWR|unix.O_DIRECT, 0); err == nil {
		d.direct = direct
		d.allocate = func(off, length int64) { _ = unix.Fallocate(int(direct.Fd()), 0, off, length) } // it only saves time
	}
}

// A oneWriter has writers to the page cache sleep for their turn. On the file's lock they would spin.
type oneWriter struct {
	*os.File
	mu sync.Mutex
}

func (f *oneWriter) WriteAt(p []byte, off int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.File.WriteAt(p, off)
}

// way returns the file through which a's block is read or written.
func (d *disk) way(a *account) blockFile {
	if a.direct {
		return d.direct
	}
	return d.file
}

// do makes a call on a block, and counts it in late while it is overdue.
func (d *disk) do(call func([]byte, int64) (int, error), p []byte, block uint32, late *atomic.Int32) error {
	ended := make(chan struct{})
	slow := time.AfterFunc(busyAfter, func() {
		d.slowCalls.Add(1)
		defer d.slowCalls.Add(-1)
		if _, inTime := outlast(context.Background(), &d.progress, ended); !inTime {
			late.Add(1)
			defer late.Add(-1)
			d.warn(ErrStalled)
			<-ended
		}
	})
	_, err := call(p, int64(block-1)*segmentSize)
	slow.Stop()
	close(ended)
	d.progress.calls.Add(1)
	if err != nil {
		d.warn(err)
	}
	return err
}

// DiskIsBusy reports whether a Load would have long to wait.
func (s *Store) DiskIsBusy() bool { return s.disk.slowCalls.Load() > 0 }

func (d *disk) isStalled() bool { return d.lateReads.Load()+d.lateWrites.Load() > 0 }

func (d *disk) warn(err error) {
	d.complain.Do(func() {
		slog.Warn("this node caches less while its disk is in trouble; free some space or choose another --dir", "err", err)
	})
}

// Load brings an item into memory. It returns ErrAbsent if there is no sound
// copy, and ErrStalled if ctx ends, or if the disk is too long about it or has been.
func (s *Store) Load(ctx context.Context, id item.ID) error {
	for loads := 0; !s.Check(id); loads++ {
		if loads >= 2 && !s.awaitTwoFrames(ctx) { // the halves of an item in two segments may be evicting each other
			return ErrStalled
		}
		s.mu.Lock()
		row, _ := s.live(id)
		homes := s.homes(row)
		s.mu.Unlock()
		if len(homes) == 0 {
			return ErrAbsent
		}
		a := homes[0]
		if a.at(inMemory) {
			a = homes[len(homes)-1]
		}
		if s.disk.lateReads.Load() > 0 {
			return ErrStalled
		}
		loaded := s.disk.loads.DoChan(strconv.Itoa(int(a.epoch.Load())), func() (any, error) { return nil, s.load(a) })
		outcome, inTime := timed.Receive(loaded, busyAfter)
		if !inTime {
			outcome, inTime = outlast(ctx, &s.disk.progress, loaded)
		}
		if !inTime {
			return ErrStalled
		}
		if outcome.Err != nil {
			return outcome.Err
		}
	}
	return nil
}

// awaitTwoFrames reports whether holds leave so many, within Patience.
func (s *Store) awaitTwoFrames(ctx context.Context) bool {
	for began := time.Now(); !s.hasTwoFrames(); time.Sleep(time.Millisecond) {
		if time.Since(began) >= Patience || ctx.Err() != nil {
			return false
		}
	}
	return true
}

func (s *Store) hasTwoFrames() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tiers[inMemory].canSpare()
}

// load gives a segment a frame. It reads into a buffer, so that a stalled disk holds no frame.
func (s *Store) load(a *account) error {
	select {
	case s.disk.reads <- struct{}{}:
		defer func() { <-s.disk.reads }()
	case <-time.After(longestWait):
		return ErrStalled
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	block := a.places[onDisk].Load()
	if !s.isOnlyOnDisk(a) {
		return nil
	}
	buf := buffer.Get()
	defer buf.Release()
	bytes, file := buf[:a.pages()], s.disk.way(a)
	a.direct = false // if it is wanted yet again, the page cache may as well have it
	s.mu.Unlock()
	err := s.disk.do(file.ReadAt, bytes, block, &s.disk.lateReads)
	s.mu.Lock()
	if err != nil {
		if s.isOnlyOnDisk(a) {
			if a.class() == Last {
				s.noteLoss()
			}
			s.vacate(a, &s.tiers[onDisk])
		}
		return nil
	}
	s.restore(a, bytes)
	return nil
}

// isOnlyOnDisk reports whether a is still a segment, and has no frame.
func (s *Store) isOnlyOnDisk(a *account) bool { return s.accounts[a.number] == a && !a.at(inMemory) }

// restore gives a segment a frame with its bytes, unless it has one by then, or is gone. The caller holds s.mu.
func (s *Store) restore(a *account, bytes []byte) {
	memory, place := &s.tiers[inMemory], s.takeFrame()
	if !s.isOnlyOnDisk(a) {
		memory.free = append(memory.free, place)
		return
	}
	copy(s.frame(place), bytes) // with the lock, or a half-filled frame would pass for damage
	s.tick(a)
	s.assign(a, memory, place)
	s.startSaving()
}

// startSaving starts a writer if there is work for one. The caller holds s.mu.
func (s *Store) startSaving() {
	if s.disk.writers < maxWrites && s.nextToSave() != nil {
		s.disk.writers++
		go s.keepSaving()
	}
}

// nextToSave returns the segment that most needs a block, or nil. Only what is
// at risk of eviction is saved, so most jobs never touch the disk.
func (s *Store) nextToSave() (next *account) {
	memory, now := &s.tiers[inMemory], s.clock.Load()
	if s.disk.file == nil || s.tiers[onDisk].size() == 0 || len(memory.free) > len(memory.owners)/2 {
		return nil
	}
	saveKept := memory.taken(Last) > len(memory.owners)/4
	for _, a := range memory.owners {
		if a == nil || a.at(onDisk) || a.saving || a.displaced || a.copying > 0 || slices.Contains(s.open[:], a) {
			continue
		}
		class := a.class()
		if class == Last && !saveKept || class == Transit && a.isChunk() && s.DiskIsBusy() {
			continue
		}
		// Most chunks are read once, soon after they arrive. To write those would only slow the stream.
		// Those that the root only passes on have their replicas.
		if class == Transit && !a.again && (a.finished() || a.passing.Load() || int(a.age(now)) < memory.taken(Transit)/2) {
			continue
		}
		if s.tiers[onDisk].admits(class) && (next == nil || class > next.class() || class == next.class() && a.age(now) > next.age(now)) {
			next = a
		}
	}
	return next
}

func (s *Store) keepSaving() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for a := s.nextToSave(); a != nil; a = s.nextToSave() {
		block := s.take(&s.tiers[onDisk])
		if block == 0 { // other writers have the last ones
			break
		}
		if s.save(a, block) != nil {
			s.mu.Unlock()
			s.disk.lateWrites.Add(1)
			time.Sleep(Patience)
			s.disk.lateWrites.Add(-1)
			s.mu.Lock()
			break
		}
	}
	s.disk.writers--
}

// goesDirect reports whether a is to be written past the page cache, which costs several times the CPU. That pays for
// what is likely to be read back, as small items and begun chunks are, and for a stream that outruns the disk. The two
// kinds of write wait for each other on the file's lock, so they take long turns. Software is in the page cache already.
func (s *Store) goesDirect(a *account) bool {
	if s.crowded() {
		s.disk.outrun = time.Now()
	}
	return time.Since(s.disk.outrun) > respite && !a.again && (a.isChunk() && !a.begun() || a.software > a.filled.Load()/2)
}

// save gives a segment a block. It does not hold the frame meanwhile: if that is
// taken, the segment has been evicted, and the write is void.
func (s *Store) save(a *account, block uint32) error {
	t, direct, allocate := &s.tiers[onDisk], s.goesDirect(a), uint32(0)
	if direct && block > s.disk.allocated && len(s.disk.ceded) == 0 {
		allocate = min(extent, uint32(len(t.owners))-block+1)
		s.disk.allocated = block + allocate - 1
	}
	a.saving, a.direct = true, direct
	bytes, file := s.frame(a.places[inMemory].Load())[:a.pages()], s.disk.way(a)
	s.mu.Unlock()
	began := time.Now()
	err := s.disk.do(func(p []byte, off int64) (int, error) {
		if allocate > 0 {
			s.disk.allocate(off, int64(allocate)*segmentSize)
		}
		return file.WriteAt(p, off)
	}, bytes, block, &s.disk.lateWrites)
	s.mu.Lock()
	if a.saving = false; err == nil && s.accounts[a.number] == a {
		s.assign(a, t, block)
		s.freed.Broadcast()
	} else {
		t.free = append(t.free, block)
	}
	if empty := int64(len(t.free)); err != nil && !s.disk.noteRefusal(err, began) || empty < s.disk.failed.Load() {
		s.disk.failed.Store(empty)
	}
	return err
}

// Room is Capacity, less what the disk has failed to take, or is beyond the budget.
func (s *Store) Room() int64 {
	if s.disk.file == nil {
		return s.Memory()
	}
	return s.Capacity() - max(s.disk.failed.Load(), s.tiers[onDisk].barred.Load())*segmentSize
}

// Settle waits while last copies come faster than a working disk takes them, for
// at most longestWait. Without it a burst would be refused for lack of memory.
func (s *Store) Settle(ctx context.Context) {
	for began := time.Now(); s.Behind() && time.Since(began) < longestWait && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
}

// Behind reports whether Settle would wait.
func (s *Store) Behind() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	behind := s.crowded() && s.disk.writers > 0 && s.disk.lateWrites.Load() == 0 && s.tiers[onDisk].admits(Last)
	if behind { // a writer would miss that, since the end of its own write makes room
		s.disk.outrun = time.Now()
	}
	return behind
}

// crowded reports whether too much of memory is last copies that have no block. The caller holds s.mu.
func (s *Store) crowded() bool {
	memory := &s.tiers[inMemory]
	return memory.taken(Last) > len(memory.owners)/2 || !memory.admits(Last)
}
