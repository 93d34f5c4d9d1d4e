package procfs

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Holds reports whether p has a file, a mapping or its working directory on the file system
// that is mounted at point, by whichever of its mounts. It asks no file system anything.
func (p ID) Holds(point string) bool { return p.HoldsDevice(Device(unix.AT_FDCWD, point)) }

// HoldsDevice is Holds for a file system that Device has returned.
func (p ID) HoldsDevice(device uint64) bool {
	if device == 0 {
		return false
	}
	pid := int(p)
	links := append(Descriptors(pid), Path(pid, "cwd"))
	if slices.ContainsFunc(links, func(link string) bool { return Device(unix.AT_FDCWD, link) == device }) {
		return true
	}
	return strings.Contains(Read(pid, "maps"), fmt.Sprintf(" %02x:%02x ", unix.Major(device), unix.Minor(device)))
}

// Device returns the file system that holds a file, or 0, without asking its server.
func Device(dir int, name string) uint64 {
	var s unix.Statx_t
	_ = unix.Statx(dir, name, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &s) // then it is 0
	return unix.Mkdev(s.Dev_major, s.Dev_minor)
}
