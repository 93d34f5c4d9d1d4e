package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/front/mount"
	"kestrel.example/treecache/internal/supervisor/mountns"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// When the last descriptor of a FUSE connection closes, every call on its mount fails at once,
// and a search for code goes on to the next match. So the lifeline process holds a copy. Calls
// on a dead front's mounts then wait, while it kills the ranks. It needs no supervisor for that,
// and outlives one that is killed. The supervisor does the same, in case the lifeline cannot.

// stuckBeats is for how many beats the lifeline leaves a stuck front to the supervisor.
const stuckBeats = hungBeats + 1

// spawnWithLifeline starts the front and its lifeline process.
func (n *Node) spawnWithLifeline(ctx context.Context) (front, lifeline *child, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	sending, holding := os.NewFile(uintptr(pair[0]), "lifeline"), os.NewFile(uintptr(pair[1]), "lifeline")
	defer sending.Close()
	defer holding.Close()
	if front, err = n.spawnFront(ctx, sending); err != nil {
		return nil, nil, err
	}
	if lifeline, err = n.spawn(ctx, LifelineCommand, nil, holding); err != nil {
		front.kill()
	}
	return front, lifeline, err
}

// RunLifeline is the lifeline process. It must not touch the mount: a call that the
// front had taken up would keep it from ending.
func RunLifeline(in Inheritance) error {
	defer delayNextClaim(in.Local.Dir).Close()
	l := lifeline{Inheritance: in}
	go func() {
		if awaitOverdue(l.front, l.alarm, overdueLooks+3) { // the supervisor goes first
			_ = unix.Kill(int(l.front), unix.SIGKILL)
		}
	}()
	why := l.hold()
	_ = l.alarm.Close()
	letGo := func() {
		l.letGo()
		killOwn(in.Local.Dir, WatcherCommand) // which may be frozen
	}
	defer letGo()
	if killed, _ := killRanks(in.Local.Dir, mount.SoftwareOf(in.Local.Spec), l.namespace != nil, letGo); killed > 0 {
		slog.Error(fmt.Sprintf("%v; its ranks were stopped, since they would have gone on without the cache", why))
	}
	return why
}

type lifeline struct {
	Inheritance
	connections
	// namespace keeps the number of the ranks' mount namespace from passing to a stranger's.
	namespace *os.File
}

// hold collects the connections that the front sends, until that has died.
func (l *lifeline) hold() error {
	socket := []unix.PollFd{{Fd: int32(l.Extra.Fd()), Events: unix.POLLIN}}
	for stuck, cpuTime := 0, time.Duration(0); stuck < stuckBeats; {
		sent, _ := unix.Poll(socket, int(proc.Beat.Milliseconds()))
		l.review()
		if sent > 0 {
			if fd, err := mount.ReceiveDescriptor(int(socket[0].Fd)); err == nil {
				l.add(fd)
			} else if socket[0].Revents&unix.POLLHUP != 0 {
				return errors.New("its mount process died")
			}
		} else if sent == 0 {
			if l.namespace == nil && len(l.Local.Spec.InPlace) > 0 {
				l.namespace, _ = mountns.Open(l.Local.Dir) // or else at the next beat
			}
			before := cpuTime
			if stuck, cpuTime = stuck+1, l.front.CPUTime(); !l.frontIsStuck() || cpuTime != before {
				stuck = 0
			}
		}
	}
	_ = unix.Kill(int(l.front), unix.SIGKILL) // it may just have ended
	return errors.New("its mount process hung and was killed")
}

// frontIsStuck reports whether the front is stopped or left requests unread at the last
// review, though it waits for neither a core nor a disk.
func (l *lifeline) frontIsStuck() bool {
	unread := slices.ContainsFunc(l.connections, func(c unix.PollFd) bool { return c.Revents != 0 })
	return (unread || l.front.Stopped()) && !l.front.Runnable() && !l.front.Blocked()
}
