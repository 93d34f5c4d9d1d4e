package fuse

import (
	"encoding/binary"
	"fmt"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
)

// A pidSpace is the inode of a PID namespace other than the node's, or else 0.
// The kernel numbers a connection's callers as the process that mounted it knows them.
type pidSpace uint64

const ownPIDSpace = "/proc/self/ns/pid"

// Adopt returns a connection that was sent to the node with its state added, as Link.Tell takes it. It closes nothing if it fails.
func Adopt(sent []int) (connection []int, err error) {
	state, err := NewState()
	if err != nil {
		return sent, err
	}
	var own, last unix.Stat_t
	if unix.Stat(ownPIDSpace, &own) == nil && unix.Fstat(sent[len(sent)-1], &last) == nil && len(sent) > 1 && last.Dev == own.Dev {
		if last.Ino != own.Ino {
			if _, err := unix.Pwrite(state, binary.NativeEndian.AppendUint64(nil, last.Ino), int64(unsafe.Offsetof(stateHeader{}.callers))); err != nil {
				CloseAll([]int{state})
				return sent, err
			}
		}
		CloseAll(sent[len(sent)-1:])
		sent = sent[:len(sent)-1]
	}
	return append([]int{sent[0], state}, sent[1:]...), nil
}

// find returns the ID here of the thread that is c in s, or 0. It looks at every process, so it is only for errors.
func (s pidSpace) find(c procfs.Thread) procfs.Thread {
	if s == 0 {
		return c
	}
	for _, pid := range procfs.Others() {
		if procfs.Link(pid, "ns/pid") != fmt.Sprintf("pid:[%d]", s) {
			continue
		}
		for _, id := range procfs.Threads(pid) {
			if strings.HasSuffix(procfs.Thread(id).Status("NSpid"), fmt.Sprint("\t", c)) {
				return procfs.Thread(id)
			}
		}
	}
	return 0
}
