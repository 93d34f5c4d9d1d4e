package supervisor

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/supervisor/mountns"
	"kestrel.example/treecache/internal/sys/procfs"
)

// siteMount is the attachment at a centre's installation. The job's holder mounts the mount process on job.SitePrefix, and covers
// trees in place, for every process of the job. It also ends the job if calls wait with no mount process.
type siteMount struct{}

func (siteMount) runMountProcess(ctx context.Context, n *Node) {
	n.hadRanks.Store(true) // none has to say so
	if err := os.Symlink(job.SitePrefix, n.Dir.SiteLink()); err != nil {
		n.announce(err)
		return
	}
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	ready, ended := make(chan bool, 1), make(chan error, 1)
	go func() {
		defer close(ended)
		defer close(ready)
		ended <- n.keepMountProcess(serving, func() { ready <- true })
	}()
	var covers sync.WaitGroup
	covers.Go(func() {
		if <-ready {
			n.open(ctx)
		}
	})

	select {
	case err := <-ended:
		if wasStarting := n.announce(err); !wasStarting {
			go n.endJobIfOverdue()
			go func() { // a look can wait behind a call on the dead mount
				if slices.ContainsFunc(procfs.Others(), isRankOnSitePrefix) {
					n.failForLostMount(err)
				}
			}()
			n.loseMountProcess(err, func() {})
		}
		n.mountHolder.Close()
		<-ctx.Done()
	case <-ctx.Done():
		n.finishMemory()
	}
	if !n.isReady() { // no rank has been let in
		stop()
		<-ended
	}
	covers.Wait()
	n.mountHolder.Leave()
	if n.Spec.Lasting || rpc.GiveBack(string(n.Dir)) != nil { // unless all hosts have decided on that, it stays taken
		stop()
	}
	<-ended // the mount process serves until the last file that was opened through a cover is closed
}

// endJobIfOverdue keeps the deadline of a call that had waited long when the mount process died. The holder counts only from then.
func (n *Node) endJobIfOverdue() {
	select {
	case <-n.overdue:
		endJob(fmt.Errorf("on node %d, the mount process died while a call was waiting", n.Node))
	case <-n.detached:
	}
}

func endJob(why error) {
	_ = rpc.EndJob(why.Error()) // with no holder, the job is ending anyway
}

func (siteMount) equip(in Inheritance, s *fuse.Supervision) {
	s.Connect = func(string) ([]int, error) { return fuse.Take(string(in.Local.Dir)) }
	s.Ranks.Everyone = true
	end := func(why error) { endJob(jobFailure(in.Local.Node, why)) }
	if o := s.Ranks.Oversight; o != nil {
		o.EndJob = end
	} else { // no command would fail
		s.Ranks.Failed = end
	}
}

// isRankOnSitePrefix reports whether a process is of a rank that has a file of the cache open, or names the prefix in its command or variables.
func isRankOnSitePrefix(pid int) bool {
	start := procfs.StartOf(pid)
	words := slices.Concat(start.Command, start.Environ)
	return errorsCount(start) && (procfs.ID(pid).Holds(job.SitePrefix) || !slices.Equal(job.Marked(words), words) && job.Shares(pid, job.SitePrefix))
}

func (siteMount) checkBinds() error { return nil }

func (siteMount) bindsAttr() (none syscall.SysProcAttr) { return none }

func (siteMount) keepBinds(in Inheritance, lost func(error)) error {
	return mountns.KeepCovers(in.Local, os.Stdin, in.Ready, in.misled, lost)
}

func (siteMount) publishBinds(*Node, *child) error { return nil }
