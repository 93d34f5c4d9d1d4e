package workload

import (
	"errors"
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A caller makes one rank's system calls, times them and keeps its result.
//
// The calls are raw: a rank has one goroutine, and telling the scheduler about each
// call would cost more thread wake-ups than the file system under test does.
type caller struct {
	Result
	top string
	// path is the latest path, with top before it and a zero byte after it.
	path []byte
}

// call makes a system call whose second argument is a pointer.
func (c *caller) call(trap uintptr, fd int, p unsafe.Pointer, a3, a4 uintptr) (int, error) {
	start := time.Now()
	for {
		n, _, errno := unix.RawSyscall6(trap, uintptr(fd), uintptr(p), a3, a4, 0, 0)
		if errno == unix.EINTR {
			continue
		}
		took := c.timed(start)
		switch {
		case trap == unix.SYS_PREAD64:
			c.Calls.Read.Record(took)
		case trap == unix.SYS_OPENAT && errno == unix.ENOENT:
			c.Calls.Miss.Record(took)
		case trap == unix.SYS_OPENAT:
			c.Calls.Open.Record(took)
		}
		if errno != 0 {
			return 0, errno
		}
		return int(n), nil
	}
}

// timed notes a call that has just ended, and returns how long it took.
func (c *caller) timed(start time.Time) time.Duration {
	took := time.Since(start)
	c.SlowestCall = max(c.SlowestCall, took)
	return took
}

func (c *caller) open(name string) (int, error) {
	c.path = append(append(append(append(c.path[:0], c.top...), '/'), name...), 0)
	return c.call(unix.SYS_OPENAT, unix.AT_FDCWD, unsafe.Pointer(&c.path[0]), unix.O_RDONLY|unix.O_CLOEXEC, 0)
}

func (c *caller) read(fd int, p []byte, off int64) ([]byte, error) {
	n, err := c.call(unix.SYS_PREAD64, fd, unsafe.Pointer(&p[0]), uintptr(len(p)), uintptr(off))
	return p[:n], err
}

func (c *caller) close(fd int) { _, _ = c.call(unix.SYS_CLOSE, fd, nil, 0, 0) }

// failed records an error on a path that exists. Being told that it does not is a wrong answer.
func (c *caller) failed(name string, err error) {
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) {
		c.wrong(name, err)
		return
	}
	c.Add(Failure(fmt.Errorf("%q: %w", name, err)))
}

func (c *caller) wrong(name string, err error) {
	c.Add(Result{Wrong: 1, FirstWrong: fmt.Sprintf("%q: %v", name, err)})
}
