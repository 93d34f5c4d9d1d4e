package deadline

import (
	"fmt"
	"path"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/mount/awake"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
	"kestrel.example/treecache/internal/view"
)

const (
	patience     = 25 * time.Second
	callPatience = 26 * time.Second
	forGood      = time.Hour
)

type fakeInode struct {
	parent *fakeInode
	name   string
	number uint64
}

func (n *fakeInode) Place() (ask.Inode, string) {
	if n.parent == nil {
		return nil, n.name
	}
	return n.parent, n.name
}

func (n *fakeInode) Path() string {
	if n.parent == nil {
		return n.name
	}
	return path.Join(n.parent.Path(), n.name)
}

func (n *fakeInode) Number() uint64 { return n.number }
func (*fakeInode) Kept() view.Node  { return nil }

func hiddenCall(procfs.Thread) procfs.PathCall { return procfs.PathCall{} }

// A timer makes requests whose answers come after a delay, and says how long each took.
type timer struct {
	*Tracker
	top *fakeInode
	// told is what the calls of reads are seen to ask for.
	told Extent
}

func withTimer(t *testing.T, test func(*testing.T, *timer)) {
	synctest.Test(t, func(t *testing.T) {
		tracker := NewTracker(patience, Config{
			Clock: new(awake.Clock), BeforeWait: func() {}, Note: func(uint64, time.Time) func() { return func() {} },
		})
		tracker.Callers.Walkers, tracker.Callers.Waiters = func() Walkers { return nil }, func() []Waiter { return nil }
		test(t, &timer{Tracker: tracker, top: &fakeInode{name: "/"}})
	})
}

func (tm *timer) read(off, size uint64, delay time.Duration) time.Duration {
	w := tm.Begin(0, ask.Question{Inode: tm.top, Off: off, End: off + size, Arrived: time.Now()}, false)
	w.Told = tm.told
	w.FinishRead(timed.Sleep(w, delay))
	return time.Since(w.Arrived)
}

// lookup finds a symlink if the name is "link", and else a directory.
func (tm *timer) lookup(dir *fakeInode, name string, delay time.Duration) (found *fakeInode, took time.Duration) {
	w := tm.Begin(0, ask.Question{Inode: dir, Name: name, Arrived: time.Now()}, false)
	switch err := timed.Sleep(w, delay); {
	case err != nil:
		w.Finish(err, item.Entry{})
		return nil, time.Since(w.Arrived)
	case name == "link":
		w.Finish(nil, item.Entry{Mode: syscall.S_IFLNK})
	default:
		w.Finish(nil, item.Entry{Mode: syscall.S_IFDIR})
	}
	return &fakeInode{parent: dir, name: name}, time.Since(w.Arrived)
}

