package mount

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"
)

// about returns one of a thread's files in /proc, or nothing if that is hidden.
func about(thread uint32, name string) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", thread, name))
	return string(text)
}

// creating reports whether a thread that waits for a lookup is about to make that
// name. The kernel refuses writes without telling a read-only file system, and this
// lookup is the only sign of one. It is false where /proc hides the thread's call.
func creating(thread uint32) bool {
	var call int
	var dir, name, flags uint64
	if _, err := fmt.Sscan(about(thread, "syscall"), &call, &dir, &name, &flags); err != nil {
		return false
	}
	return call == unix.SYS_OPENAT && flags&unix.O_CREAT != 0 || slices.Contains(makingCalls, call)
}

// makingCalls look a name up in order to make it. The last is mkdir itself, which
// newer architectures do not have.
var makingCalls = []int{unix.SYS_MKDIRAT, unix.SYS_MKNODAT, cmp.Or(map[string]int{"amd64": 83}[runtime.GOARCH], unix.SYS_MKDIRAT)}
