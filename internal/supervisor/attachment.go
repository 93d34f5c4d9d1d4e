package supervisor

import (
	"context"
	"os"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/fuse"
)

// An attachment is a way of showing a node's cache to ranks, and of keeping them from wrong answers when that fails.
// It holds no state, since each of the node's processes calls its own part.
type attachment interface {
	// runMountProcess keeps a mount process running until the mount is lost, or ctx has ended and it has left the ranks.
	runMountProcess(ctx context.Context, n *Node)
	// equip completes, in the mount process, what that has from the supervisor.
	equip(in Inheritance, s *fuse.Supervision)
	// halt keeps ranks, which are pidfds, from going on after a failure that no command will report.
	halt(ranks []*os.File, why error)

	// checkBinds returns why this machine cannot serve a directory in place, if it cannot.
	checkBinds() error
	// bindsAttr returns the attributes of the namespace process, and keepBinds is what that runs. See mountns.Keep.
	bindsAttr() syscall.SysProcAttr
	keepBinds(in Inheritance, lost func(why error)) error
	// publishBinds leads ranks to the binds that keeper has made.
	publishBinds(n *Node, keeper *child) error
}

func attachmentOf(spec *job.Spec) attachment {
	if spec.SitePrefix {
		return siteMount{}
	}
	return ownMount{}
}
