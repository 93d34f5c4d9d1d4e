package supervisor

import (
	"context"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/front/mount"
	"kestrel.example/treecache/internal/supervisor/mountns"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// ownMount is the attachment that needs no privilege. The front mounts in the node's directory, trees in
// place are bound in a namespace that each rank enters, and a lifeline and watchers stand by for the front's death.
type ownMount struct{}

// runFront leaves a dead front's mount: ranks must get errors there, and not take an empty directory for missing files.
func (ownMount) runFront(ctx context.Context, n *Node) {
	c, lifeline, err := n.spawnWithLifeline(ctx)
	if err != nil {
		n.announce(err)
		return
	}
	// At the job's end the front must take no rank with it.
	watching, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	context.AfterFunc(ctx, func() {
		if c.Exiting() { // its death has killed the ranks and so ended the job, and must still be reported
			return
		}
		lifeline.Signal(unix.SIGKILL)
		n.killWatchers()
		mount.Untether(n.Dir, finishWait)
		stop()
	})
	// The probe goes by a handle, since the mount's path lies on a disk that may stall.
	var top atomic.Pointer[os.File]
	defer func() { _ = top.Load().Close() }()
	defer c.whenReady(func() {
		fd, _ := unix.Open(n.Dir.Mount(), unix.O_PATH|unix.O_CLOEXEC, 0)
		top.Store(os.NewFile(uintptr(fd), "mount"))
		n.open(ctx)
	}).Wait()
	err = c.watch(watching, func(context.Context) error {
		// The kernel keeps no answer to statfs, and even an error shows life.
		_ = unix.Fstatfs(int(top.Load().Fd()), new(unix.Statfs_t))
		return nil
	})
	letGo := func() {
		n.killWatchers()
		lifeline.kill()
	}
	defer letGo()                                 // calls on a dead front's mount wait until then
	closesWithin(c.heard, int(exitWait/lookTick)) // it may have told of a rank, or of an error
	if wasStarting := n.announce(err); !wasStarting && watching.Err() == nil {
		n.loseMount(err, letGo)
	}
}

func (n *Node) killWatchers() {
	if n.hadWatchers.Load() {
		killOwn(n.Dir, WatcherCommand)
	}
}

func (ownMount) equip(in Inheritance, s *mount.Supervision) {
	s.Serve, s.Lifeline, s.Watched = mount.Serve, in.Extra, func() { in.tell(hasWatcher, "") }
}

func (ownMount) isUsed(*Node) bool { return false }

func (ownMount) checkBinds() error { return proc.Undisturbed(mountns.Check) }

func (ownMount) bindsAttr() syscall.SysProcAttr { return mountns.Attr() }

func (ownMount) keepBinds(in Inheritance, lost func(error)) error {
	return mountns.Keep(in.Local, in.Extra, os.Stdin, in.Ready, in.harmed, lost)
}

func (ownMount) publishBinds(n *Node, keeper *child) (err error) {
	n.namespace, err = mountns.Publish(n.Dir, int(keeper.ID))
	return err
}
