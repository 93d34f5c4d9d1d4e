package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/door"
	"kestrel.example/treecache/internal/front/mount"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/supervisor/mountns"
	"kestrel.example/treecache/internal/supervisor/proc"
	"kestrel.example/treecache/internal/view"
)

// siteMount is the attachment at a centre's installation. The job's holder mounts the front on job.SitePrefix, and covers
// trees in place, for every process of the job. It also keeps a dead front's callers waiting, and ends the job.
type siteMount struct{}

// busyRetry is how often a prefix that is in use is offered back to the holder.
const busyRetry = 100 * time.Millisecond

func (siteMount) runFront(ctx context.Context, n *Node) {
	n.hadRanks.Store(true) // none has to say so
	var front *child
	err := os.Symlink(job.SitePrefix, n.Dir.SiteLink())
	if err == nil {
		front, err = n.spawnFront(ctx, nil)
	}
	if err != nil {
		n.announce(err)
		return
	}
	covers := front.whenReady(func() { n.open(ctx) })
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	ended := make(chan error, 1)
	go func() {
		defer close(ended)
		ended <- front.watch(serving, nil) // the holder needs no probe
	}()

	select {
	case err := <-ended:
		closesWithin(front.heard, int(exitWait/lookTick)) // it may have told of a rank, or of an error
		if wasStarting := n.announce(err); !wasStarting {
			go n.endJobIfOverdue(front)
			n.loseMount(err, func() {})
		}
		<-ctx.Done()
	case <-ctx.Done():
		_ = front.finish() // only a namespace process has anything to say
	}
	if n.Spec.Lasting || !n.isReady() { // the job is over, or no rank has been let in
		stop()
		<-ended
	}
	covers.Wait()
	if !n.Spec.Lasting && n.giveBack(front) != nil {
		stop() // the holder has died, and so the job is ending
	}
	<-ended // the front serves until the last file that was opened through a cover is closed
}

// giveBack frees the prefix for the job's next cache, as soon as no process uses it.
func (n *Node) giveBack(front *child) error {
	mount.Untether(n.Dir, finishWait)
	for pause := time.Millisecond; ; pause = min(2*pause, busyRetry) {
		if !front.Exiting() {
			front.KillChildren() // its helper works in the mount
		}
		if err := door.GiveBack(string(n.Dir)); !errors.Is(err, door.ErrBusy) {
			return err
		}
		time.Sleep(pause)
	}
}

// endJobIfOverdue keeps the deadline of a call that had waited long when the front died. The holder counts only from then.
func (n *Node) endJobIfOverdue(front *child) {
	select {
	case <-front.overdue:
		endJob(fmt.Errorf("on node %d, the mount process died while a call was waiting", n.Node))
	case <-n.detached:
	}
}

func endJob(why error) {
	_ = door.EndJob(why.Error()) // with no holder, the job is ending anyway
}

func (siteMount) equip(in Inheritance, s *mount.Supervision) {
	s.Serve = func(root view.Node, o mount.Options) (*mount.Mount, error) {
		return mount.Take(string(in.Local.Dir), root, o)
	}
	s.Ranks.Everyone = true
	if in.Local.Spec.Lasting { // no command would fail
		s.Ranks.Failed = func(why error) { endJob(jobFailure(in.Local.Node, why)) }
	}
}

// isUsed counts the descendants of ranks, and any process that has a file of the cache open.
func (siteMount) isUsed(n *Node) bool {
	own := []int{os.Getpid(), int(n.front.Load())}
	uses := func(pid int) bool {
		n.lastUser.Store(int64(pid)) // so that one process is looked at for as long as it lasts
		descends := job.Uses(pid, job.SitePrefix) && job.Getenv(job.EnvironOf(pid), job.NodeVariable) != ""
		return descends || !slices.Contains(own, proc.ID(pid).Parent()) && proc.ID(pid).Holds(job.SitePrefix)
	}
	return uses(int(n.lastUser.Load())) || slices.ContainsFunc(job.OtherProcesses(), uses)
}

func (siteMount) checkBinds() error { return nil }

func (siteMount) bindsAttr() (none syscall.SysProcAttr) { return none }

func (siteMount) keepBinds(in Inheritance, lost func(error)) error {
	return mountns.KeepCovers(in.Local, os.Stdin, in.Ready, in.harmed, lost)
}

func (siteMount) publishBinds(*Node, *child) error { return nil }
