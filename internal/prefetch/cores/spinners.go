package cores

import (
	"bytes"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
)

const (
	// tick is how often a searcher's core is looked up.
	tick = time.Millisecond
	// A search has ended after quietTicks with no miss.
	quietTicks = 4
)

// Spinners is the mount process's end of the process that keeps cores awake. That starts with the first
// search, and ends with the mount process. Spinners follow one thread at a time, and are safe for concurrent use.
type Spinners struct {
	// ranks returns how many the node has. No more cores than that are kept awake.
	ranks func() int
	board func() (*board, error)
	// thread is followed, unless it is 0. It was last seen on core, unless that is negative.
	thread atomic.Uint32
	core   atomic.Int32
	// missed says that it has missed since the last tick.
	missed atomic.Bool
}

// NewSpinners returns the spinners of a node whose cores are the job's own. Its prefix only shows in their command line.
func NewSpinners(prefix string, ranks func() int) *Spinners {
	s := &Spinners{ranks: ranks, board: sync.OnceValues(func() (*board, error) { return startSpinners(prefix) })}
	s.core.Store(-1)
	return s
}

func startSpinners(prefix string) (*board, error) {
	fd, err := unix.MemfdCreate("spinners", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	memory := os.NewFile(uintptr(fd), "spinners")
	b, err := mapBoard(memory)
	go func() {
		defer memory.Close()
		process := exec.Command("/proc/self/exe", Command, "--", prefix)
		process.Stdin, process.SysProcAttr = memory, &unix.SysProcAttr{Pdeathsig: unix.SIGKILL, Setsid: true}
		runtime.LockOSThread() // the signal comes when this thread ends
		defer runtime.UnlockOSThread()
		slog.Debug("cores are no longer kept awake", "because", process.Run())
	}()
	return b, err
}

// follow notes a miss of a searcher that may run on the allowed cores. It does not wait.
func (s *Spinners) follow(thread uint32, allowed *unix.CPUSet) {
	switch {
	case s == nil || thread == 0:
	case s.thread.Load() == thread:
		s.missed.Store(true)
	case s.thread.CompareAndSwap(0, thread):
		go s.keepAwake(thread, *allowed)
	}
}

// coreOf returns the core of a thread whose others are kept awake.
func (s *Spinners) coreOf(thread uint32) (core int, followed bool) {
	if s == nil || s.thread.Load() != thread {
		return 0, false
	}
	core = int(s.core.Load())
	return core, core >= 0
}

// keepAwake lasts as long as a thread's search. It is not the reader's work, since
// /proc may wait for a lock that the thread holds while it waits for the reader.
func (s *Spinners) keepAwake(thread uint32, allowed unix.CPUSet) {
	defer s.thread.Store(0)
	defer s.core.Store(-1)
	stat, err := unix.Open(procfs.Thread(thread).StatPath(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		defer unix.Close(stat)
	}
	// One idle core is enough for Linux to move the thread, so it is all or none.
	spin := err == nil && areOwn(&allowed) && allowed.Count()-1 <= s.ranks()
	for quiet := 0; quiet < quietTicks; quiet++ {
		if spin {
			core := lastCore(stat)
			if b, err := s.board(); err == nil && core >= 0 && allowed.IsSet(core) {
				b.renew(allowed, core)
				s.core.Store(int32(core))
			}
		}
		if time.Sleep(tick); s.missed.Swap(false) {
			quiet = -1
		}
	}
}

// lastCore returns the core on which a thread ran last, from its stat file, or -1. See proc_pid_stat(5).
func lastCore(stat int) int {
	const fieldsBefore = 36 // and after the name
	var buf [1024]byte
	n, _ := unix.Pread(stat, buf[:], 0)
	text, skipped := buf[:max(n, 0)], 0
	for field := range bytes.FieldsSeq(text[bytes.LastIndexByte(text, ')')+1:]) {
		if skipped++; skipped > fieldsBefore {
			core, _ := strconv.Atoi(string(field))
			return core
		}
	}
	return -1
}
