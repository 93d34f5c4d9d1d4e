package fuse

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

const (
	callPatience = 26 * time.Second
	forGood      = time.Hour
)

// A sluggish node answers everything after a delay. Its children are like it: symlinks
// if they are named "link", and else directories.
type sluggish struct {
	view.Node
	entry item.Entry
	delay *time.Duration
	told  *extent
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
	if w, ok := ctx.(*wait); ok && s.told != nil {
		w.told = *s.told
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
	told extent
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

func TestTheRetriesOfAStuckReadShareItsDeadline(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		assert.Equal(t, patience, tm.read(0, 8192, forGood))
		assert.Equal(t, callPatience-patience, tm.read(0, 4096, forGood))
		for range 20 { // ranks that get their turns late
			time.Sleep(gapAfterFailure * 3 / 4)
			assert.Zero(t, tm.read(4096, 4096, forGood))
		}
		assert.Equal(t, patience, tm.read(4<<20, 1, forGood), "another range")
		assert.Equal(t, patience, tm.read(0, 1, forGood), "long after the failure")
	})
}

func TestASuspensionThatBeginsWhileADeadlineIsWorkedOutDoesNotEndTheWait(t *testing.T) {
	const suspension = 30 * time.Second
	for _, at := range []time.Duration{0, time.Second, 10 * time.Second} {
		withTimer(t, nil, func(t *testing.T, tm *timer) {
			tm.fs.Clock.Beat = forGood
			defer tm.fs.Clock.Watch()()
			const first = 5 * time.Second
			due := time.Now().Add(first + at)
			var suspended atomic.Bool
			tm.fs.history.callOf = func(caller) pathCall {
				if time.Now().After(due) && !suspended.Swap(true) {
					time.Sleep(suspension)
				}
				return pathCall{path: "/a/b"}
			}
			a, _ := tm.lookup(fuse.FUSE_ROOT_ID, "a", first)
			_, took := tm.lookup(a, "b", forGood)
			assert.Equal(t, tm.fs.history.tick()+suspension+callPatience-first, took, "a gap begins at the look before it")
		})
	}
}

func TestTheRequestsOfOneReadShareADeadline(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		assert.Equal(t, callPatience, tm.read(0, 1<<17, 15*time.Second)+tm.read(1<<17, 1<<17, 0)+tm.read(2<<17, 1<<17, forGood))
	})
}

func TestBriefWaitsOfOneReadAddUp(t *testing.T) {
	const page, brief = 4096, slow / 2
	for name, longAt := range map[string]uint64{"before them": 0, "after them": 100, "never": 1 << 20} {
		withTimer(t, nil, func(t *testing.T, tm *timer) {
			start := time.Now()
			tm.told = extent{0, usualRead}
			for i := uint64(0); i < usualRead/page && tm.fs.Counters.errors.Load() == 0; i++ {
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

func TestBriefWaitsOfManyReadsDoNotAddUp(t *testing.T) {
	const size = 1 << 17
	for name, offsetOf := range map[string]func(i uint64) uint64{
		"a stream":       func(i uint64) uint64 { return i * size },
		"in reverse":     func(i uint64) uint64 { return (1000 - i) * size },
		"the same again": func(uint64) uint64 { return size },
		"short epochs":   func(i uint64) uint64 { return i % 5 * size },
	} {
		withTimer(t, nil, func(t *testing.T, tm *timer) {
			tm.told = extent{0, 1 << 30}
			for i := range uint64(1000) {
				tm.read(offsetOf(i), size, slow/2)
			}
			assert.LessOrEqual(t, len(tm.fs.history.briefReads[0]), longestRead/size+1, name)
			assert.Greater(t, tm.read(offsetOf(1000), size, forGood), patience-gap, name)
			assert.Len(t, tm.fs.history.outcomes, 1, "%s: only that one has failed", name)
		})
	}
}

func TestSmallReadsWithWorkBetweenThemDoNotAddUp(t *testing.T) {
	for name, length := range map[string]uint64{"seen": 4096, "hidden": 0} {
		withTimer(t, nil, func(t *testing.T, tm *timer) {
			for page := range uint64(300) {
				tm.told = extent{page * length, length}
				require.Equal(t, time.Millisecond, tm.read(page*4096, 4096, time.Millisecond), name)
				time.Sleep(150 * time.Millisecond)
			}
		})
	}
}

func TestASlowStreamDoesNotRunOutOfTime(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		for chunk := range uint64(100) {
			assert.Equal(t, 10*time.Second, tm.read(chunk<<20, 1<<17, 10*time.Second))
		}
	})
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

		time.Sleep(2 * gapAfterFailure)
		tm.lookup(a, "e", 20*time.Second)
		_, took := tm.lookup(a, "f", forGood)
		assert.Equal(t, patience, took, "another path")
	})
}

func TestOnlyTheCallThatMetASymlinkInheritsItsWait(t *testing.T) {
	const waited = 22 * time.Second
	for next, want := range map[string]time.Duration{
		"/a/link": callPatience - waited,
		"":        callPatience - waited, // hidden
		"/b":      patience,
	} {
		withTimer(t, nil, func(t *testing.T, tm *timer) {
			var asked atomic.Pointer[string]
			asked.Store(new("/a/link"))
			tm.fs.history.callOf = func(caller) pathCall { return pathCall{path: *asked.Load()} }
			a, _ := tm.lookup(fuse.FUSE_ROOT_ID, "a", waited)
			tm.lookup(a, "link", 0)
			asked.Store(&next)
			_, took := tm.lookup(fuse.FUSE_ROOT_ID, "b", forGood)
			assert.Equal(t, want, took, next)
		})
	}
}

func TestAThreadThatKeepsMeetingSymlinksDoesNotRunOutOfTime(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		for i := range 1000 {
			dir, _ := tm.lookup(fuse.FUSE_ROOT_ID, fmt.Sprint(i), 0)
			found, _ := tm.lookup(dir, "link", 2*slow)
			assert.NotZero(t, found)
		}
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
		time.Sleep(2 * gapAfterFailure)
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

// One slow request makes the symlinks after it worth a record.
func BenchmarkSymlinksAfterASlowRequest(b *testing.B) {
	for b.Loop() {
		h := history{patience: patience, callOf: hiddenCall}
		h.add(question{arrived: time.Now().Add(-time.Second)}, nil, item.Entry{})
		for range 20_000 {
			h.add(question{name: "link", arrived: time.Now()}, nil, item.Entry{Mode: syscall.S_IFLNK})
		}
	}
}

func TestRequestsThatDoNotWaitLeaveNoHistory(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		tm.lookup(fuse.FUSE_ROOT_ID, "link", 0)
		assert.Empty(t, tm.fs.history.links)
		tm.lookup(fuse.FUSE_ROOT_ID, "a", time.Second)
		for range 100 {
			tm.lookup(fuse.FUSE_ROOT_ID, "link", 0)
		}
		assert.Len(t, slices.Collect(tm.fs.history.latestFirst(question{name: "next"})), 1+maxLinks)
	})
}

