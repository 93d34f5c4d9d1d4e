package fuse

import (
	"os"

	"golang.org/x/sys/unix"
)

// tell writes a line where processes send their errors, once to each such place.
func tell(line string, processes ...caller) {
	told := map[string]bool{}
	for _, c := range processes {
		if name, _ := os.Readlink(c.path("fd/2")); !told[name] {
			told[name] = true
			promptly(func() string { // it may be a full pipe, or on storage that has stalled
				if fd, err := c.stderr(); err == nil {
					_, _ = unix.Write(fd, []byte(line+"\n")) // the node's log has it too
					_ = unix.Close(fd)
				}
				return ""
			})
		}
	}
}

// stderr returns a copy of a process's descriptor, which shares its position. That takes the right to trace it.
// Without that, the same file is opened again.
func (c caller) stderr() (int, error) {
	if process, err := unix.PidfdOpen(int(c), 0); err == nil {
		defer unix.Close(process)
		if fd, err := unix.PidfdGetfd(process, unix.Stderr, 0); err == nil {
			return fd, nil
		}
	}
	if link, err := os.Lstat(c.path("fd/2")); err != nil || link.Mode()&0o200 == 0 { // it could be a file of input
		return 0, unix.EBADF
	}
	return unix.Open(c.path("fd/2"), unix.O_WRONLY|unix.O_APPEND|unix.O_NONBLOCK|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
}
