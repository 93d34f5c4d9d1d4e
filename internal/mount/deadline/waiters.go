package deadline

import (
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A thread that finds a page already being read waits for it in the kernel, and makes no request. Its call
// may be older than that of the request's own thread, and must end in time too. Only /proc shows it.

// A Waiter is a thread that sleeps in a read of a range of a file.
type Waiter struct {
	file string
	// ino is the file's inode number, or 0 before Linux 5.14.
	ino        uint64
	start, end uint64
}

// reads reports whether w's file is n, in the mount at prefix or in place. Hard links share n, which knows only one of their paths.
func (w Waiter) reads(n ask.Inode, prefix string, inPlace []string) bool {
	if w.ino != 0 && strings.HasPrefix(w.file, prefix+"/") {
		return w.ino == n.Number()
	}
	return w.file == n.Path() || w.file == prefix+n.Path() || w.ino != 0 && w.ino == n.Number() && job.WithinAny(w.file, inPlace)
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

// earliestWaiter returns where the longest call began that may be waiting for q's pages, or else where q does.
func (t *Tracker) earliestWaiter(q ask.Question) uint64 {
	start := q.Off
	for _, w := range t.latestWaiters.within(t.tick()/2, t.Callers.Waiters) {
		if w.reads(q.Inode, t.Dir, t.InPlace) && w.start < start && q.Off < w.end && q.Off-w.start <= longestRead {
			start = w.start
		}
	}
	return start
}

func findWaiters() (found []Waiter) {
	var looks sync.WaitGroup
	var mu sync.Mutex // guards found
	for _, c := range procfs.Sleepers() {
		looks.Go(func() {
			call := c.CallNow()
			if start, isRead := c.StartOf(call); isRead {
				w := Waiter{start: start, end: start + readLength(call)}
				w.file, w.ino = c.OpenFile(call.Args[0])
				mu.Lock()
				defer mu.Unlock()
				found = append(found, w)
			}
		})
	}
	looks.Wait()
	return found
}

// readLength returns how much a read asks for, or what one usually does if its buffers are scattered.
func readLength(s procfs.SystemCall) uint64 {
	if s.Number == unix.SYS_READ || s.Number == unix.SYS_PREAD64 {
		return s.Args[2]
	}
	return usualRead
}
