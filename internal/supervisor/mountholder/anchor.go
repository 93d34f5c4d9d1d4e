package mountholder

import (
	"fmt"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/sys/procfs"
)

// An Anchor is a socket in whose queue a node's FUSE connections rest. When the last descriptor
// of a connection closes, every call on its mount fails at once, and a search for code goes on to the next match.
// While any process has the anchor, calls wait instead. And any of them can end that wait, though the others are frozen.
type Anchor int

// MountProcess returns the process that serves the connections, or did last.
func (a Anchor) MountProcess() procfs.ID {
	pid, _ := unix.FcntlInt(uintptr(a), unix.F_GETOWN, 0) // never fails
	return procfs.ID(pid)
}

// Supervisor returns the process that made the anchor.
func (a Anchor) Supervisor() procfs.ID {
	maker, _ := unix.GetsockoptUcred(int(a), unix.SOL_SOCKET, unix.SO_PEERCRED) // never fails
	return procfs.ID(maker.Pid)
}

// setMountProcess uses the socket's owner, which all who have the socket can read with no disk. Nothing signals it.
func (a Anchor) setMountProcess(mountProcess procfs.ID) {
	_ = fcntl(int(a), unix.F_SETOWN, int(mountProcess))
} // it may have ended

// HasTethers reports whether the supervisor's death would kill any rank.
func (a Anchor) HasTethers() bool {
	signal, _ := unix.FcntlInt(uintptr(a), unix.F_GETSIG, 0) // never fails
	return signal > 0
}

// setTethers likewise uses the signal that the socket would send.
func (a Anchor) setTethers(count int) { _ = fcntl(int(a), unix.F_SETSIG, min(count, 1)) } // never fails

// Release lets the connections go for good. Their calls fail once the mount process has ended.
func (a Anchor) Release() {
	_ = unix.Shutdown(int(a), unix.SHUT_RD) // never fails
	for a.dropFirst() {
		continue
	}
}

func (a Anchor) dropFirst() (dropped bool) {
	n, _, _ := unix.Recvfrom(int(a), make([]byte, 1), unix.MSG_DONTWAIT)
	return n > 0
}

func (a Anchor) len() int {
	queued, _ := unix.IoctlGetInt(int(a), unix.SIOCINQ) // each has one byte
	return queued
}

// peek returns a copy of the connection at a place in the queue.
func (a Anchor) peek(place int) ([]int, error) {
	if err := unix.SetsockoptInt(int(a), unix.SOL_SOCKET, unix.SO_PEEK_OFF, place); err != nil {
		return nil, err
	}
	return fuse.ReceiveDescriptors(int(a), unix.MSG_PEEK|unix.MSG_DONTWAIT)
}

// isGone reports whether a connection's mount has been unmounted or aborted.
func isGone(connection []int) bool {
	events := []unix.PollFd{{Fd: int32(connection[0])}}
	_, _ = unix.Poll(events, 0) // only one with nothing to report can be interrupted
	return events[0].Revents&unix.POLLERR != 0
}

// A mooring is an anchor as the supervisor has it. It is not safe for concurrent use.
type mooring struct {
	Anchor
	sender int
	// used says that it has been given the prefix's connection, which is at the place prefixAt.
	used     bool
	prefixAt int
}

func newMooring() (mooring, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	return mooring{Anchor: Anchor(pair[0]), sender: pair[1]}, err
}

func (m *mooring) close() {
	m.Release()
	fuse.CloseAll([]int{int(m.Anchor), m.sender})
	m.Anchor, m.sender = -1, -1
}

// get returns a copy of a connection. The prefix's has the number 0.
func (m *mooring) get(number int) ([]int, error) {
	return m.peek((m.prefixAt + number) % max(m.len(), 1))
}

// add queues a copy of a connection.
func (m *mooring) add(connection []int) error {
	if m.dropGone(); m.len() >= fuse.MostConnections {
		return fmt.Errorf("the node has %d", fuse.MostConnections)
	}
	err := fuse.SendDescriptors(m.sender, connection...)
	m.used = m.used || err == nil
	return err
}

// dropGone sends the queue round once, without the connections of steps that have ended.
func (m *mooring) dropGone() {
	for range m.len() {
		connection, err := m.peek(0)
		if err == nil && (m.prefixAt == 0 || !isGone(connection)) {
			err = fuse.SendDescriptors(m.sender, connection...)
		}
		if fuse.CloseAll(connection); err != nil {
			return
		}
		m.dropFirst()
		if m.prefixAt--; m.prefixAt < 0 {
			m.prefixAt = m.len() - 1
		}
	}
}

// isLost reports whether the prefix's connection has been released, or its mount has gone.
func (m *mooring) isLost() bool {
	connection, err := m.get(0)
	defer fuse.CloseAll(connection)
	return m.used && m.len() == 0 || err == nil && isGone(connection)
}
