package store

// This file has the job's own files come before the cache's. See journal/disk-budget.md.

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/fstype"
	"kestrel.example/treecache/internal/sys/procfs"
)

const (
	// fastestWriter is how many bytes a job may write in a second. The cache looks at the disk before such a job could fill it.
	fastestWriter = 4 << 30
	// soonestLook and latestLook bound the time between looks.
	soonestLook, latestLook = 50 * time.Millisecond, time.Second
	// mostAtOnce is how much is given up at one look, or the node would pause for long.
	mostAtOnce = 16 << 30
	// fullFor is how long ENOSPC counts against statfs. The disk may have been full only for an instant.
	fullFor = time.Minute
)

// A usage is what one look at the disk shows, in bytes.
type usage struct{ own, free int64 }

func usageOf(file *os.File) (usage, error) {
	var fs unix.Statfs_t
	var stat unix.Stat_t
	err := errors.Join(unix.Fstat(int(file.Fd()), &stat), unix.Fstatfs(int(file.Fd()), &fs))
	if fs.Blocks == 0 { // it has no limit, as ramfs has none
		return usage{own: stat.Blocks * 512, free: math.MaxInt64 / 2}, err
	}
	return usage{own: stat.Blocks * 512, free: int64(fs.Bavail) * fs.Bsize}, err
}

// A refusal is a write for which the disk had no room.
type refusal struct {
	began time.Time
	quota bool
}

// A budget says how large the cache's file may be.
type budget struct {
	// reserve is what the cache leaves free.
	reserve int64
	// last is the last refusal, and then what the disk showed at it.
	last refusal
	then usage
}

func (b *budget) refuse(r refusal, u usage) { b.last, b.then = r, u }

// allow returns the file's greatest size, and the room that the job's files leave for it and for their own growth.
// However much those take, the cache may have about a quarter of that room, which the job's input may need.
func (b *budget) allow(u usage, now time.Time) (size, room int64) {
	const margin = 256 << 20 // more than the fastest writer takes between two looks
	room = u.own + u.free
	size = max(room-b.reserve, (room-margin)/4, 0)
	if b.last.quota || now.Sub(b.last.began) < fullFor {
		// What was free then is not ours. What has been written since may be another user's, so a quarter stays.
		room -= b.then.free
		size = min(size, max(room/2, b.then.own/4))
	}
	return size, room
}

// KeepToBudget fits the cache's file, which may be nil, to the room on its disk until ctx ends. It leaves reserve
// bytes free. While last copies are in the way, it asks shed to lower so many bytes of those that are OnDisk.
func (s *Store) KeepToBudget(ctx context.Context, file *os.File, reserve int64, shed func(bytes int64)) {
	if file == nil {
		s.resize(0)
		return
	}
	b, gaveBack := budget{reserve: reserve}, time.Time{}
	ballast := newBallast(file)
	defer ballast.Close()
	var unpunched []uint32
	for wait := time.Duration(0); ; {
		var refused refusal
		select {
		case <-ctx.Done():
			return
		case refused = <-s.disk.refusals:
		case <-time.After(wait):
		}
		u, err := usageOf(file)
		if wait = latestLook; err != nil {
			continue
		}
		if refused.began.After(gaveBack) { // or else what is free now was not then
			b.refuse(refused, u)
		}
		size, room := b.allow(u, time.Now())
		blocks, excess := s.resize(size)
		if excess > 0 {
			shed(min(excess, mostAtOnce))
			more, _ := s.resize(size)
			blocks = append(blocks, more...)
		}
		if len(blocks) > 0 {
			gaveBack = time.Now()
		}
		if unpunched = punch(file, append(s.stillCeded(unpunched), blocks...)); len(unpunched) > 0 {
			_ = ballast.Close() // it may be nil, or closed
		}
		if u.own > 0 && (excess == 0 || len(blocks) > 0) { // so it has something to give
			wait = max(soonestLook, time.Duration(min(max(room-u.own, 0), fastestWriter))*latestLook/fastestWriter)
		}
	}
}

// resize sets the disk's budget. It returns the blocks that it has taken out of use, which were empty
// or in transit, and by how many bytes the rest exceed the budget.
func (s *Store) resize(size int64) (blocks []uint32, excess int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t, d := &s.tiers[onDisk], &s.disk
	owed := max(len(t.owners)-int(size/segmentSize), 0)
	t.barred.Store(int64(owed))
	if len(d.ceded) > owed {
		t.free, d.ceded = append(t.free, d.ceded[owed:]...), d.ceded[:owed]
		s.startSaving()
	}
	wanted := owed - len(d.ceded)
	enough := min(wanted, len(t.free)+mostAtOnce/segmentSize)
	for at := t.taken(Transit) - 1; at >= 0 && len(t.free) < enough; at-- {
		if a := t.members[Transit][at]; a.holds == 0 {
			s.vacate(a, t)
		}
	}
	blocks = slices.Clone(t.free[:min(wanted, len(t.free))])
	t.free, d.ceded = t.free[len(blocks):], append(d.ceded, blocks...)
	return blocks, int64(max(t.taken(Last)-t.size(), 0)) * segmentSize
}

// newBallast returns a file with no name beside the cache's, if its disk needs room to free any. Closing it gives that room.
func newBallast(beside *os.File) *os.File {
	const size = 4 << 20
	var fs unix.Statfs_t
	name, err := os.Readlink(procfs.ByDescriptor(beside))
	if err != nil || unix.Fstatfs(int(beside.Fd()), &fs) != nil || !fstype.MediumOf(fs).PunchTakesRoom {
		return nil
	}
	ballast, err := os.OpenFile(filepath.Dir(name), os.O_WRONLY|unix.O_TMPFILE, 0o600)
	if err == nil {
		_ = unix.Fallocate(int(ballast.Fd()), 0, 0, size) // or else the cache will get no room either
	}
	return ballast
}

// stillCeded returns those of blocks that have not come into use again.
func (s *Store) stillCeded(blocks []uint32) []uint32 {
	if len(blocks) == 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.disk.ceded), func(block uint32) bool {
		_, found := slices.BinarySearch(blocks, block)
		return !found
	})
}

// punch frees blocks of a file. It returns, in order, those that the disk had no room to free.
// Where no hole can be made, the file only stops growing.
func punch(file *os.File, blocks []uint32) (left []uint32) {
	slices.Sort(blocks)
	for len(blocks) > 0 {
		run := 1
		for run < len(blocks) && blocks[run] == blocks[run-1]+1 {
			run++
		}
		err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(blocks[0]-1)*segmentSize, int64(run)*segmentSize)
		if isRefusal(err) {
			left = append(left, blocks[:run]...)
		}
		blocks = blocks[run:]
	}
	return left
}

func isRefusal(err error) bool { return errors.Is(err, unix.EDQUOT) || errors.Is(err, unix.ENOSPC) }

// noteRefusal reports whether a write failed for lack of room, and if so tells KeepToBudget.
func (d *disk) noteRefusal(err error, began time.Time) bool {
	if !isRefusal(err) {
		return false
	}
	select {
	case d.refusals <- refusal{began, errors.Is(err, unix.EDQUOT)}:
	default:
	}
	return true
}

// OnDisk reports whether any of a copy takes room on the disk.
func (s *Store) OnDisk(id item.ID) bool {
	row, _ := s.index.find(id)
	first, last := s.home(row)
	return first != nil && first.places[onDisk].Load()|last.places[onDisk].Load() != 0
}
