package procfs

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// A Descriptor is where a process has a file open. Its Device is 0 if only the process is known.
type Descriptor struct {
	Process Thread
	Number  int32
	Device  uint64
}

// Locking returns the descriptor by which c, a thread of process, is calling fcntl for a lock.
// It also reports whether that lock is the open file's, and not the process's.
func (c Thread) Locking(process Thread) (_ Descriptor, ofOpenFile bool) {
	call := c.Call()
	if call.Number != unix.SYS_FCNTL {
		return Descriptor{Process: process}, false
	}
	number, command := int32(call.Args[0]), int32(call.Args[1])
	return Descriptor{process, number, Device(unix.AT_FDCWD, c.Path(fmt.Sprint("fd/", number)))},
		command == unix.F_OFD_GETLK || command == unix.F_OFD_SETLK || command == unix.F_OFD_SETLKW
}

// MayHold reports false if d is seen to be no longer open on the file with that inode number. It asks no file system anything.
func (d Descriptor) MayHold(ino uint64) bool {
	mayBe := func(link string) bool {
		var s unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &s)
		return err == nil && s.Ino == ino && (d.Device == 0 || d.Device == unix.Mkdev(s.Dev_major, s.Dev_minor))
	}
	if d.Device != 0 && mayBe(d.Process.Path(fmt.Sprint("fd/", d.Number))) {
		return true
	}
	if _, err := os.Readlink(d.Process.Path("exe")); errors.Is(err, os.ErrPermission) {
		return !d.Process.hasEnded()
	}
	return d.Device == 0 && slices.ContainsFunc(Descriptors(int(d.Process)), mayBe)
}

func (c Thread) hasEnded() bool {
	return slices.Contains([]string{"", "Z", "X"}, StatusOf(int(c)).State())
}
