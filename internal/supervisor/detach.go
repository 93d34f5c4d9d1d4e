package supervisor

import (
	"os"
	"slices"
	"time"
)

// Detach has the nodes leave their ranks, and waits until they have. They go on serving their peers.
func (h *Host) Detach() {
	h.detach()
	for _, n := range h.Nodes {
		<-n.detached
	}
}

// IsAttached reports false once Detach has been called.
func (h *Host) IsAttached() bool { return h.attached.Err() == nil }

// IsUsed reports whether a process depends on one of the mounts, though it may not be a rank.
func (h *Host) IsUsed() bool {
	return h.IsAttached() && slices.ContainsFunc(h.Nodes, func(n *Node) bool { return n.isReady() && attachmentOf(n.Spec).isUsed(n) })
}

// FollowUsers has the machine count as having a rank from now on, until IsUsed is false.
func (h *Host) FollowUsers() {
	const interval = 100 * time.Millisecond
	if !h.IsUsed() {
		return
	}
	users, running, err := os.Pipe() // like a rank's pidfd, it becomes readable at the end
	if err != nil {
		return // Detach still waits for those that have files open
	}
	h.verdict.change(func() { h.verdict.ranks[users] = h.Nodes[0] })
	go func() {
		for h.IsUsed() {
			time.Sleep(interval)
		}
		_ = running.Close()
		h.verdict.forget(users)
	}()
}
