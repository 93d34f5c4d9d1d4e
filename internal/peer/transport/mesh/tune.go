package mesh

import (
	"net"

	"golang.org/x/sys/unix"
)

const (
	// congestionControl is the one that every user may choose. The root's uplink
	// works while storage fills its downlink, where acknowledgements then queue.
	// BBR sizes its window for the idle round trip, and would use half the link.
	congestionControl = "reno"
	// sendBuffer, which the kernel doubles, gives a node's links equal shares of its
	// uplink, so that no stripe falls behind. It also leaves a backlog in the link's
	// own queues, where what is urgent can pass it.
	sendBuffer = 400 << 10
)

// tune sets a connection between machines up for streams of chunks. It works
// without, only slower.
func tune(conn net.Conn) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, sendBuffer)
		})
	}
}
