package fuse

import (
	"encoding/binary"
	"os"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// PathAskedBy returns the path that a thread's system call names, or "" if that is hidden.
func PathAskedBy(thread int) string { return caller(thread).askedPath() }

// GroupsOf returns a thread's supplementary groups.
func GroupsOf(thread int) (groups []int) {
	for word := range strings.FieldsSeq(caller(thread).status("Groups")) {
		group, _ := strconv.Atoi(word) // the kernel wrote it
		groups = append(groups, group)
	}
	return groups
}

// AsksOnlyOfLinks reports whether a thread is seen in a call that asks nothing of a directory which it has looked up, but must read a symlink.
func AsksOnlyOfLinks(thread int) bool {
	const oldReadlink = 89 // on amd64
	switch call := caller(thread).call(); call.number {
	case unix.SYS_READLINKAT:
		return true
	case oldReadlink:
		return runtime.GOARCH == "amd64"
	default:
		return openFlags(thread, call)&(unix.O_PATH|unix.O_NOFOLLOW) == unix.O_PATH
	}
}

// AsksNothing reports whether a thread is seen in a call that can succeed with no more than a lookup, whatever that has found.
func AsksNothing(thread int) bool {
	call := caller(thread).call()
	if call.number == unix.SYS_STATX {
		return call.args[2]&unix.AT_STATX_DONT_SYNC != 0
	}
	return openFlags(thread, call)&(unix.O_PATH|unix.O_NOFOLLOW) == unix.O_PATH|unix.O_NOFOLLOW
}

// openFlags returns 0 for a call that opens nothing.
func openFlags(thread int, call systemCall) (flags uint64) {
	switch call.number {
	case unix.SYS_OPENAT:
		flags = call.args[2]
	case unix.SYS_OPENAT2:
		how := promptly(func() string {
			word := make([]byte, binary.Size(uint64(0)))
			if memory, err := os.Open(caller(thread).path("mem")); err == nil {
				defer memory.Close()
				_, _ = memory.ReadAt(word, int64(call.args[2])) // it may have been killed
			}
			return string(word)
		})
		_, _ = binary.Decode([]byte(how), binary.NativeEndian, &flags) // or /proc was too slow
	}
	return flags
}
