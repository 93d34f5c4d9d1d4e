package fuse

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"
)

// mostDescriptors is how many one message carries.
const mostDescriptors = 3

// SendDescriptors sends copies of fds on a socket.
func SendDescriptors(socket int, fds ...int) error {
	err := unix.Sendmsg(socket, []byte{0}, unix.UnixRights(fds...), nil, unix.MSG_NOSIGNAL)
	if errors.Is(err, unix.ETOOMANYREFS) {
		return fmt.Errorf("%w: all of your nodes on this machine share the limit on open files; raise `ulimit -Hn`", err)
	}
	return err
}

// ReceiveDescriptors returns those of the next message on a socket. Flags are as for recvmsg(2).
func ReceiveDescriptors(socket, flags int) ([]int, error) {
	control := make([]byte, unix.CmsgSpace(4*mostDescriptors))
	_, n, flags, _, err := unix.Recvmsg(socket, make([]byte, 1), control, flags|unix.MSG_CMSG_CLOEXEC)
	fds := descriptorsIn(control[:n])
	switch {
	case err == nil && flags&unix.MSG_CTRUNC != 0:
		CloseAll(fds)
		return nil, unix.EMFILE
	case err != nil || fds == nil:
		return nil, cmp.Or(err, io.EOF)
	}
	return fds, nil
}

func descriptorsIn(control []byte) (fds []int) {
	if messages, _ := unix.ParseSocketControlMessage(control); len(messages) == 1 {
		fds, _ = unix.ParseUnixRights(&messages[0])
	}
	return fds
}

// CloseAll closes each of fds.
func CloseAll(fds []int) {
	for _, fd := range fds {
		_ = unix.Close(fd)
	}
}
