package fuse

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Where /proc hides a thread's system call, SIGSTOP tells whether the call can end. A program that reads again
// and again stops as its call returns. One that populates a mapping never leaves the kernel, and goes on asking.

const (
	// failuresInOneCall is several times what a call that can end may have.
	failuresInOneCall = 8
	// silence shows that a thread has stopped, though it takes turns at its page with many others.
	silence = time.Second
)

// A stopTest counts one hidden thread's failed reads.
type stopTest struct {
	failures atomic.Int64
	// stoppedAt is the count at which the thread was stopped, or 0 while it may run.
	stoppedAt atomic.Int64
}

// killIfPopulating ends a call for which Linux would repeat the read q for ever.
func (g *guard) killIfPopulating(q question, err error) {
	risk := fmt.Sprintf("would have tried for ever to map %q", q.file())
	switch call := q.caller.call(); {
	case call.populates():
		g.kill(q, risk, err)
	case call.number != unknownCall, q.caller == 0, q.caller.isOwn():
	case q.direct: // one such call can make any number of requests
	case g.loopsInKernel(q.caller):
		g.killCaller(q.caller, q.caller.status("Name"), risk, err)
	}
}

// loopsInKernel is told of each failed read of a hidden thread. It stops the thread each time that their count has doubled.
func (g *guard) loopsInKernel(c caller) bool {
	known, _ := g.stopTests.LoadOrStore(c, new(stopTest))
	t := known.(*stopTest)
	failures, stoppedAt := t.failures.Add(1), t.stoppedAt.Load()
	if stoppedAt > 0 {
		return failures > stoppedAt+failuresInOneCall
	}
	if isPowerOfTwo := failures&(failures-1) == 0; isPowerOfTwo && failures >= failuresInOneCall {
		_ = unix.Kill(int(c), unix.SIGSTOP) // if that is not allowed, nor is SIGKILL
		t.stoppedAt.Store(failures)
		go t.resume(c)
	}
	return false
}

// resume lets a thread go on, once it has stopped asking.
func (t *stopTest) resume(c caller) {
	for seen := int64(0); seen != t.failures.Load(); time.Sleep(silence) {
		seen = t.failures.Load()
	}
	t.stoppedAt.Store(0)
	_ = unix.Kill(int(c), unix.SIGCONT) // it may have been killed
}
