package procfs

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// AsksOnlyOfLinks reports whether c is seen in a call that asks nothing of a directory which it has looked up, but must read a symlink.
func (c Thread) AsksOnlyOfLinks() bool {
	const oldReadlink = 89 // on amd64
	switch call := c.Call(); call.Number {
	case unix.SYS_READLINKAT:
		return true
	case oldReadlink:
		return runtime.GOARCH == "amd64"
	default:
		return c.openFlags(call)&(unix.O_PATH|unix.O_NOFOLLOW) == unix.O_PATH
	}
}

// AsksNothing reports whether c is seen in a call that can succeed with no more than a lookup, whatever that has found.
func (c Thread) AsksNothing() bool {
	call := c.Call()
	if call.Number == unix.SYS_STATX {
		return call.Args[2]&unix.AT_STATX_DONT_SYNC != 0
	}
	return c.openFlags(call)&(unix.O_PATH|unix.O_NOFOLLOW) == unix.O_PATH|unix.O_NOFOLLOW
}

// Opens reports whether c is seen in a call that opens a file to read or write it, and not only its path or as a directory.
func (c Thread) Opens() bool {
	const oldOpen, oldCreat, notForContent = 2, 85, unix.O_PATH | unix.O_DIRECTORY // on amd64
	switch call := c.Call(); call.Number {
	case unix.SYS_OPENAT, unix.SYS_OPENAT2:
		return c.openFlags(call)&notForContent == 0
	case oldOpen:
		return runtime.GOARCH == "amd64" && call.Args[1]&notForContent == 0
	default:
		return runtime.GOARCH == "amd64" && call.Number == oldCreat
	}
}

// FollowsLastLink reports whether c's call is an open or a stat that would follow a symlink at the end of its path.
func (c Thread) FollowsLastLink(call SystemCall) bool {
	const oldOpen, oldStat, oldCreat = 2, 4, 85 // on amd64
	switch call.Number {
	case unix.SYS_OPENAT, unix.SYS_OPENAT2:
		return c.openFlags(call)&unix.O_NOFOLLOW == 0
	case unix.SYS_NEWFSTATAT:
		return call.Args[3]&unix.AT_SYMLINK_NOFOLLOW == 0
	case unix.SYS_STATX:
		return call.Args[2]&unix.AT_SYMLINK_NOFOLLOW == 0
	case oldOpen:
		return runtime.GOARCH == "amd64" && call.Args[1]&unix.O_NOFOLLOW == 0
	default:
		return runtime.GOARCH == "amd64" && (call.Number == oldStat || call.Number == oldCreat)
	}
}

// openFlags returns 0 for a call that opens nothing.
func (c Thread) openFlags(call SystemCall) (flags uint64) {
	switch call.Number {
	case unix.SYS_OPENAT:
		flags = call.Args[2]
	case unix.SYS_OPENAT2:
		flags, _ = c.wordAt(call.Args[2])
	}
	return flags
}

// A SystemCall is what a caller waits in.
type SystemCall struct {
	Number int
	Args   [6]uint64
}

// Numbers that stand for no system call.
const (
	PageFault = -1
	// UnknownCall is for a thread that is running, or that this process may not trace.
	UnknownCall = -2
)

// CallNow returns the call that c is in at this moment.
func (c Thread) CallNow() SystemCall { return ParseCall(c.file("syscall")) }

// Call returns the call that c is in, once it has gone to sleep.
func (c Thread) Call() SystemCall { return callOnceAsleep(c.file, Patience) }

func callOnceAsleep(file func(name string) string, patience time.Duration) SystemCall {
	text := file("syscall")
	// A request can get here before its thread has gone to sleep.
	for start := time.Now(); text == "running\n" && time.Since(start) < patience; text = file("syscall") {
		time.Sleep(time.Millisecond)
	}
	return ParseCall(text)
}

