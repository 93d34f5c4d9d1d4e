package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/supervisor/proc"
	"kestrel.example/treecache/internal/sys/procfs"
)

const (
	// A mount is given up once it has had no mount process for longestGap. The alarm keeps the deadline of calls that had already waited long.
	longestGap = 20 * time.Second
	// shortestGap is the least time that new mount processes get, however long the last one had hung.
	shortestGap = 5 * time.Second
	// mostRefusals is how many new mount processes may say that they cannot take over.
	mostRefusals = 3
	// restartPause comes between mount processes that end before they serve.
	restartPause = 20 * time.Millisecond
)

// A gap is the time from a mount process's death until another serves.
type gap struct {
	// unread is when the last mount process stopped reading.
	unread   time.Time
	refusals int
	// One of these is closed at its end.
	served, expired chan struct{}
}

func (n *Node) newGap(unread time.Time) *gap {
	g := &gap{unread: unread, served: make(chan struct{}), expired: make(chan struct{})}
	go func() {
		if !n.isReady() { // no rank waits until it is
			<-n.settled
			unread = time.Now()
		}
		if !closesWithin(g.served, int(max(longestGap-time.Since(unread), shortestGap)/lookTick)) {
			close(g.expired)
		}
	}()
	return g
}

// keepMountProcess runs the mount process, and replaces it on the same FUSE connections whenever it dies or hangs. It calls ready once ranks
// may start. It returns when ctx has ended, or with the reason why no mount process can serve any more. Calls on the mount then still wait.
func (n *Node) keepMountProcess(ctx context.Context, ready func()) error {
	go n.watchAlarm()
	var pace backoff
	notices := rate.Sometimes{First: 10, Interval: 10 * time.Second}
	ready = sync.OnceFunc(ready)
	for g := (&gap{unread: time.Now(), served: make(chan struct{})}); ; { // the first has no limit, since a hold has none
		next, ended, err := n.runMountProcess(ctx, g, ready)
		_, killed := errors.AsType[killedError](err)
		pause := restartPause
		switch {
		case ctx.Err() != nil || n.mountHolder.HasLostMount():
			return err
		case next != nil:
			g, pause = next, 0
		case !n.isReady(): // as with the cache process, a node that is still starting may fail
			if pause = pace.next(0); !killed || pause == longestDelay {
				return err
			}
		case g.refusals >= mostRefusals || !proc.Pending(n.alarm):
			return irreplaceable(err)
		}
		if !n.outlasts(ctx, g, ended, pause) {
			return irreplaceable(err)
		}
		notices.Do(func() { n.notify("%v; starting another", err) })
	}
}

func irreplaceable(last error) error {
	return fmt.Errorf("its mount process could not be replaced: %w", last)
}

// outlasts waits until a mount process has ended, and then for pause. It reports false if calls cannot wait that long.
func (n *Node) outlasts(ctx context.Context, g *gap, ended <-chan struct{}, pause time.Duration) bool {
	var paused <-chan time.Time
	for {
		if ended == nil {
			paused = time.After(pause)
		}
		select {
		case <-ended:
			ended = nil
			continue
		case <-paused:
			return true
		case <-ctx.Done():
		case <-g.expired:
		case <-n.overdue:
		}
		return false
	}
}

// runMountProcess runs a mount process in g, and returns why it has ended. If it had come to serve, it also returns the gap that it
// leaves. A killed mount process may still take requests until ended is closed, unless that is nil.
func (n *Node) runMountProcess(ctx context.Context, g *gap, ready func()) (next *gap, ended <-chan struct{}, err error) {
	link, theirs, err := fuse.NewLink()
	if err != nil {
		return nil, nil, err
	}
	c, err := n.spawn(ctx, MountProcessCommand, n.cache, theirs, n.Disk, n.RestartState, nil, nil, n.host.users.File)
	if _ = theirs.Close(); err != nil {
		return nil, nil, err
	}
	n.mountProcess.Store(int64(c.ID))
	n.mountHolder.Attach(c.ID, link, g.unread)
	c.overdue, c.expired = n.overdue, g.expired

	var outcome sync.Once
	var serves atomic.Bool
	readiness := c.whenReady(func() {
		outcome.Do(func() {
			serves.Store(true)
			close(g.served)
			ready()
		})
	})
	err = c.watch(ctx)
	if c.isHeldAtExit() {
		link.Close()
	} else if closesWithin(c.heard, int(exitWait/lookTick)) { // it may have told of an error
		if readiness.Wait(); c.exitReason != "" {
			g.refusals++
		}
	}
	if outcome.Do(func() {}); !serves.Load() || ctx.Err() != nil {
		return nil, link.Ended(), err
	}
	return n.newGap(cmp.Or(c.silence.since, time.Now())), link.Ended(), err
}

// watchAlarm sends on n.overdue whenever a mount process has been late with a call for overdueLooks, though it
// waits for neither a core nor a disk. It lasts until the alarm is closed. See deadline.Alarm.
func (n *Node) watchAlarm() {
	for late := 0; proc.AwaitReadable(n.alarm); {
		mountProcess := procfs.ID(n.mountProcess.Load())
		if !mountProcess.Exiting() {
			_ = syscall.Kill(int(mountProcess), syscall.SIGCONT) // that may be all that it needs
		}
		time.Sleep(overdueLook)
		if late++; proc.Pending(n.alarm) || mountProcess.Runnable() || mountProcess.Blocked() || int64(mountProcess) != n.mountProcess.Load() {
			late = 0
		}
		if late >= overdueLooks {
			select {
			case n.overdue <- struct{}{}:
				late = 0
			default:
			}
		}
	}
}
