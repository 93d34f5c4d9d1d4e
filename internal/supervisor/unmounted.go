package supervisor

import (
	"context"
	"os"
	"time"

	"kestrel.example/treecache/internal/mount/fuse"
)

// A mount that is in use can only be unmounted lazily. Its connection then lasts for as long as any
// file is open there, and the mount process's own helper always has one. So only the mount point tells.

// isUnmounted reports whether the node's own mount has left the prefix.
func (n *Node) isUnmounted() bool {
	return !n.Spec.SitePrefix && n.isReady() && fuse.IsBare(n.Dir.Mount())
}

// awaitUnmount reports true once isUnmounted does, or false if ctx ends first.
func (n *Node) awaitUnmount(ctx context.Context) bool {
	if n.Ready(ctx) != nil {
		return false
	}
	table, err := os.Open("/proc/self/mountinfo") // which wakes a poll at each change
	if err != nil {
		return false // the job still fails, as its ranks end
	}
	defer table.Close()
	defer context.AfterFunc(ctx, func() { _ = table.SetReadDeadline(time.Now()) })()
	raw, _ := table.SyscallConn() // it is open
	return raw.Read(func(uintptr) bool {
		time.Sleep(time.Duration(len(n.host.Nodes)-1) * time.Millisecond) // or many nodes would each look at all the others' mounts
		return n.isUnmounted()
	}) == nil
}
