package fuse

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/deadline"
	"kestrel.example/treecache/internal/view"
)

const (
	callPatience = 26 * time.Second
	forGood      = time.Hour
	// longAfter is twice the longest gap between the requests of one call.
	longAfter = 8 * time.Second
)

// A sluggish node answers everything after a delay. Its children are like it: symlinks
// if they are named "link", and else directories.
type sluggish struct {
	view.Node
	entry item.Entry
	delay *time.Duration
	told  *deadline.Extent
	err   error
}

func (s sluggish) Entry() item.Entry { return s.entry }

func (s sluggish) Lookup(ctx context.Context, name string) (view.Node, error) {
	if s.entry.Mode = syscall.S_IFDIR; name == "link" {
		s.entry.Mode = syscall.S_IFLNK
	}
	return s, s.ReadAt(ctx, nil, 0)
}

func (s sluggish) ReadAt(ctx context.Context, _ []byte, _ int64) error {
	if w, ok := ctx.(*deadline.Wait); ok && s.told != nil {
		w.Told = *s.told
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(*s.delay):
		return s.err
	}
}

// A timer makes requests of a sluggish tree, and says how long each took.
type timer struct {
	fs    *fileSystem
	delay time.Duration
	// told is what the calls of reads are seen to ask for.
	told deadline.Extent
}

func withTimer(t *testing.T, err error, test func(*testing.T, *timer)) {
	synctest.Test(t, func(t *testing.T) {
		tm := new(timer)
		tm.fs = fileSystemOf(sluggish{entry: item.Entry{Size: 1 << 30}, delay: &tm.delay, told: &tm.told, err: err})
		test(t, tm)
	})
}

func (tm *timer) read(off uint64, size uint32, delay time.Duration) time.Duration {
	start := time.Now()
	tm.delay = delay
	tm.fs.read(&fuse.ReadIn{InHeader: fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}, Offset: off, Size: size}, start, make([]byte, size))
	return time.Since(start)
}

func (tm *timer) lookup(dir uint64, name string, delay time.Duration) (found uint64, took time.Duration) {
	var out fuse.EntryOut
	start := time.Now()
	tm.delay = delay
	tm.fs.Lookup(nil, &fuse.InHeader{NodeId: dir}, name, &out)
	return out.NodeId, time.Since(start)
}

func TestTheRequestsOfOneReadShareADeadline(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		assert.Equal(t, callPatience, tm.read(0, 1<<17, 15*time.Second)+tm.read(1<<17, 1<<17, 0)+tm.read(2<<17, 1<<17, forGood))
	})
}

// A read that fails at once is not slow, so only its failure links one retry to the next.
func TestTheRetriesOfAFailedReadGetNoNewWait(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		assert.Equal(t, callPatience, tm.read(0, 8192, forGood)+tm.read(0, 4096, forGood))
		for range 20 { // ranks that get their turns late
			time.Sleep(3 * time.Second)
			assert.Zero(t, tm.read(4096, 4096, forGood))
		}
	})
}

func TestBriefWaitsOfOneReadAddUp(t *testing.T) {
	const page, length, brief = 4096, 1 << 20, deadline.Slow / 2
	for name, longAt := range map[string]uint64{"before them": 0, "after them": 100, "never": 1 << 20} {
		withTimer(t, nil, func(t *testing.T, tm *timer) {
			start := time.Now()
			tm.told = deadline.Extent{Length: length}
			for i := uint64(0); i < length/page && tm.fs.Counters.errors.Load() == 0; i++ {
				if i == longAt {
					tm.read(i*page, page, 20*time.Second)
				} else {
					tm.read(i*page, page, brief+time.Microsecond)
				}
			}
			assert.Equal(t, callPatience, time.Since(start), "a long wait comes %s", name)
		})
	}
}

func TestTheLookupsOfOnePathShareADeadline(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		start := time.Now()
		a, _ := tm.lookup(fuse.FUSE_ROOT_ID, "a", 10*time.Second)
		b, _ := tm.lookup(a, "b", 0)
		tm.lookup(b, "link", 0)
		c, _ := tm.lookup(fuse.FUSE_ROOT_ID, "c", 10*time.Second)
		tm.lookup(c, "d", forGood)
		assert.Equal(t, callPatience, time.Since(start))

		time.Sleep(longAfter)
		tm.lookup(a, "e", 20*time.Second)
		_, took := tm.lookup(a, "f", forGood)
		assert.Equal(t, patience, took, "another path")
	})
}

// A mkdir locks the directory, so lookups of different names can queue in the kernel.
func TestLookupsThatQueuedBehindAFailedOneShareItsDeadline(t *testing.T) {
	withTimer(t, syscall.EIO, func(t *testing.T, tm *timer) {
		start := time.Now()
		for i := range 64 {
			tm.lookup(fuse.FUSE_ROOT_ID, fmt.Sprint(i), 10*time.Second)
		}
		assert.Equal(t, callPatience, time.Since(start))
		time.Sleep(longAfter)
		_, took := tm.lookup(fuse.FUSE_ROOT_ID, "later", 10*time.Second)
		assert.Equal(t, 10*time.Second, took)
	})
}

func TestAWalkThatQueuedBehindAFailureKeepsItsDeadlineFurtherDown(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		start := time.Now()
		tm.lookup(fuse.FUSE_ROOT_ID, "made by mkdir", forGood)
		a, _ := tm.lookup(fuse.FUSE_ROOT_ID, "a", 0)
		b, _ := tm.lookup(a, "b", 0)
		tm.lookup(b, "c", forGood)
		assert.Equal(t, callPatience, time.Since(start))
	})
}

func TestReadsAheadAreRefusedBeforeTheKernelWouldQueueThem(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		tm.fs.room.reads.Store(tm.fs.room.mostReads)
		assert.Zero(t, tm.read(0, 1<<17, time.Second))
		assert.Equal(t, time.Second, tm.read(0, 4096, time.Second), "the page that is needed")
		assert.Zero(t, tm.fs.Counters.errors.Load())
	})
}
