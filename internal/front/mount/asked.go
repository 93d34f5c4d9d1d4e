package mount

import (
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"
)

// PathAskedBy returns the path that a thread's system call names, or "" if that is hidden.
func PathAskedBy(thread int) string { return caller(thread).askedPath() }

// OpenFlagsOf returns those with which a thread is opening a file, or 0 if it is not seen to.
func OpenFlagsOf(thread int) (flags uint64) {
	switch call := caller(thread).call(); call.number {
	case unix.SYS_OPENAT:
		return call.args[2]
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
