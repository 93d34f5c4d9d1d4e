// Package store is a node's cache. Items rest in the arena, a bounded piece of
// shared memory that the cache process writes and the front reads at the same
// time, with no lock between them. The supervisor holds it, so it outlives both.
//
// Items are appended to segments, each large enough for one chunk. A last copy may run
// on into a second, so that no size of file wastes much room. As in virtual
// memory, a segment may have a frame in the arena, a block in the cache file, or
// both, and it is evicted when it has neither. Only workers touch the file, so a
// disk that stalls, fills or fails just makes the cache smaller.
//
// The index is only a hint: every read checks the root's digests on its own copy
// of the bytes. So a read that races with eviction, a torn write and a damaged
// file are all misses, and nothing needs fsync or a recovery pass.
package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// MinSize is the smallest cache, and the smallest arena.
const MinSize = 8 << 20

// MostPerMemory is how many times its arena a cache can be, with a row in the tables for each of its chunks.
const MostPerMemory = 2048

const (
	page = 4096
	// memoryAt is where the first page, after two words, says how large the arena is without the index's overflow.
	memoryAt    = 8
	segmentSize = (item.MaxSealed + page - 1) / page * page
)

// A segment is a row of the segment table.
type segment struct {
	// epoch is the clock's reading when the segment was begun, or 0 if it is free.
	epoch atomic.Uint32
	// stamp is the clock's reading when it was last loaded or used.
	stamp atomic.Uint32
	// places holds its frame and its block. Both count from 1, and 0 is none.
	places [media]atomic.Uint32
	filled atomic.Uint32 // bytes
	// next and nextEpoch name the segment that has the rest of its final item, if that did not fit.
	next, nextEpoch atomic.Uint32
	// read counts the bytes that ranks here have had of it, up to a chunk or a little more. Expect counts as one.
	read atomic.Uint32
	// streamed says that it holds a chunk which a rank here has read.
	streamed atomic.Bool
	// owedIn is the epoch, while it holds a chunk that a child has yet to ask for.
	owedIn atomic.Uint32
	// passing says that it holds a chunk which no rank here has asked for.
	passing atomic.Bool
}

// A medium is where a segment can rest.
type medium int

const (
	inMemory medium = iota
	onDisk
	media
)

// An arena is the shared memory as one process has it mapped.
type arena struct {
	// clock ticks for each segment that is given a frame.
	clock *atomic.Uint32
	// jobCrowded is 1 once NoteCrowdedJob has been called.
	jobCrowded *atomic.Uint32
	// begun counts the segments that have ever been used. The table beyond them is never touched.
	begun    *atomic.Uint32
	segments []segment
	index    index
	frames   []byte
	// places counts the frames and the blocks.
	places [media]int
}

// NewFile returns an empty cache file, or nil if the disk does not give one.
func NewFile(name string) *os.File {
	_ = os.Remove(name) // a stalled process of an earlier job may still write to its own
	f, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL|unix.O_NOATIME, 0o600)
	if err != nil {
		slog.Warn("this node caches only in RAM; free some space or choose another --dir", "err", err)
	}
	return f
}

// NewArena returns the empty arena of a cache of size bytes, of which at most
// memory are in memory. Its pages are taken only as they are used.
func NewArena(size, memory int64) (*os.File, error) {
	if memory = min(size, memory); memory < MinSize {
		return nil, fmt.Errorf("a cache of %s is too small: the least is %s", humanize.IBytes(uint64(max(memory, 0))), humanize.IBytes(MinSize))
	}
	fd, err := unix.MemfdCreate("treecache", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	f := os.NewFile(uintptr(fd), "the cache's memory")
	_, err = f.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(memory)), memoryAt)
	if err := errors.Join(err, f.Truncate(memory+planIndex(size, memory).overflowBytes())); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// An indexPlan gives the buckets in one share of an index, and the shares of its overflow levels.
type indexPlan struct {
	share    int
	overflow []int
}

// planIndex aims at a row for each KiB of the cache. What the memory has no room for overflows, within a
// limit, since each last copy also has a record in its replica's heap.
func planIndex(size, memory int64) indexPlan {
	const rowSize, shareRows, mostGrowth = int64(unsafe.Sizeof(slot{})), allShares * bucketSlots, 8
	wanted := max(size/1024, 1<<13)
	share := min(wanted, max(1<<21, size/item.ChunkSize), memory/8/rowSize) / shareRows
	more := min(wanted-share*shareRows, mostGrowth*share*shareRows, (size-memory-2*page)/rowSize)
	return indexPlan{int(share), overflowShares(int(more / bucketSlots / share))}
}

func (p indexPlan) overflowBuckets() (buckets int) {
	for _, shares := range p.overflow {
		buckets += shares * p.share
	}
	return buckets
}

// overflowBytes leaves room to begin and end at a page.
func (p indexPlan) overflowBytes() int64 {
	if len(p.overflow) == 0 {
		return 0
	}
	return int64(p.overflowBuckets())*int64(unsafe.Sizeof(bucket{})) + 2*page
}

