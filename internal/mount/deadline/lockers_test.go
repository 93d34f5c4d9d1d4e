package deadline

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
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/sys/procfs"
)

func TestACallThatQueuedBehindAMkdirInheritsTheWaitThatKeptTheMkdir(t *testing.T) {
	now, queued := time.Now(), Walk{path: "/prefix/d/x"}
	dir, before := &fakeInode{parent: &fakeInode{name: "/"}, name: "d"}, now.Add(-20*time.Second)
	for _, name := range []string{"a name that is found", ""} { // or a listing
		for locks, want := range map[string]time.Time{"/prefix/d": before, "/d": before, "/prefix/d/e": now, "/prefix/odd": now} {
			h := history{patience: patience, Callers: Callers{
				CallOf:  hiddenCall,
				Walkers: func() Walkers { return Walkers{2: {Walk: queued}} },
				WalkOf:  func(procfs.Thread) Walk { return queued },
			}}
			h.lockers.latest.found, h.lockers.latest.ended = []string{locks}, now.Add(forGood)
			h.add(ask.Question{Inode: dir, Name: name, Arrived: before}, nil, item.Entry{})
			assert.Equal(t, want, h.callBegan(ask.Question{Caller: 2, Inode: dir, Name: "x", Arrived: now}, 0), "%q, with a mkdir in %q", name, locks)
		}
	}
}

func TestALaterCallInheritsNoWaitThatKeptAMkdir(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, start := &fakeInode{parent: &fakeInode{name: "/"}, name: "d"}, time.Now()
		paths := map[procfs.Thread]string{1: "/d/first", 2: "/d/slow", 3: "/d/queued"}
		walkOf := func(c procfs.Thread) Walk { return Walk{path: paths[c]} }
		h := history{patience: patience, Callers: Callers{
			CallOf: func(c procfs.Thread) procfs.PathCall { return procfs.PathCall{Path: paths[c]} },
			Walkers: func() Walkers {
				return Walkers{1: {Walk: walkOf(1)}, 3: {Walk: walkOf(3), sleeps: time.Now().String()}}
			},
			WalkOf: walkOf,
		}}
		h.lockers.latest.found, h.lockers.latest.ended = []string{"/d"}, start.Add(forGood)
		time.Sleep(15 * time.Second)
		h.add(ask.Question{Caller: 1, Inode: dir, Name: "first", Arrived: start}, nil, item.Entry{})
		firstEnded := time.Now()
		paths[1] = "/d/second"
		time.Sleep(5 * time.Second)
		h.add(ask.Question{Caller: 2, Inode: dir, Name: "slow", Arrived: start}, nil, item.Entry{})
		paths[2] = "/d/next"
		time.Sleep(time.Second)

		began := func(c procfs.Thread) time.Time {
			return h.callBegan(ask.Question{Caller: c, Inode: dir, Name: "x", Arrived: time.Now()}, 0)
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
	for call, want := range map[procfs.SystemCall]string{
		{Number: syscall.SYS_MKDIRAT, Args: [6]uint64{0, to}}:                 "/to",
		{Number: syscall.SYS_OPENAT, Args: [6]uint64{0, to, syscall.O_CREAT}}: "/to",
		{Number: syscall.SYS_SYMLINKAT, Args: [6]uint64{from, 0, to}}:         "/to",
		{Number: syscall.SYS_LINKAT, Args: [6]uint64{0, from, 0, to}}:         "/to",
		{Number: syscall.SYS_OPENAT, Args: [6]uint64{0, to, syscall.O_RDWR}}:  "",
		{Number: syscall.SYS_UNLINKAT, Args: [6]uint64{0, to}}:                "",
	} {
		assert.Equal(t, want, dirLockedBy(procfs.Thread(os.Getpid()), call), call.Number)
	}
}
