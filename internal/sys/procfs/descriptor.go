package procfs

import (
	"fmt"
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

// IsOn reports whether d is seen to be open on the file with that inode number. It asks no file system anything.
func (d Descriptor) IsOn(ino uint64) bool {
	if d.Device == 0 {
		return false
	}
	device, found := fileAt(d.Process.Path(fmt.Sprint("fd/", d.Number)))
	return device == d.Device && found == ino
}

// fileAt returns zeros if the descriptor is closed or hidden.
func fileAt(link string) (device, ino uint64) {
	var s unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &s)
	return unix.Mkdev(s.Dev_major, s.Dev_minor), s.Ino
}

// OpenFiles has the inode numbers that each process had open when it was first asked about.
type OpenFiles map[Thread]map[uint64]bool

// MayHold reports false if d is seen to be no longer open on the file with that inode number. It asks no file system anything.
func (o OpenFiles) MayHold(d Descriptor, ino uint64) bool {
	switch {
	case d.IsOn(ino):
		return true
	case d.Process.IsHidden():
		return !d.Process.hasEnded()
	case d.Device != 0:
		return false
	}
	if o[d.Process] == nil {
		o[d.Process] = map[uint64]bool{}
		for _, link := range Descriptors(int(d.Process)) {
			_, open := fileAt(link)
			o[d.Process][open] = true
		}
	}
	return o[d.Process][ino]
}

func (c Thread) hasEnded() bool {
	return slices.Contains([]string{"", "Z", "X"}, StatusOf(int(c)).State())
}