func TestTheRetriesOfAStuckReadShareItsDeadline(t *testing.T) {
	withTimer(t, func(t *testing.T, tm *timer) {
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
		withTimer(t, func(t *testing.T, tm *timer) {
			tm.Clock.Beat = forGood
			defer tm.Clock.Watch()()
			const first = 5 * time.Second
			due := time.Now().Add(first + at)
			var suspended atomic.Bool
			tm.Callers.CallOf = func(procfs.Thread) procfs.PathCall {
				if time.Now().After(due) && !suspended.Swap(true) {
					time.Sleep(suspension)
				}
				return procfs.PathCall{Path: "/a/b"}
			}
			a, _ := tm.lookup(tm.top, "a", first)
			_, took := tm.lookup(a, "b", forGood)
			assert.Equal(t, tm.tick()+suspension+callPatience-first, took, "a gap begins at the look before it")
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
		withTimer(t, func(t *testing.T, tm *timer) {
			tm.told = Extent{0, 1 << 30}
			for i := range uint64(1000) {
				tm.read(offsetOf(i), size, Slow/2)
			}
			assert.LessOrEqual(t, len(tm.briefReads[0]), longestRead/size+1, name)
			assert.Greater(t, tm.read(offsetOf(1000), size, forGood), patience-gap, name)
			assert.Len(t, tm.outcomes, 1, "%s: only that one has failed", name)
		})
	}
}

func TestSmallReadsWithWorkBetweenThemDoNotAddUp(t *testing.T) {
	for name, length := range map[string]uint64{"seen": 4096, "hidden": 0} {
		withTimer(t, func(t *testing.T, tm *timer) {
			for page := range uint64(300) {
				tm.told = Extent{page * length, length}
				require.Equal(t, time.Millisecond, tm.read(page*4096, 4096, time.Millisecond), name)
				time.Sleep(150 * time.Millisecond)
			}
		})
	}
}

func TestASlowStreamDoesNotRunOutOfTime(t *testing.T) {
	withTimer(t, func(t *testing.T, tm *timer) {
		for chunk := range uint64(100) {
			assert.Equal(t, 10*time.Second, tm.read(chunk<<20, 1<<17, 10*time.Second))
		}
	})
}

func TestOnlyTheCallThatMetASymlinkInheritsItsWait(t *testing.T) {
	const waited = 22 * time.Second
	for next, want := range map[string]time.Duration{
		"/a/link": callPatience - waited,
		"":        callPatience - waited, // hidden
		"/b":      patience,
	} {
		withTimer(t, func(t *testing.T, tm *timer) {
			var asked atomic.Pointer[string]
			asked.Store(new("/a/link"))
			tm.Callers.CallOf = func(procfs.Thread) procfs.PathCall { return procfs.PathCall{Path: *asked.Load()} }
			a, _ := tm.lookup(tm.top, "a", waited)
			tm.lookup(a, "link", 0)
			asked.Store(&next)
			_, took := tm.lookup(tm.top, "b", forGood)
			assert.Equal(t, want, took, next)
		})
	}
}

func TestAThreadThatKeepsMeetingSymlinksDoesNotRunOutOfTime(t *testing.T) {
	withTimer(t, func(t *testing.T, tm *timer) {
		for i := range 1000 {
			dir, _ := tm.lookup(tm.top, fmt.Sprint(i), 0)
			found, _ := tm.lookup(dir, "link", 2*Slow)
			assert.NotZero(t, found)
		}
	})
}

// One slow request makes the symlinks after it worth a record.
func BenchmarkSymlinksAfterASlowRequest(b *testing.B) {
	for b.Loop() {
		h := history{patience: patience, Callers: Callers{CallOf: hiddenCall}}
		h.add(ask.Question{Arrived: time.Now().Add(-time.Second)}, nil, item.Entry{})
		for range 20_000 {
			h.add(ask.Question{Name: "link", Arrived: time.Now()}, nil, item.Entry{Mode: syscall.S_IFLNK})
		}
	}
}

func TestRequestsThatDoNotWaitLeaveNoHistory(t *testing.T) {
	withTimer(t, func(t *testing.T, tm *timer) {
		tm.lookup(tm.top, "link", 0)
		assert.Empty(t, tm.links)
		tm.lookup(tm.top, "a", time.Second)
		for range 100 {
			tm.lookup(tm.top, "link", 0)
		}
		assert.Len(t, slices.Collect(tm.latestFirst(ask.Question{Name: "next"})), 1+maxLinks)
	})
}

func TestEachCallOnTheWayDownATreeHasItsOwnDeadline(t *testing.T) {
	for rider, passes := range map[string]bool{"/elsewhere": true, "/0/1/2/3/4/5/6/7/8/9/f": false} {
		withTimer(t, func(t *testing.T, tm *timer) {
			var asked atomic.Pointer[string]
			asked.Store(new(""))
			dir := tm.top
			tm.Callers.CallOf = func(procfs.Thread) procfs.PathCall { return procfs.PathCall{Path: *asked.Load()} }
			tm.Callers.Walkers = func() Walkers { return Walkers{1: {Walk: Walk{path: *asked.Load()}}, 2: {Walk: Walk{path: rider}}} }
			for level := 0; level < 10 && dir != nil; level++ {
				asked.Store(new(fmt.Sprint(*asked.Load(), "/", level)))
				dir, _ = tm.lookup(dir, fmt.Sprint(level), 5*time.Second)
			}
			assert.Equal(t, passes, dir != nil, "beside one call for %s", rider)
		})
	}
}

func TestAPathThatTurnsBackKeepsItsDeadline(t *testing.T) {
	withTimer(t, func(t *testing.T, tm *timer) {
		tm.Callers.CallOf = func(procfs.Thread) procfs.PathCall { return procfs.PathCall{Path: "/a/../b"} }
		_, first := tm.lookup(tm.top, "a", 20*time.Second)
		_, second := tm.lookup(tm.top, "b", forGood)
		assert.Equal(t, callPatience, first+second)
	})
}

func TestASlowLookForWaitersHoldsNoRequestPastItsOwnTime(t *testing.T) {
	withTimer(t, func(t *testing.T, tm *timer) {
		looked := make(chan []Waiter)
		tm.Callers.Waiters = func() []Waiter { return <-looked }
		tm.read(0, 1<<17, 20*time.Second)
		assert.Equal(t, patience, tm.read(1<<17, 1<<17, forGood))
		looked <- nil
	})
}
