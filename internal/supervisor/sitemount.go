package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/door"
	"kestrel.example/treecache/internal/front/mount"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/supervisor/mountns"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// siteMount is the attachment at a centre's installation. The job's holder mounts the front on job.SitePrefix, and covers
// trees in place, for every process of the job. It also ends the job if calls wait with no front.
type siteMount struct{}

// busyRetry is how often a prefix that is in use is offered back to the holder.
const busyRetry = 100 * time.Millisecond

func (siteMount) runFront(ctx context.Context, n *Node) {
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
		ended <- n.keepFront(serving, func() { ready <- true })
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
				if slices.ContainsFunc(job.OtherProcesses(), isRankOnSitePrefix) {
					n.failForLostMount(err)
				}
			}()
			n.loseFront(err, func() {})
		}
		n.entrance.Close()
		<-ctx.Done()
	case <-ctx.Done():
		n.finishMemory()
	}
	if n.Spec.Lasting || !n.isReady() { // the job is over, or no rank has been let in
		stop()
		<-ended
	}
	covers.Wait()
	if !n.Spec.Lasting && n.giveBack() != nil {
		stop() // the holder has died, and so the job is ending
	}
	<-ended // the front serves until the last file that was opened through a cover is closed
}

// giveBack frees the prefix for the job's next cache, as soon as no process uses it.
func (n *Node) giveBack() error {
	n.entrance.Leave()
	for pause := time.Millisecond; ; pause = min(2*pause, busyRetry) {
		if front := proc.ID(n.front.Load()); !front.Exiting() {
			front.KillChildren() // its helper works in the mount
		}
		if err := door.GiveBack(string(n.Dir)); !errors.Is(err, door.ErrBusy) {
			return err
		}
		time.Sleep(pause)
	}
}

// endJobIfOverdue keeps the deadline of a call that had waited long when the front died. The holder counts only from then.
func (n *Node) endJobIfOverdue() {
	select {
	case <-n.overdue:
		endJob(fmt.Errorf("on node %d, the mount process died while a call was waiting", n.Node))
	case <-n.detached:
	}
}

func endJob(why error) {
	_ = door.EndJob(why.Error()) // with no holder, the job is ending anyway
}

func (siteMount) equip(in Inheritance, s *mount.Supervision) {
	s.Connect = func(string) ([]int, error) { return mount.Take(string(in.Local.Dir)) }
	s.Ranks.Everyone = true
	end := func(why error) { endJob(jobFailure(in.Local.Node, why)) }
	if o := s.Ranks.Oversight; o != nil {
		o.EndJob = end
	} else { // no command would fail
		s.Ranks.Failed = end
	}
}

// isUsed counts each process that has a file of the cache open, or was started for it.
func (siteMount) isUsed(n *Node) bool {
	front := int(n.front.Load())
	own, cacheAge := []int{os.Getpid(), front}, time.Since(n.began)
	uses := func(pid int) bool {
		n.lastUser.Store(int64(pid)) // so that one process is looked at for as long as it lasts
		p := proc.ID(pid)
		return !slices.Contains(own, p.Parent()) && (p.Holds(job.SitePrefix) || expectsSitePrefix(p) && mount.AgeOf(pid) <= cacheAge)
	}
	return uses(int(n.lastUser.Load())) || slices.ContainsFunc(job.OtherProcesses(), uses)
}

// isRankOnSitePrefix reports whether a process is of a rank that has a file of the cache open, or names the prefix in its command or variables.
func isRankOnSitePrefix(pid int) bool {
	start := mount.StartOf(pid)
	words := slices.Concat(start.Command, start.Environ)
	return errorsCount(start) && (proc.ID(pid).Holds(job.SitePrefix) || !slices.Equal(job.Marked(words), words) && job.Shares(pid, job.SitePrefix))
}

// expectsSitePrefix reports whether a process may come back to the prefix, though it has nothing open there now.
// It is not enough to have the variables of `treecache start`, as every later command of that shell does.
func expectsSitePrefix(p proc.ID) bool {
	start := mount.StartOf(int(p))
	if len(start.Environ) == 0 { // it is another user's, or has ended
		return false
	}
	hasTitle := !strings.Contains(strings.Join(start.Environ, ""), "=") // which has overwritten all that could tell
	if hasTitle || !slices.Equal(job.Marked(start.Command), start.Command) {
		return job.Shares(int(p), job.SitePrefix)
	}
	if !job.Uses(int(p), job.SitePrefix) {
		return false
	}
	parents := job.EnvironOf(p.Parent())
	launched := func(variable string) bool {
		return job.Getenv(start.Environ, variable) != job.Getenv(parents, variable)
	}
	return job.Getenv(start.Environ, job.NodeVariable) != "" || slices.ContainsFunc(rankVariables, launched)
}

func (siteMount) checkBinds() error { return nil }

func (siteMount) bindsAttr() (none syscall.SysProcAttr) { return none }

func (siteMount) keepBinds(in Inheritance, lost func(error)) error {
	return mountns.KeepCovers(in.Local, os.Stdin, in.Ready, in.misled, lost)
}

func (siteMount) publishBinds(*Node, *child) error { return nil }
