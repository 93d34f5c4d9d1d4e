package procfs

import (
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"
)

// CopyStart returns the offset at which c's call began, and reports whether that is a copy from a descriptor which shows it.
func (c Thread) CopyStart(call SystemCall) (start uint64, known bool) {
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
