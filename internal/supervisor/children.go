package supervisor

import (
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

// FollowChildren counts as ranks those of their descendants that show a use of the cache. Each has the prefix
// in its variables, but so does a watchdog's `sleep`, for which no cache should stay wherever it works.
func (h *Host) FollowChildren() {
	const patience = time.Second // a look at a process can wait behind its call on the mount
	for _, n := range h.Nodes {
		timed.CallAwake(patience, func() bool {
			for _, pid := range job.Users(n.Dir.Mount()) {
				if n.isUsedByChild(pid) {
					h.verdict.change(func() { h.verdict.add(n, pid, "", true) })
				}
			}
			return true
		})
	}
}

func (n *Node) isUsedByChild(pid int) bool {
	start, prefix := procfs.StartOf(pid), n.Dir.Mount()
	if job.Getenv(start.Environ, job.NodeVariable) == "" || procfs.Read(pid, "comm") == "sleep\n" || n.hasLostMount() {
		return false
	}
	return slices.ContainsFunc(start.Command, func(word string) bool { return strings.Contains(word, prefix) }) ||
		procfs.ID(pid).HoldsDevice(procfs.Device(unix.AT_FDCWD, prefix))
}
