package mesh

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestConnectionsHaveRenoFromTheirFirstPacket(t *testing.T) {
	spec, l := twoNodes(t)
	callers := make(chan *Peer, 2)
	go start(t, spec, 1).Accept(l, func(p *Peer) { callers <- p })
	m := start(t, spec, 0)
	p, err := m.Dial(1)
	require.NoError(t, err)
	listener, err := l.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	for _, socket := range []syscall.RawConn{listener, p.socket, (<-callers).socket} {
		var name string
		require.NoError(t, socket.Control(func(fd uintptr) { name, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) }))
		require.Equal(t, "reno", name)
	}
}

func TestASocketTakesMoreOnlyWhileItsConnectionIsFast(t *testing.T) {
	_, l := twoNodes(t)
	socket, err := l.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	now := time.Now()
	limit := limitUnsent(socket, now)
	after := func(steps int, step time.Duration, bytes int) (unsent int) {
		for range steps {
			now = now.Add(step)
			limit.count(bytes, now)
		}
		require.NoError(t, socket.Control(func(fd uintptr) { unsent, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT) }))
		return unsent
	}
	require.Equal(t, leastUnsent, after(4, 0, 1<<20), "a burst")
	require.Equal(t, 1<<20, after(50, unsentFor, 1<<20))
	require.Equal(t, leastUnsent, after(50, unsentFor, 1<<10))
	require.Equal(t, mostUnsent, after(50, unsentFor, 1<<30))
	require.Equal(t, leastUnsent, after(1, time.Hour, 1<<20), "a pause")
}
