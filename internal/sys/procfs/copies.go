package procfs

import (
	"encoding/binary"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CallStart returns the offset in its file at which c's call or page fault began, given that it has come to off, unless that is hidden.
// It also reports whether the call is such as sendfile, whose caller must expect a short count.
func (c Thread) CallStart(off uint64) (start uint64, known, copies bool) {
	call := c.Call()
	if start, copies = c.copyStart(call); copies {
		return start, true, true
	}
	if length, ok := call.bytesTouched(); ok {
		return off - min(off, length), true, false
	}
	start, known = c.StartOf(call)
	return start, known, false
}

// copyStart is StartOf for a copy from a descriptor.
func (c Thread) copyStart(call SystemCall) (start uint64, known bool) {
	var fd, offsetAt uint64
	switch call.Number {
	case unix.SYS_SENDFILE:
		fd, offsetAt = call.Args[1], call.Args[2]
	case unix.SYS_COPY_FILE_RANGE:
		fd, offsetAt = call.Args[0], call.Args[1]
	default:
		return 0, false
	}
	if offsetAt == 0 {
		return c.StartOf(SystemCall{Number: unix.SYS_READ, Args: [6]uint64{fd}})
	}
	return c.wordAt(offsetAt) // which also moves only when the call ends
}

// LeastRead returns a part of a file that c's read is sure to need: all of it, or what fills its first buffer.
func (c Thread) LeastRead(call SystemCall) (start, length uint64, known bool) {
	if start, known = c.StartOf(call); !known || call.Number == unix.SYS_READ || call.Number == unix.SYS_PREAD64 {
		return start, call.Args[2], known
	}
	length, known = c.wordAt(call.Args[1] + uint64(unsafe.Offsetof(unix.Iovec{}.Len)))
	return start, length, known
}

// wordAt returns a number in c's memory, unless that is hidden or slow to read.
func (c Thread) wordAt(address uint64) (word uint64, known bool) {
	text := Promptly(func() string {
		memory, err := os.Open(c.Path("mem"))
		if err != nil {
			return ""
		}
		defer memory.Close()
		bytes := make([]byte, binary.Size(word))
		n, _ := memory.ReadAt(bytes, int64(address)) // it may have been killed
		return string(bytes[:n])
	})
	_, err := binary.Decode([]byte(text), binary.NativeEndian, &word)
	return word, err == nil
}
