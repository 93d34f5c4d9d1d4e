package rpc

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Network is the type of the site helper's socket, and of the one between it and its listener.
const Network = "unixpacket"

// SocketPair returns a connection, and its other end for a child to inherit.
func SocketPair() (*net.UnixConn, *os.File, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	own, theirs := os.NewFile(uintptr(pair[0]), "parent"), os.NewFile(uintptr(pair[1]), "child")
	defer own.Close()
	c, err := net.FileConn(own)
	socket, _ := c.(*net.UnixConn)
	return socket, theirs, err
}

// A Kind says what a message means.
type Kind byte

// The requests, which are named after the functions that make them, their two answers, and what a site helper tells its listener.
const (
	KindAsk Kind = iota + 1
	KindTake
	KindGiveBack
	KindCover
	KindBeneath
	KindPostpone
	KindEnd

	KindDone
	KindRefused // the text says why

	KindTrap         // the files of the trap's MountProcess; this comes first
	KindMountProcess // the files of another MountProcess
	KindWanted       // the ID of a thread that waits in the trap
	KindAlive        // once a Tick
	KindOver         // the epilog has begun
	KindEnding       // the text says why the site helper is ending the job

	// More requests. A job's site helper may be another build than its caller, so no Kind changes its number.

	KindHold
	KindResume
	KindMissing
	KindBypass

	KindUncancelled // is KindEnding for an Ending that is so
)

// A Message is one packet: a byte, some text and some descriptors.
type Message struct {
	Kind  Kind
	Text  string
	Files []*os.File
}

// Close closes the message's files.
func (m Message) Close() {
	for _, f := range m.Files {
		_ = f.Close() // nothing was written
	}
}

// Send sends m, whose files stay open. It fails if the other side has no room, and never waits.
func Send(c *net.UnixConn, m Message) error {
	open := []syscall.Conn{c}
	for _, f := range m.Files {
		open = append(open, f)
	}
	return withDescriptors(open, nil, func(fds []int) error {
		return unix.Sendmsg(fds[0], append([]byte{byte(m.Kind)}, m.Text...), unix.UnixRights(fds[1:]...), nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	})
}

// withDescriptors keeps all open during use. A number that was closed meanwhile could name another file of root's.
func withDescriptors(open []syscall.Conn, fds []int, use func([]int) error) error {
	if len(open) == 0 {
		return use(fds)
	}
	raw, err := open[0].SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = withDescriptors(open[1:], append(fds, int(fd)), use) })
	return errors.Join(closed, err)
}

// longestMessage has room for a path.
const longestMessage = 1 + unix.PathMax

// Receive waits for a message, whose files the caller must close.
func Receive(c *net.UnixConn) (Message, error) {
	data, control := make([]byte, longestMessage), make([]byte, unix.CmsgSpace(4*mountProcessFiles))
	n, controlSize, flags, _, err := c.ReadMsgUnix(data, control)
	if err != nil {
		return Message{}, err
	}
	m := Message{Kind: Kind(data[0]), Text: string(data[1:max(n, 1)])}
	parts, _ := unix.ParseSocketControlMessage(control[:controlSize]) // the kernel wrote them
	for _, part := range parts {
		fds, _ := unix.ParseUnixRights(&part)
		for _, fd := range fds {
			m.Files = append(m.Files, os.NewFile(uintptr(fd), "a descriptor from the door"))
		}
	}
	switch {
	case n == 0:
		err = io.EOF
	case flags&(unix.MSG_TRUNC|unix.MSG_CTRUNC) != 0:
		err = errors.New("a message is too long, or has too many descriptors")
	default:
		return m, nil
	}
	m.Close()
	return Message{}, err
}

// PeerOf returns the process at the other end of c, as this one's namespace numbers it, or 0.
func PeerOf(c *net.UnixConn) (pid int) {
	raw, _ := c.SyscallConn() // never fails
	_ = raw.Control(func(fd uintptr) {
		if peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
			pid = int(peer.Pid)
		}
	})
	return pid
}
