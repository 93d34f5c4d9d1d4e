package door

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Network is the type of the door's socket, and of the one between a holder and its listener.
const Network = "unixpacket"

// A Kind says what a message means.
type Kind byte

// The requests, which are named after the functions that make them, their two answers, and what a holder tells its listener.
const (
	KindAsk Kind = iota + 1
	KindTake
	KindGiveBack
	KindCover
	KindBeneath
	KindEnd

	KindDone
	KindRefused // the text says why

	KindJob   // the job as JSON, and the trap's connection
	KindFront // the files of a Front
	KindTick  // the holder is alive, and the text is the ID of a thread that waits in the trap, if any does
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

// Send sends m, whose files stay open.
func Send(c *net.UnixConn, m Message) error {
	var fds []int
	for _, f := range m.Files {
		fds = append(fds, int(f.Fd()))
	}
	_, _, err := c.WriteMsgUnix(append([]byte{byte(m.Kind)}, m.Text...), unix.UnixRights(fds...), nil)
	runtime.KeepAlive(m.Files)
	return err
}

// longestMessage has room for a list of hosts as long as a variable can be.
const longestMessage = 160 << 10

// Receive waits for a message, whose files the caller must close.
func Receive(c *net.UnixConn) (Message, error) {
	data, control := make([]byte, longestMessage), make([]byte, unix.CmsgSpace(4*frontFiles))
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
