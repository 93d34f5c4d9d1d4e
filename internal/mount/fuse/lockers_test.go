package fuse

import (
	"os"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

func TestACallThatQueuedBehindAMkdirInheritsTheWaitThatKeptTheMkdir(t *testing.T) {
	now, queued := time.Now(), walk{path: "/prefix/d/x"}
	dir, before := &inode{parent: &inode{name: "/"}, name: "d"}, now.Add(-20*time.Second)
	for _, name := range []string{"a name that is found", ""} { // or a listing
		for locks, want := range map[string]time.Time{"/prefix/d": before, "/d": before, "/prefix/d/e": now, "/prefix/odd": now} {
			h := history{patience: patience, callOf: hiddenCall, queue: &queue{
				find:   func() walkers { return walkers{2: {walk: queued}} },
				walkOf: func(caller) walk { return queued },
			}}
			h.lockers.latest.found, h.lockers.latest.ended = []string{locks}, now.Add(forGood)
			h.add(question{inode: dir, name: name, arrived: before}, nil, item.Entry{})
			assert.Equal(t, want, h.callBegan(question{caller: 2, inode: dir, name: "x", arrived: now}, 0), "%q, with a mkdir in %q", name, locks)
		}
	}
}

func TestALaterCallInheritsNoWaitThatKeptAMkdir(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, start := &inode{parent: &inode{name: "/"}, name: "d"}, time.Now()
		paths := map[caller]string{1: "/d/first", 2: "/d/slow", 3: "/d/queued"}
		walkOf := func(c caller) walk { return walk{path: paths[c]} }
		h := history{patience: patience, callOf: func(c caller) pathCall { return pathCall{path: paths[c]} }, queue: &queue{
			find: func() walkers {
				return walkers{1: {walk: walkOf(1)}, 3: {walk: walkOf(3), sleeps: time.Now().String()}}
			},
			walkOf: walkOf,
		}}
		h.lockers.latest.found, h.lockers.latest.ended = []string{"/d"}, start.Add(forGood)
		time.Sleep(15 * time.Second)
		h.add(question{caller: 1, inode: dir, name: "first", arrived: start}, nil, item.Entry{})
		firstEnded := time.Now()
		paths[1] = "/d/second"
		time.Sleep(5 * time.Second)
		h.add(question{caller: 2, inode: dir, name: "slow", arrived: start}, nil, item.Entry{})
		paths[2] = "/d/next"
		time.Sleep(time.Second)

		began := func(c caller) time.Time {
			return h.callBegan(question{caller: c, inode: dir, name: "x", arrived: time.Now()}, 0)
		}
		assert.Equal(t, start, began(3), "it has queued throughout")
		assert.Equal(t, firstEnded, began(1), "it has queued since its last call")
		assert.Equal(t, time.Now(), began(2), "it has just begun")
	})
}

func TestOnlyACallThatMakesANameLocksItsDirectory(t *testing.T) {
	names := []byte("/from/a\x00/to/b/\x00")
	var pinned runtime.Pinner
	pinned.Pin(&names[0])
	defer pinned.Unpin()
	from := uint64(uintptr(unsafe.Pointer(&names[0])))
	to := from + uint64(len("/from/a\x00"))
	for call, want := range map[systemCall]string{
		{syscall.SYS_MKDIRAT, [6]uint64{0, to}}:                 "/to",
		{syscall.SYS_OPENAT, [6]uint64{0, to, syscall.O_CREAT}}: "/to",
		{syscall.SYS_SYMLINKAT, [6]uint64{from, 0, to}}:         "/to",
		{syscall.SYS_LINKAT, [6]uint64{0, from, 0, to}}:         "/to",
		{syscall.SYS_OPENAT, [6]uint64{0, to, syscall.O_RDWR}}:  "",
		{syscall.SYS_UNLINKAT, [6]uint64{0, to}}:                "",
	} {
		assert.Equal(t, want, caller(os.Getpid()).dirLockedBy(call), call.number)
	}
}
