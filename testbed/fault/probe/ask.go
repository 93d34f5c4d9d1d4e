package probe

import (
	"errors"
	"os"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/testbed/fault/record"
)

// Ways to read, beside plain pread.
const (
	direct = "direct"
	mapped = "mmap"
	// touched is mapped, and leaves the pages with the kernel, as the loader does.
	touched = "touch"
)

var pageSize = int64(os.Getpagesize())

var writes = map[string]func(path string) error{
	"open":     func(p string) error { return tryOpen(p, unix.O_WRONLY) },
	"append":   func(p string) error { return tryOpen(p, unix.O_RDWR|unix.O_APPEND) },
	"create":   func(p string) error { return tryOpen(p+".new", unix.O_WRONLY|unix.O_CREAT) },
	"truncate": func(p string) error { return unix.Truncate(p, 0) },
	"unlink":   unix.Unlink,
	"rename":   func(p string) error { return unix.Rename(p, p+".new") },
	"link":     func(p string) error { return unix.Link(p, p+".new") },
	"symlink":  func(p string) error { return unix.Symlink("target", p+".new") },
	"mkdir":    func(p string) error { return unix.Mkdir(p+".new", 0o755) },
	"chmod":    func(p string) error { return unix.Chmod(p, 0o600) },
	"utimes":   func(p string) error { return unix.Utimes(p, nil) },
	"setxattr": func(p string) error { return unix.Setxattr(p, "user.x", []byte("x"), 0) },
}

func tryOpen(path string, flags int) error {
	fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
	if err == nil {
		unix.Close(fd)
	}
	return err
}

// An asker makes one thread's calls.
type asker struct {
	top string
	buf []byte // page-aligned, for O_DIRECT
	// onOverdue is called from another goroutine when a system call is overdue.
	onOverdue func()
	call      record.Call
}

func newAsker(top string) (*asker, error) {
	buf, err := unix.Mmap(-1, 0, maxRead, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	return &asker{top: top, buf: buf}, err
}

func (a *asker) close() { _ = unix.Munmap(a.buf) }

// ask returns question with its answer filled in.
func (a *asker) ask(question record.Call) record.Call {
	a.call = question
	path := a.top + "/" + question.Path
	var err error
	switch question.Op {
	case record.Read:
		err = a.withOpen(path, a.read)
	case record.List:
		err = a.withOpen(path, a.list)
	case record.Stat:
		var st unix.Stat_t
		if err = a.timed(func() error { return unix.Stat(path, &st) }); err == nil {
			a.call.Size, a.call.Mode, a.call.ModTime = st.Size, st.Mode, st.Mtim.Nano()
			a.call.Ino, a.call.Nlink = st.Ino, uint64(st.Nlink) //nolint:unconvert // it has 32 bits on arm64
		}
	case record.Readlink:
		err = a.readlink(path)
	case record.Write:
		err = a.timed(func() error { return writes[question.How](path) })
	}
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		a.call.Err = unix.ErrnoName(errno)
	} else if err != nil {
		a.call.Err = err.Error()
	}
	a.call.End = record.Now()
	return a.call
}

// timed makes one system call. EINTR is an error like any other: a disk never gives it.
func (a *asker) timed(syscall func() error) error {
	start := time.Now()
	defer time.AfterFunc(overdue, a.onOverdue).Stop()
	err := syscall()
	a.call.Longest = max(a.call.Longest, time.Since(start).Round(time.Microsecond).Seconds())
	return err
}

func (a *asker) withOpen(path string, use func(fd int) error) error {
	flags, fd := unix.O_RDONLY|unix.O_CLOEXEC, -1
	if a.call.How == direct {
		flags |= unix.O_DIRECT
	}
	if err := a.timed(func() (err error) { fd, err = unix.Open(path, flags, 0); return err }); err != nil {
		return err
	}
	return errors.Join(use(fd), a.timed(func() error { return unix.Close(fd) }))
}

func (a *asker) read(fd int) (err error) {
	buf := a.buf[:a.call.Length]
	if a.call.How == mapped || a.call.How == touched {
		err = a.readMapped(fd, buf)
	} else {
		err = a.readPlain(fd, buf)
	}
	a.call.Sum = record.SumOf(buf[:a.call.Size])
	if a.call.How == touched {
		return err
	}
	// Or else the kernel would answer the next read, and eviction would never show.
	return errors.Join(err, a.timed(func() error { return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) }))
}

func (a *asker) readPlain(fd int, buf []byte) error {
	for n := -1; n != 0 && a.call.Size < a.call.Length; a.call.Size += int64(n) {
		err := a.timed(func() (err error) {
			n, err = unix.Pread(fd, buf[a.call.Size:], a.call.Offset+a.call.Size)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readMapped takes the page faults in a system call, where SIGBUS is EFAULT. A
// fault in Go code would hold up the whole process at its next garbage collection.
func (a *asker) readMapped(fd int, buf []byte) (err error) {
	var st unix.Stat_t
	if err := a.timed(func() error { return unix.Fstat(fd, &st) }); err != nil || st.Size <= a.call.Offset {
		return err
	}
	data, err := unix.Mmap(fd, a.call.Offset, int(min(a.call.Length, st.Size-a.call.Offset)), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(data) }()
	if err := a.timed(func() error { return unix.Madvise(data, unix.MADV_POPULATE_READ) }); err != nil {
		return err
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil { // a page was dropped again, and could not be read back
			err = unix.EFAULT
		}
	}()
	a.call.Size = int64(copy(buf, data))
	return nil
}

func (a *asker) readlink(path string) error {
	var st unix.Stat_t
	if err := a.timed(func() error { return unix.Lstat(path, &st) }); err != nil {
		return err
	}
	a.call.Size, a.call.Mode = st.Size, st.Mode
	return a.timed(func() error {
		n, err := unix.Readlink(path, a.buf)
		a.call.Sum = record.SumOf(a.buf[:max(n, 0)])
		return err
	})
}

func (a *asker) list(fd int) error {
	var names []string
	for n := -1; n != 0; {
		if err := a.timed(func() (err error) { n, err = unix.Getdents(fd, a.buf); return err }); err != nil {
			return err
		}
		_, _, names = unix.ParseDirent(a.buf[:n], -1, names)
	}
	a.call.Size, a.call.Sum = int64(len(names)), record.SumOfNames(names)
	return nil
}
