package mount

import (
	"os"
	"runtime"
	"syscall"
	"testing"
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
