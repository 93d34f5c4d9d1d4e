package fuse

import (
	"fmt"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/ask"
)

func isPipe(e item.Entry) bool { return e.Mode&syscall.S_IFMT == syscall.S_IFIFO }

// refuseOpenOfPipe is for each lookup of a named pipe. Linux opens one without asking the mount, and would
// make a pipe that no process outside it has: a read would hang, and a write would be lost.
func refuseOpenOfPipe(q ask.Question) error {
	if q.ByWarmer || !q.Caller.Opens() {
		return nil
	}
	return &item.Refusal{Errno: syscall.EIO, Reason: fmt.Sprintf("%q is a named pipe, which cannot be cached; use its ordinary path, outside any directory in place", q.File())}
}
