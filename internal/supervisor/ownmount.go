package supervisor

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"
	"syscall"

	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/supervisor/mountns"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// ownMount is the attachment that needs no privilege. The mount process mounts in the node's directory, trees in
// place are bound in a namespace that each rank enters, and watchers stand by for the node's loss.
type ownMount struct{}

// runMountProcess leaves a lost mount where it is: ranks must get errors there, and not take an empty directory for missing files.
func (ownMount) runMountProcess(ctx context.Context, n *Node) {
	var background sync.WaitGroup
	defer background.Wait()
	lifeline := sync.OnceValues(func() (func(), error) { return n.spawnLifeline(ctx) })
	background.Go(func() { _, _ = lifeline() }) // beside the mount process, which ranks wait for
	letGo := func() {
		if end, err := lifeline(); err == nil {
			end()
		}
		n.mountHolder.Close()
	}
	defer letGo() // calls on a lost mount wait until then

	watching, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	context.AfterFunc(ctx, func() {
		if !n.mountHolder.HasLostMount() && !n.isUnmounted() { // which may have ended the job, and must still be reported
			n.mountHolder.Leave()
			stop()
		}
	})
	mounted, lose := context.WithCancelCause(watching)
	defer lose(nil)
	go func() {
		if n.awaitUnmount(mounted) {
			n.mountHolder.KillTethered() // at once, since their calls do not wait
			lose(errors.New("it was unmounted"))
		}
	}()
	err := n.keepMountProcess(mounted, func() {
		background.Go(func() {
			if _, err := lifeline(); err != nil {
				n.announce(err)
			} else {
				n.open(ctx)
			}
		})
	})
	if wasStarting := n.announce(err); !wasStarting && watching.Err() == nil {
		n.loseMountProcess(cmp.Or(context.Cause(mounted), err), letGo)
	}
}

// spawnLifeline starts the node's own watcher, which lasts until end is called.
func (n *Node) spawnLifeline(ctx context.Context) (end func(), err error) {
	anchor, err := n.mountHolder.Anchor()
	if err != nil {
		return nil, err
	}
	defer anchor.Close()
	theirs, ours, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	c, err := n.spawn(ctx, LifelineCommand, anchor, theirs)
	if err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	n.lifeline = ours
	return func() {
		c.kill()
		_ = ours.Close()
	}, nil
}

func (ownMount) equip(_ Inheritance, s *fuse.Supervision) { s.Connect = fuse.Connect }

func (ownMount) checkBinds() error { return proc.Undisturbed(mountns.Check) }

func (ownMount) bindsAttr() syscall.SysProcAttr { return mountns.Attr() }

func (ownMount) keepBinds(in Inheritance, lost func(error)) error {
	return mountns.Keep(in.Local, in.Extra, os.Stdin, in.Ready, in.misled, lost)
}

func (ownMount) publishBinds(n *Node, keeper *child) (err error) {
	n.namespace, err = mountns.Publish(n.Dir, int(keeper.ID))
	return err
}