func TestEachCallOnTheWayDownATreeHasItsOwnDeadline(t *testing.T) {
	for rider, passes := range map[string]bool{"/elsewhere": true, "/0/1/2/3/4/5/6/7/8/9/f": false} {
		withTimer(t, nil, func(t *testing.T, tm *timer) {
			var asked atomic.Pointer[string]
			asked.Store(new(""))
			dir := uint64(fuse.FUSE_ROOT_ID)
			tm.fs.history.callOf = func(caller) pathCall { return pathCall{path: *asked.Load()} }
			tm.fs.history.queue.find = func() walkers { return walkers{1: {walk: walk{path: *asked.Load()}}, 2: {walk: walk{path: rider}}} }
			for level := 0; level < 10 && dir != 0; level++ {
				asked.Store(new(fmt.Sprint(*asked.Load(), "/", level)))
				dir, _ = tm.lookup(dir, fmt.Sprint(level), 5*time.Second)
			}
			assert.Equal(t, passes, dir != 0, "beside one call for %s", rider)
		})
	}
}

func TestAPathThatTurnsBackKeepsItsDeadline(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		tm.fs.history.callOf = func(caller) pathCall { return pathCall{path: "/a/../b"} }
		_, first := tm.lookup(fuse.FUSE_ROOT_ID, "a", 20*time.Second)
		_, second := tm.lookup(fuse.FUSE_ROOT_ID, "b", forGood)
		assert.Equal(t, callPatience, first+second)
	})
}

func TestReadsAheadAreRefusedBeforeTheKernelWouldQueueThem(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		tm.fs.reading.Store(tm.fs.mostReading)
		assert.Zero(t, tm.read(0, 1<<17, time.Second))
		assert.Equal(t, time.Second, tm.read(0, 4096, time.Second), "the page that is needed")
		assert.Zero(t, tm.fs.Counters.errors.Load())
	})
}

func TestEveryWayOfReadingShowsHowFarItReaches(t *testing.T) {
	for number, args := range map[int]string{
		unix.SYS_SENDFILE: "0x4 0x3 0x0 0x800000", unix.SYS_COPY_FILE_RANGE: "0x3 0x0 0x4 0x0 0x800000",
		unix.SYS_MMAP: "0x0 0x800000 0x1 0x8002", unix.SYS_WRITE: "0x4 0x7f00000000 0x800000",
	} {
		length, _ := parseCall(fmt.Sprint(number, " ", args)).bytesTouched()
		assert.EqualValues(t, 8<<20, length, number)
	}
	start, _ := caller(0).startOf(parseCall(fmt.Sprint(unix.SYS_PREADV2, " 0x3 0x7f00000000 0x1 0x1000")))
	assert.EqualValues(t, 4096, start)
}
