package mount

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// shortSlice is the least time slice that Linux grants.
const shortSlice = 100 * time.Microsecond

// becomeIdle puts the calling thread in the idle class, with a short slice. Once preempted, it
// waits some 340 slices for each other thread on its core. With the usual slice that could break
// a deadline, so becomeIdle fails on kernels that ignore the request, as those before 6.12 do.
func becomeIdle() bool {
	const lowest = 19
	for _, policy := range []uint32{unix.SCHED_NORMAL, unix.SCHED_IDLE} { // only the first takes a slice
		if unix.SchedSetAttr(0, &unix.SchedAttr{Policy: policy, Nice: lowest, Runtime: uint64(shortSlice)}, 0) != nil {
			return false
		}
	}
	got, err := unix.SchedGetAttr(0, 0)
	return err == nil && got.Runtime == uint64(shortSlice)
}

// A tracker keeps the calling thread on the core of another.
type tracker struct {
	thread uint32
	stat   int // the thread's file in /proc, or -1
	core   int // the caller's, or -1
}

func newTracker() tracker { return tracker{stat: -1, core: -1} }

// join moves the caller to the core that thread last ran on, and reports whether
// that was another than before. It stays put if that core is unknown or closed to it.
func (t *tracker) join(thread uint32) bool {
	if thread != t.thread {
		t.close()
		t.thread = thread
		t.stat, _ = unix.Open(fmt.Sprintf("/proc/%d/task/%d/stat", thread, thread), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	}
	var text [1024]byte
	n, _ := unix.Pread(t.stat, text[:], 0)
	core, ok := lastCore(text[:max(n, 0)])
	if !ok || core == t.core {
		return false
	}
	var only unix.CPUSet
	only.Set(core)
	t.core = core
	return unix.SchedSetaffinity(0, &only) == nil
}

func (t *tracker) close() { _ = unix.Close(t.stat) }

// lastCore returns field 39 of a thread's stat file. The second, its name, may hold anything.
func lastCore(stat []byte) (core int, ok bool) {
	field := 3
	for text := range bytes.FieldsSeq(stat[bytes.LastIndexByte(stat, ')')+1:]) {
		if field++; field > 39 {
			core, err := strconv.Atoi(string(text))
			return core, err == nil
		}
	}
	return 0, false
}