// mapArena maps what NewArena returned for a cache of size bytes. The tables take at most a few
// hundredths of the size, and but for the index's overflow, never over a quarter of the memory.
func mapArena(f *os.File, size int64) (a arena, err error) {
	info, err := f.Stat()
	if err != nil {
		return a, err
	}
	all, err := unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	runtime.KeepAlive(f) // the caller may have dropped f, and collecting it closes the descriptor
	if err != nil {
		return a, os.NewSyscallError("mmap", err)
	}
	memory := int64(binary.LittleEndian.Uint64(all[memoryAt:]))
	mem, plan := all[:memory], planIndex(size, memory)
	segments := min(size/segmentSize, memory/8/int64(unsafe.Sizeof(segment{})))

	words := carve[atomic.Uint32](&mem, 5)
	a.clock, a.jobCrowded, a.begun = &words[0], &words[1], &words[4]
	a.segments = carve[segment](&mem, int(segments))
	a.index.addLevels(carve[bucket](&mem, plan.share*allShares), plan.share, levelShares[:])
	if len(plan.overflow) > 0 {
		beyond := all[(memory+page-1)/page*page:]
		a.index.addLevels(carve[bucket](&beyond, plan.overflowBuckets()), plan.share, plan.overflow)
	}
	a.frames = mem
	a.places[inMemory] = len(mem) / segmentSize
	a.places[onDisk] = min(int((size-memory)/segmentSize), len(a.segments)-a.places[inMemory])
	return a, nil
}

// carve takes whole pages for n values off the front of mem.
func carve[T any](mem *[]byte, n int) []T {
	values := unsafe.Slice((*T)(unsafe.Pointer(&(*mem)[0])), n)
	*mem = (*mem)[(n*int(unsafe.Sizeof(values[0]))+page-1)/page*page:]
	return values
}

func (a *arena) frame(place uint32) []byte {
	return a.frames[int(place-1)*segmentSize:][:segmentSize]
}

// Memory returns how many bytes of items fit in memory.
func (a *arena) Memory() int64 { return int64(a.places[inMemory]) * segmentSize }

// NoteCrowdedJob tells all who map the arena that the job is running out of room.
func (a *arena) NoteCrowdedJob() { a.jobCrowded.Store(1) }

// JobIsCrowded reports whether any process has called NoteCrowdedJob.
func (a *arena) JobIsCrowded() bool { return a.jobCrowded.Load() != 0 }

// Capacity returns how many bytes of items fit while the disk works.
func (a *arena) Capacity() int64 { return a.Memory() + int64(a.places[onDisk])*segmentSize }

// home returns the segments in which s's item begins and ends, which are mostly the same.
// They are nil if s is nil or not live.
func (a *arena) home(s *slot) (first, last *segment) {
	if s == nil {
		return nil, nil
	}
	first = a.current(s.segment.Load(), s.epoch.Load())
	if first == nil || s.start.Load()+s.length.Load() <= segmentSize {
		return first, first
	}
	if last = a.current(first.next.Load(), first.nextEpoch.Load()); last == nil {
		return nil, nil
	}
	return first, last
}

// current returns a segment, or nil if it has been evicted since it had that epoch.
func (a *arena) current(number, epoch uint32) *segment {
	if seg := &a.segments[number]; epoch != 0 && seg.epoch.Load() == epoch {
		return seg
	}
	return nil
}

func (a *arena) isLive(s *slot) bool {
	first, _ := a.home(s)
	return first != nil
}

// live returns id's slot and the segment in which it begins, or nils.
func (a *arena) live(id item.ID) (*slot, *segment) {
	s, _ := a.index.find(id)
	if first, _ := a.home(s); first != nil {
		return s, first
	}
	return nil, nil
}

// A span is an item's memory. Its tail is the part in a second segment, if any.
type span struct{ head, tail []byte }

func (s span) len() int { return len(s.head) + len(s.tail) }

// copyTo is copy, from an offset in s.
func (s span) copyTo(dst []byte, off int) int {
	if off >= len(s.head) {
		return copy(dst, s.tail[off-len(s.head):])
	}
	n := copy(dst, s.head[off:])
	return n + copy(dst[n:], s.tail)
}

// resident returns the memory in which the index says that id is, and the segment in
// which it begins, or nothing. The bytes may change at any time.
func (a *arena) resident(id item.ID) (span, *segment) {
	s, _ := a.index.find(id)
	first, last := a.home(s)
	if first == nil {
		return span{}, nil
	}
	from, to := first.places[inMemory].Load(), last.places[inMemory].Load()
	if from == 0 || to == 0 {
		return span{}, nil
	}
	start, length := s.start.Load(), s.length.Load()
	// Chunks leave in the order in which they came. To favour those that have been
	// read would push out those that were fetched ahead.
	if now := a.clock.Load(); length < item.ChunkSize/2 && first.stamp.Load() != now {
		first.stamp.Store(now)
	}
	end := min(start+length, segmentSize)
	return span{a.frame(from)[start:end], a.frame(to)[:start+length-end]}, first
}
