package mount

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// burst is how many misses in a row make a thread worth following.
	burst = 4
	// attendFor is how long after a miss the shadow still takes requests.
	attendFor = 2 * time.Millisecond
	// The shadow is at work if it has answered so many misses. The reader then sleeps for nap.
	atWork, nap = 8, time.Millisecond
	// maxRest is the longest that the shadow stays away after calls that came to nothing.
	maxRest = 100 * time.Millisecond
)

// A shadow is a second reader, which answers a rank's misses on the rank's own core.
//
// A request that crosses cores wakes two idle ones, and that takes several times as
// long as the rest of it. But Linux counts a core as idle while it runs only a
// thread of the idle class. So such a thread can run there while the rank waits,
// and its reply puts the rank straight back on the same core.
//
// On a busy core the shadow hardly runs, and a rank waits for whatever it holds. So
// it answers only lookups that are at hand, takes no request once it has been kept
// waiting itself, and rests ever longer while calling it comes to nothing.
type shadow struct {
	*server
	// bell starts the thread, and returns an eventfd that wakes it. On a channel, it would
	// be handed one of the runtime's processors, and keep that while it waited for a core.
	bell func() int
	// called is when the bell was rung, or nil if it may be rung again.
	called    atomic.Pointer[time.Time]
	attending atomic.Bool
	// answered counts the shadow's misses since the reader last slept.
	answered atomic.Int32

	mu     sync.Mutex // guards streak, and ringing the bell
	streak streak     // of the requests that the reader took
}

// A streak is a thread's latest misses in a row.
type streak struct {
	thread uint32
	length int
}

// extend adds a request, and reports whether it is a miss in a burst.
func (s *streak) extend(thread uint32, missed bool) bool {
	switch {
	case missed && thread == s.thread:
		s.length++
	case missed:
		*s = streak{thread, 1}
	case thread == s.thread:
		s.length = 0
	}
	return missed && s.length >= burst
}

func newShadow(s *server) *shadow {
	sh := &shadow{server: s}
	sh.bell = sync.OnceValue(func() int {
		bell, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
		if err == nil && runtime.GOMAXPROCS(0) > 1 {
			go sh.run(bell)
		}
		return bell
	})
	return sh
}

// notice is told of each request that the reader has answered, and wakes the shadow for a burst.
func (sh *shadow) notice(r request, missed bool) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.streak.extend(r.header().Pid, missed) && sh.called.Load() == nil {
		sh.called.Store(new(time.Now()))
		_, _ = unix.Write(sh.bell(), []byte{1, 0, 0, 0, 0, 0, 0, 0})
	}
}

// makeWay keeps the reader off the device while the shadow is busy, since every request
// would wake it there. It reports whether the shadow is still looking for requests.
func (sh *shadow) makeWay() (attending bool) {
	for sh.answered.Load() >= atWork {
		sh.answered.Store(0)
		sleep(nap)
	}
	return sh.attending.Load()
}

// run is the shadow's thread. If it cannot do its work it ends, and is not called again.
func (sh *shadow) run(bell int) {
	runtime.LockOSThread() // for good, since only root can leave the idle class
	var anywhere unix.CPUSet
	if unix.SchedGetaffinity(0, &anywhere) != nil || !becomeIdle() {
		return
	}
	var rest time.Duration
	for inbox := newInbox(); ; sh.called.Store(nil) {
		_, _ = unix.Read(bell, inbox[:8])
		sh.attending.Store(true)
		misses := sh.attend(inbox, *sh.called.Load())
		sh.attending.Store(false)
		_ = unix.SchedSetaffinity(0, &anywhere)
		if rest = min(2*rest+nap, maxRest); misses >= atWork {
			rest = 0
		}
		sleep(rest)
	}
}

// attend takes requests for as long as misses keep coming, the last at lastMiss, and counts them.
func (sh *shadow) attend(inbox []byte, lastMiss time.Time) (misses int) {
	var (
		asking  streak
		inBurst bool
		rank    = newTracker()
	)
	defer rank.close()
	for time.Since(lastMiss) < attendFor {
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
			break
		}
		now := time.Now()
		missed, answered := sh.answerAtOnce(r)
		if !answered {
			sh.start(func() { sh.answer(r) })
		}
		if inBurst = asking.extend(r.header().Pid, missed); missed {
			sh.answered.Add(1)
			lastMiss, misses = now, misses+1
		}
	}
	return misses
}

// sleep is time.Sleep without the runtime, whose timers are coarse and wake other threads.
func sleep(d time.Duration) { _ = unix.Nanosleep(new(unix.NsecToTimespec(int64(d))), nil) }
