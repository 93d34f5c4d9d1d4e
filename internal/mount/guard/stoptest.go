package guard

import (
	"fmt"
	"math/bits"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/sys/procfs"
)

// Where /proc hides a thread's system call, SIGSTOP tells whether the call can end. A program that reads again
// and again stops as its call returns. One that populates a mapping never leaves the kernel, and goes on asking.

const (
	// failuresInOneCall is several times what a call that can end may have.
	failuresInOneCall = 8
	// silence shows that threads have stopped, though each takes turns at its page with many others.
	silence = time.Second
)

// A stopTest counts hidden threads' failed reads. One SIGCONT continues all threads of a process, and
// /proc may not show which those are. So all that it has stopped go on together.
type stopTest struct {
	mu       sync.Mutex // guards the fields below, and is held while a signal is sent
	failures map[procfs.Thread]int
	// stoppedAt has the count at which each stopped thread was stopped.
	stoppedAt map[procfs.Thread]int
	// asked says that one of those has had a failure since the last look.
	asked bool
	// alarms are the pipes that continue them if this process dies.
	alarms []int
}

// killIfPopulating ends a call for which Linux would repeat the read q for ever.
func (g *Guard) killIfPopulating(q ask.Question, err error) {
	risk := fmt.Sprintf("would have tried for ever to map %q", q.File())
	switch call := q.Caller.Call(); {
	case call.Populates():
		g.kill(q, risk, err)
	case call.Number != procfs.UnknownCall, q.Caller == 0, q.Caller.IsOwn():
	case q.Direct: // one such call can make any number of requests
	case g.stopTest.loopsInKernel(q.Caller):
		g.killCaller(q.Caller, q.Caller.Status("Name"), risk, err)
	}
}

// loopsInKernel is told of each failed read of a hidden thread. It stops the thread each time that their count has doubled.
func (t *stopTest) loopsInKernel(c procfs.Thread) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.failures[c]++
	failures := t.failures[c]
	switch stoppedAt, isStopped := t.stoppedAt[c]; {
	case isStopped && failures > stoppedAt+failuresInOneCall:
		return true
	case isStopped: // it is stopped again, since a shell or a scheduler may have continued it
		t.asked = true
	case failures >= failuresInOneCall && bits.OnesCount(uint(failures)) == 1:
		if len(t.stoppedAt) == 0 {
			time.AfterFunc(silence, t.resume)
		}
		t.stoppedAt[c], t.alarms = failures, append(t.alarms, continueOnClose(c)...)
	default:
		return false
	}
	_ = unix.Kill(int(c), unix.SIGSTOP) // if that is not allowed, nor is SIGKILL
	return false
}

// resume lets the stopped threads go on, once they have stopped asking.
func (t *stopTest) resume() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.asked {
		t.asked = false
		time.AfterFunc(silence, t.resume)
		return
	}
	for c := range t.stoppedAt {
		_ = unix.Kill(int(c), unix.SIGCONT) // it may have been killed
	}
	for _, end := range t.alarms {
		_ = unix.Close(end)
	}
	clear(t.stoppedAt)
	t.alarms = nil
}

// continueOnClose returns the ends of a pipe. The kernel sends c SIGCONT when either is closed.
func continueOnClose(c procfs.Thread) []int {
	ends := make([]int, 2)
	if unix.Pipe2(ends, unix.O_CLOEXEC) != nil {
		return nil
	}
	for _, end := range ends { // these fail only if c has ended
		_, _ = unix.FcntlInt(uintptr(end), unix.F_SETOWN, int(c))
		_, _ = unix.FcntlInt(uintptr(end), unix.F_SETSIG, int(unix.SIGCONT))
		_, _ = unix.FcntlInt(uintptr(end), unix.F_SETFL, unix.O_ASYNC)
	}
	return ends
}
