package proc

import (
	"os"

	"golang.org/x/sys/unix"
)

// These are for pidfds and timerfds, which become readable when their event has come.

// AwaitReadable waits, with no thread of its own, until a non-blocking file is readable. It
// reports false if the file is closed first.
func AwaitReadable(f *os.File) bool {
	raw, err := f.SyscallConn()
	return err == nil && raw.Read(isReadable) == nil
}

// Pending reports whether f is open, and not readable.
func Pending(f *os.File) (pending bool) {
	if raw, err := f.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { pending = !isReadable(fd) })
	}
	return pending
}

func isReadable(fd uintptr) bool {
	for {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); err != unix.EINTR {
			return n > 0
		}
	}
}
