package procfs

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// bytesTouched returns how much of a file a call may need that does not show where it began. It copies from a descriptor, or uses a mapping.
func (s SystemCall) bytesTouched() (length uint64, known bool) {
	switch s.Number {
	case PageFault:
		return 0, true
	case unix.SYS_MMAP, unix.SYS_MLOCK, unix.SYS_MLOCK2:
		return s.Args[1], true
	case unix.SYS_MADVISE:
		return s.Args[1], s.Args[2] == unix.MADV_POPULATE_READ || s.Args[2] == unix.MADV_POPULATE_WRITE
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_SENDTO:
		return s.Args[2], true
	case unix.SYS_SENDFILE:
		return s.Args[3], true
	case unix.SYS_COPY_FILE_RANGE:
		return s.Args[4], true
	}
	return 0, false
}

// StartOf returns the offset at which c's call began, and reports whether that is a read.
func (c Thread) StartOf(call SystemCall) (start uint64, isRead bool) {
	if call.Number == unix.SYS_PREADV2 && int64(call.Args[3]) == -1 {
		call.Number = unix.SYS_READV
	}
	switch call.Number {
	case unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2:
		return call.Args[3], true
	case unix.SYS_READ, unix.SYS_READV: // the position moves only when the call ends
		_, err := fmt.Sscanf(c.file(fmt.Sprint("fdinfo/", call.Args[0])), "pos: %d", &start)
		return start, err == nil
	}
	return 0, false
}

// MayHaveBytesBefore reports whether c's call, which has come to off in a file, may be a read that began before that.
// A call that is not known here may be one: AIO, io_uring, or a 32-bit program's. Of a hidden one nothing is known.
// Those who call sendfile or splice must expect a short count, and get the error from their next call.
func (c Thread) MayHaveBytesBefore(off uint64) bool {
	call := c.Call()
	if start, isRead := c.StartOf(call); isRead {
		return start < off
	}
	_, isKnown := call.bytesTouched()
	return off > 0 && !isKnown && !call.NamesPath() && call.Number != unix.SYS_SPLICE && call.Number != UnknownCall
}

// RangeOf returns the part of a file that c's call needs, and reports whether the call tells that.
func (c Thread) RangeOf(call SystemCall) (start, length uint64, told bool) {
	if call.Number == unix.SYS_READ || call.Number == unix.SYS_PREAD64 {
		start, _ = c.StartOf(call)
		return start, call.Args[2], true
	}
	return call.mappedRange(func() string { return c.file("maps") })
}

// mappedRange is rangeOf for a call that uses a mapping. It may ask for its process's maps.
func (s SystemCall) mappedRange(maps func() string) (start, length uint64, told bool) {
	if length, told = s.bytesTouched(); told {
		switch s.Number {
		case unix.SYS_MMAP:
			return s.Args[5], length, true
		case unix.SYS_MADVISE, unix.SYS_MLOCK, unix.SYS_MLOCK2:
			return mappedAt(maps(), s.Args[0], length)
		case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_SENDTO:
			return mappedAt(maps(), s.Args[1], length)
		}
	}
	return 0, 0, false
}

// mappedAt returns the part of a file that some memory shows, up to the end of its first mapping. See proc_pid_maps(5).
func mappedAt(maps string, address, size uint64) (start, length uint64, found bool) {
	for line := range strings.Lines(maps) {
		var from, to, ino uint64
		var rights, disk string
		if _, err := fmt.Sscanf(line, "%x-%x %s %x %s %d", &from, &to, &rights, &start, &disk, &ino); err == nil && from <= address && address < to {
			return start + address - from, min(size, to-address), ino != 0
		}
	}
	return 0, 0, false
}

// MayAwaitPage reports whether c may be waiting for a read of one page of the file with that inode number,
// which it may also have only announced. One that waits sleeps until it has the answer, though a signal may wake it once.
func (c Thread) MayAwaitPage(ino uint64) bool {
	const mostSleeps = 8
	sleeps := func() int { return StatusOf(int(c)).Number("voluntary_ctxt_switches") }
	for first := sleeps(); c.MayAwaitReply(); {
		before := sleeps()
		if before > first+mostSleeps || c.needsNoPage(c.Call(), ino) || !c.MayAwaitReply() {
			return false
		}
		if sleeps() == before { // so both looks were at one call
			return true
		}
	}
	return false
}

// lookingCalls reach a file system, but for no content. Close, fstat and lseek are left out,
// since on amd64 they have the numbers of a 32-bit program's read, open and creat.
var lookingCalls = append(map[string][]int{"amd64": {4, 6, 21, 89}}[runtime.GOARCH], // stat, lstat, access, readlink
	unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_READLINKAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2,
	unix.SYS_GETDENTS64, unix.SYS_CHDIR, unix.SYS_STATFS, unix.SYS_FCNTL, unix.SYS_FLOCK)

// onlyLooks reports whether a call reads no file. An overlay copies one that is opened to be changed.
func (s SystemCall) onlyLooks() bool {
	switch s.Number {
	case unix.SYS_OPENAT:
		return s.Args[2]&(unix.O_ACCMODE|unix.O_TRUNC) == unix.O_RDONLY
	case unix.SYS_IOCTL: // isatty, which Python asks of each file that it opens
		return slices.Contains([]uint32{unix.TCGETS, unix.TCGETS2}, uint32(s.Args[1]))
	}
	return slices.Contains(lookingCalls, s.Number)
}

// needsNoPage reports whether c's call is seen to need no page of that file. A call also needs the pages that hold its
// arguments, so the file must not be mapped.
func (c Thread) needsNoPage(call SystemCall, ino uint64) bool {
	mayBeIt := func(shown uint64) bool { return uint32(shown) == uint32(ino) } // an overlay puts its layer in the top bits
	if _, isRead := c.StartOf(call); isRead {
		if _, read := c.OpenFile(call.Args[0]); read == 0 || mayBeIt(read) {
			return false
		}
	} else if !call.onlyLooks() {
		return false
	}
	maps := c.file("maps")
	for word := range strings.FieldsSeq(maps) {
		if mapped, err := strconv.ParseUint(word, 10, 64); err == nil && word[0] != '0' && mayBeIt(mapped) { // an offset starts with zeros
			return false
		}
	}
	return maps != ""
}

// OpenFile returns the path of a file that c has open, and its inode number, or 0 before Linux 5.14.
func (c Thread) OpenFile(fd uint64) (path string, ino uint64) {
	path, _ = os.Readlink(c.Path(fmt.Sprint("fd/", fd)))
	_, number, _ := strings.Cut(c.file(fmt.Sprint("fdinfo/", fd)), "\nino:")
	_, _ = fmt.Sscan(number, &ino)
	return path, ino
}
