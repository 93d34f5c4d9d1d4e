package standin

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel cuts a read at MaxRead. Where storage takes larger requests, it is told to send a direct
// read's parts all at once. The first of them to arrive pays, and those that come while it waits go free.

// A largeRead is one thread's read within one request's range of a file.
type largeRead struct {
	thread      uint32
	node, block uint64
}

// largeReads maps each largeRead that is being paid for to a channel, which is closed when it has been.
type largeReads struct{ sync.Map }

// join reports whether another part of the same read has paid. If not, done must be called once this one has.
func (l *largeReads) join(in *fuse.ReadIn, requestSize uint32) (paid bool, done func()) {
	read, mine := largeRead{in.Pid, in.NodeId, in.Offset / uint64(requestSize)}, make(chan struct{})
	if first, ok := l.LoadOrStore(read, mine); ok {
		<-first.(chan struct{})
		return true, func() {}
	}
	return false, func() { l.Delete(read); close(mine) }
}
