package fuse

import (
	"encoding/binary"
	"fmt"
	"strings"
	"sync"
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
func (s pidSpace) find(c procfs.Thread) procfs.Thread { return s.finder()(c) }

// finder returns a find that looks only once, when it is first called.
func (s pidSpace) finder() func(procfs.Thread) procfs.Thread {
	if s == 0 {
		return func(c procfs.Thread) procfs.Thread { return c }
	}
	threads := sync.OnceValue(func() map[string]procfs.Thread {
		byInnerID := map[string]procfs.Thread{}
		for _, pid := range procfs.Others() {
			if procfs.Link(pid, "ns/pid") != fmt.Sprintf("pid:[%d]", s) {
				continue
			}
			for _, id := range procfs.Threads(pid) {
				ids := procfs.StatusOf(id).Field("NSpid")
				byInnerID[ids[strings.LastIndex(ids, "\t")+1:]] = procfs.Thread(id)
			}
		}
		return byInnerID
	})
	return func(c procfs.Thread) procfs.Thread { return threads()[fmt.Sprint(c)] }
}
