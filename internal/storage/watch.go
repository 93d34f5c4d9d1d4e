package storage

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A mountWatch keeps a mountTable current.
type mountWatch struct {
	// latest is table, as of the last call of current.
	latest atomic.Pointer[mountTable]

	mu sync.Mutex // guards all below
	fd int        // signals each change of the kernel's table
	// The kernel's table at the start and now, and the latter as the job's description has it.
	first, kernel, table mountTable
	covers               []string // see listMounts
	described            description
	stale                bool
	broken               error
}

func watchMounts(d description) *mountWatch {
	w := &mountWatch{described: d, stale: true}
	// Not os.Open, whose poller would swallow the signals.
	fd, err := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if w.fd = fd; err != nil {
		w.broken = fmt.Errorf("opening /proc/self/mountinfo: %w", err)
	}
	_, _ = w.current() // the next use tries again, and reports
	return w
}

func (w *mountWatch) current() (mountTable, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.broken != nil {
		return nil, hopeless{w.broken}
	}
	if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(w.fd), Events: unix.POLLPRI}}, 0); n != 0 || w.stale {
		infos, covers, err := listMounts()
		if w.stale = err != nil; w.stale {
			return nil, err
		}
		table := newMountTable(infos, w.kernel)
		if w.first == nil {
			w.first = table
		}
		w.kernel, w.table, w.covers = table, w.described.apply(w.first, table), covers
		w.latest.Store(new(w.table))
	}
	return w.table, nil
}

func (w *mountWatch) close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.broken != nil {
		return nil
	}
	w.broken = os.ErrClosed
	return unix.Close(w.fd)
}