// Glance is call for a thread that may well have gone on with its work, as one does that reads ahead.
func (c Thread) Glance() SystemCall {
	text := c.file("syscall")
	if text == "running\n" {
		time.Sleep(time.Millisecond)
		text = c.file("syscall")
	}
	return ParseCall(text)
}

// ParseCall parses the text of a syscall file.
func ParseCall(text string) SystemCall {
	// A worker of io_uring has no stack or code, and the registers of whichever call its maker was in.
	if strings.HasSuffix(text, " 0x0 0x0\n") {
		return SystemCall{Number: unix.SYS_IO_URING_ENTER}
	}
	s := SystemCall{Number: UnknownCall}
	_, _ = fmt.Sscan(text, &s.Number, &s.Args[0], &s.Args[1], &s.Args[2], &s.Args[3], &s.Args[4], &s.Args[5]) // as many as there are
	return s
}

// Creates reports whether a call looks a name up in order to make it. The kernel refuses
// writes without telling a read-only file system, and that lookup is the only sign of one.
func (s SystemCall) Creates() bool {
	return s.Number == unix.SYS_OPENAT && s.Args[2]&unix.O_CREAT != 0 || slices.Contains(makingCalls, s.Number)
}

// The last of makingCalls is mkdir itself, which newer architectures do not have.
var makingCalls = []int{unix.SYS_MKDIRAT, unix.SYS_MKNODAT, cmp.Or(map[string]int{"amd64": 83}[runtime.GOARCH], unix.SYS_MKDIRAT)}

// twoPathCalls are link and rename. The numbers are those of the older forms, which not every architecture has.
var twoPathCalls = append(map[string][]int{"amd64": {82, 86, 264}, "arm64": {38}}[runtime.GOARCH], unix.SYS_LINKAT, unix.SYS_RENAMEAT2)

// Populates reports whether a call brings in the pages of a mapping. Linux has it try a page that fails again and again.
func (s SystemCall) Populates() bool {
	return slices.Contains([]int{unix.SYS_MMAP, unix.SYS_MREMAP, unix.SYS_MLOCK, unix.SYS_MLOCK2, unix.SYS_MLOCKALL}, s.Number)
}

// ReadsUntold reports whether a call reads a range that its arguments do not show.
func (s SystemCall) ReadsUntold() bool {
	return slices.Contains([]int{unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE, unix.SYS_IO_URING_ENTER}, s.Number)
}

// MayStat reports whether a call may be stat, by which Python tries each directory of its search path.
func (s SystemCall) MayStat() bool {
	const oldStat = 4
	return s.Number == UnknownCall || s.Number == unix.SYS_NEWFSTATAT && s.Args[3]&unix.AT_SYMLINK_NOFOLLOW == 0 || runtime.GOARCH == "amd64" && s.Number == oldStat
}

// Writes reports whether a call opens a file for writing, or makes a name.
func (s SystemCall) Writes() bool {
	const oldOpen, oldCreat, oldMknod = 2, 85, 133
	toWrite := func(flags uint64) bool { return flags&unix.O_PATH == 0 && flags&unix.O_ACCMODE != unix.O_RDONLY }
	if runtime.GOARCH == "amd64" && (s.Number == oldOpen && toWrite(s.Args[1]) || slices.Contains([]int{oldCreat, oldMknod}, s.Number)) {
		return true
	}
	return s.Number == unix.SYS_OPENAT && toWrite(s.Args[2]) || s.MakesSymlink() || slices.Contains(makingCalls, s.Number)
}

// MakesSymlink reports whether a call is symlink or symlinkat.
func (s SystemCall) MakesSymlink() bool {
	const oldSymlink = 88
	return s.Number == unix.SYS_SYMLINKAT || runtime.GOARCH == "amd64" && s.Number == oldSymlink
}

// MakesLink reports whether a call is link or linkat.
func (s SystemCall) MakesLink() bool {
	const oldLink = 86
	return s.Number == unix.SYS_LINKAT || runtime.GOARCH == "amd64" && s.Number == oldLink
}
