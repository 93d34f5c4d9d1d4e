package fuse

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A thread that finds a page already being read waits for it in the kernel, and makes no request. Its call
// may be older than that of the request's own thread, and must end in time too. Only /proc shows it.

// A waiter is a thread that sleeps in a read of a range of a file.
type waiter struct {
	file string
	// ino is the file's inode number, or 0 before Linux 5.14.
	ino        uint64
	start, end uint64
}

// reads reports whether w's file is n, in the mount at prefix or in place. Hard links share n, which knows only one of their paths.
func (w waiter) reads(n *inode, prefix string, inPlace []string) bool {
	if w.ino != 0 && strings.HasPrefix(w.file, prefix+"/") {
		return w.ino == n.identity.number
	}
	return w.file == n.path() || w.file == prefix+n.path() || w.ino != 0 && w.ino == n.identity.number && job.WithinAny(w.file, inPlace)
}

// A look is the latest at all threads. Requests run out of time together, and share it.
type look[T any] struct {
	mu    sync.Mutex // guards the rest
	ended time.Time
	found T
}

// within returns what find has found, no longer ago than fresh.
func (l *look[T]) within(fresh time.Duration, find func() T) T {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.ended) > fresh {
		l.found, l.ended = find(), time.Now()
	}
	return l.found
}

// waiters is what /proc shows of the reads that wait in the kernel.
type waiters struct {
	// find is findWaiters, but in tests on a simulated clock.
	find   func() []waiter
	latest look[[]waiter]
}

// earliest returns where the longest call began that may be waiting for q's pages, or else where q does.
// It goes by a look that is younger than fresh.
func (ws *waiters) earliest(q question, prefix string, inPlace []string, fresh time.Duration) uint64 {
	start := q.off
	for _, w := range ws.latest.within(fresh, ws.find) {
		if w.reads(q.inode, prefix, inPlace) && w.start < start && q.off < w.end && q.off-w.start <= longestRead {
			start = w.start
		}
	}
	return start
}

func findWaiters() (found []waiter) {
	var looks sync.WaitGroup
	var mu sync.Mutex // guards found
	for _, c := range sleepers() {
		looks.Go(func() {
			call := parseCall(c.file("syscall"))
			if start, isRead := c.startOf(call); isRead {
				file, _ := os.Readlink(c.path(fmt.Sprint("fd/", call.args[0])))
				w := waiter{file: file, start: start, end: start + call.readLength()}
				_, ino, _ := strings.Cut(c.file(fmt.Sprint("fdinfo/", call.args[0])), "\nino:")
				_, _ = fmt.Sscan(ino, &w.ino)
				mu.Lock()
				defer mu.Unlock()
				found = append(found, w)
			}
		})
	}
	looks.Wait()
	return found
}

// sleepers returns the user's threads that are in an uninterruptible sleep. It looks on all cores, since
// one thread takes seconds over a crowded machine, and that time comes on top of a deadline.
func sleepers() []caller {
	processes, _ := filepath.Glob("/proc/[0-9]*")
	found := make([][]caller, runtime.GOMAXPROCS(0))
	var looks sync.WaitGroup
	var taken atomic.Int64
	for core := range found {
		looks.Go(func() {
			for i := taken.Add(1); i <= int64(len(processes)); i = taken.Add(1) {
				pid, _ := strconv.Atoi(filepath.Base(processes[i-1]))
				found[core] = append(found[core], sleepersOf(caller(pid))...)
			}
		})
	}
	looks.Wait()
	return slices.Concat(found...)
}

// sleepersOf finds none in another user's process, which cannot enter the mount. It reads
// only status files, which unlike the rest never wait for a lock.
func sleepersOf(process caller) (found []caller) {
	status := procfs.StatusOf(int(process))
	if status.Number("Uid") != os.Getuid() {
		return nil
	}
	threads, _ := os.ReadDir(process.path("task"))
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		c, its := caller(id), status
		if c != process {
			its = procfs.StatusOf(id)
		}
		if its.State() == "D" {
			found = append(found, c)
		}
	}
	return found
}

// readLength returns how much a read asks for, or what one usually does if its buffers are scattered.
func (s systemCall) readLength() uint64 {
	if s.number == unix.SYS_READ || s.number == unix.SYS_PREAD64 {
		return s.args[2]
	}
	return usualRead
}
