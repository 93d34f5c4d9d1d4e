// Package proc starts and watches thousands of child processes with a single
// goroutine, where os/exec would hold a thread for each, and it learns when a
// child is stopped.
//
// Once Start has been called, this package collects the exit of every child of
// the program, orphaned descendants included. Use os/exec only within [Undisturbed].
package proc

import (
	"cmp"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
)

var (
	// reaping is held to collect exits, and shared by whoever needs a process ID
	// to stay valid.
	reaping  sync.RWMutex
	children sync.Map // process ID to *Process, until reaped
	// inherited are the children that this process had before it became this program,
	// such as a shell's `> >(sort)`.
	inherited []int
)

// A Process is a child. It is killed if this program dies, unless its Attr names another Pdeathsig.
type Process struct {
	procfs.ID
	spared bool
	status syscall.WaitStatus // set before done is closed
	done   chan struct{}
	stops  chan struct{}
}

// A Command says what to start.
type Command struct {
	Path      string
	Args, Env []string
	// Dir is the working directory, or "" for this program's.
	Dir string
	// Files are the child's descriptors from 0. A nil one is closed.
	Files []*os.File
	Attr  syscall.SysProcAttr
	// Spared keeps the child and its descendants from SignalDescendants.
	Spared bool
	// TimerSlack, if set, is how late the child's timers may go off.
	TimerSlack time.Duration
}

// Start starts c.
func Start(c Command) (*Process, error) {
	adopt()
	fds := make([]uintptr, len(c.Files))
	for i, f := range c.Files {
		fds[i] = f.Fd()
	}
	c.Attr.Pdeathsig = cmp.Or(c.Attr.Pdeathsig, syscall.SIGKILL)

	if c.TimerSlack > 0 { // a child has that of the thread that starts it
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		before, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // neither call can fail
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(c.TimerSlack), 0, 0, 0)
		defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(before), 0, 0, 0) }()
	}
	reaping.RLock()
	defer reaping.RUnlock()
	pid, err := syscall.ForkExec(c.Path, c.Args, &syscall.ProcAttr{Dir: c.Dir, Env: c.Env, Files: fds, Sys: &c.Attr})
	runtime.KeepAlive(c.Files) // a file that is collected closes its descriptor
	if err != nil {
		return nil, err
	}
	p := &Process{ID: procfs.ID(pid), spared: c.Spared, done: make(chan struct{}), stops: make(chan struct{}, 1)}
	children.Store(pid, p)
	return p, nil
}

// Undisturbed runs f, which may start and wait for children of its own.
func Undisturbed(f func() error) error {
	reaping.RLock()
	defer reaping.RUnlock()
	return f()
}

// Done is closed when the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Stops delivers a value after a signal has stopped the process.
func (p *Process) Stops() <-chan struct{} { return p.stops }

// Wait waits for the process to end, and says how it did.
func (p *Process) Wait() Exit {
	<-p.done
	return Exit{p.status}
}

// Signal signals the process, unless it has ended.
func (p *Process) Signal(sig syscall.Signal) {
	reaping.RLock()
	defer reaping.RUnlock()
	select {
	case <-p.done:
	default:
		_ = syscall.Kill(int(p.ID), sig) // fails only if it has changed its user
	}
}

var adopt = sync.OnceFunc(func() {
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) // never fails since Linux 3.4
	inherited = slices.DeleteFunc(procfs.Others(), func(pid int) bool { return !isChild(pid) })
	keepWatch()
})

func reap() {
	reaping.Lock()
	defer reaping.Unlock()
	for {
		var status syscall.WaitStatus
		pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG|syscall.WUNTRACED, nil)
		if pid <= 0 {
			return
		}
		known, ok := children.Load(pid)
		if !ok {
			continue
		}
		p := known.(*Process)
		if status.Stopped() {
			select {
			case p.stops <- struct{}{}:
			default:
			}
			continue
		}
		children.Delete(pid)
		p.status = status
		close(p.done)
	}
}
