package mount

import (
	"errors"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

func knob(name string, d int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return d
}

var (
	// burst is how many short requests in a row make a thread worth following.
	burst = knob("K_STREAK", 4)
	// maxIdle is how often the shadow finds no request before it leaves.
	maxIdle = knob("K_LINGER", 200)
	// The reader sleeps for nap whenever the shadow has taken napAfter requests.
	nap, napAfter = time.Duration(knob("K_NAP", 1000)) * time.Microsecond, int32(knob("K_MIN", 8))
)

// A shadow is a second reader, which answers a rank on the rank's own core.
//
// A request that crosses cores wakes two idle ones, and that takes several times as
// long as the rest of it. But Linux counts a core as idle while it runs only a
// thread of the idle class. So such a thread can run there while the rank waits,
// and its reply puts the rank straight back on the same core.
//
// On a busy core the shadow hardly runs, so nothing depends on it. The reader
// stands back only while it sees the shadow at work.
type shadow struct {
	*server
	// streak belongs to the reader.
	streak
	create sync.Once
	// bell is an eventfd. On a channel, the shadow would be handed one of the runtime's
	// processors as it woke, and keep that while it waited for a core.
	bell  int
	awake atomic.Bool
	// taken counts the shadow's requests since the reader last slept.
	taken atomic.Int32
}

// A streak is a run of short requests from one thread.
type streak struct {
	thread uint32
	length int
}

// extend adds r, and reports whether the streak is a burst.
func (s *streak) extend(r request) bool {
	if r.payload() >= longRead {
		return false
	}
	if thread := r.header().Pid; thread != s.thread {
		*s = streak{thread: thread}
	}
	s.length++
	return s.length >= burst
}

// notice wakes the shadow if r, which the reader has taken, is part of a burst.
func (sh *shadow) notice(r request) {
	if !sh.extend(r) || sh.awake.Swap(true) {
		return
	}
	sh.create.Do(func() {
		var err error
		if sh.bell, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err == nil && runtime.GOMAXPROCS(0) > 1 {
			runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + knob("K_P", 0))
			go sh.run()
		}
	})
	_, _ = unix.Write(sh.bell, []byte{1, 0, 0, 0, 0, 0, 0, 0})
}

// makeWay keeps the reader off the device while the shadow is busy. Every request
// would wake it there, at the rank's expense.
func (sh *shadow) makeWay() {
	for sh.taken.Load() >= napAfter {
		sh.taken.Store(0)
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(nap))), nil)
	}
}

// run is the shadow's thread. If it cannot do its work it ends, and stays awake.
func (sh *shadow) run() {
	runtime.LockOSThread() // for good, since only root can leave the idle class
	var anywhere unix.CPUSet
	if unix.SchedGetaffinity(0, &anywhere) != nil || unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0) != nil {
		return
	}
	for inbox := newInbox(); ; sh.awake.Store(false) {
		_, _ = unix.Read(sh.bell, inbox[:8])
		sh.attend(inbox)
		_ = unix.SchedSetaffinity(0, &anywhere)
	}
}

// attend answers requests until they stop.
func (sh *shadow) attend(inbox []byte) {
	var (
		asking  streak
		inBurst bool
		rank    = newTracker()
	)
	defer rank.close()
	for idle := 0; idle < maxIdle; idle++ {
		r, err := sh.take(inbox)
		if errors.Is(err, unix.EAGAIN) {
			// On the rank's core the shadow runs only once the rank has asked again.
			if inBurst && rank.join(asking.thread) {
				asking.length = 0
			}
			inBurst = false
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // or the rank may wait for the next tick
			continue
		}
		if err != nil {
			return
		}
		if inBurst = asking.extend(r); r.payload() >= longRead {
			sh.start(func() { sh.answer(r) })
			continue
		}
		sh.answer(r)
		sh.taken.Add(1)
		idle = 0
	}
}
