package mesh

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A socket takes about as much as its connection has lately sent in unsentFor. With less it runs dry
	// while its writer waits for a busy core, and that is woken for every part. See journal/root-machine.md.
	unsentFor               = 20 * time.Millisecond
	leastUnsent, mostUnsent = 256 << 10, 2 << 20
	// ratePeriod is the least time over which a connection's rate is taken.
	ratePeriod = 10 * unsentFor
)

// An unsentLimit leaves a backlog in the link's own queues, where what is urgent can pass it and
// relays can be found for it. Unlike a send buffer's size, it needs no leave from wmem_max,
// and does not limit what is in flight on a long path. It belongs to the connection's writer.
type unsentLimit struct {
	socket syscall.RawConn
	// written counts the bytes of large items from since on.
	written int
	since   time.Time
}

func limitUnsent(socket syscall.RawConn, now time.Time) *unsentLimit {
	l := &unsentLimit{socket: socket, since: now}
	l.set(leastUnsent)
	return l
}

func (l *unsentLimit) set(bytes int) {
	_ = l.socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) }) // it only saves time
}

// count is told of bytes that are about to be written.
func (l *unsentLimit) count(bytes int, now time.Time) {
	if took := now.Sub(l.since); took >= ratePeriod {
		l.set(min(max(l.written/int(took/unsentFor), leastUnsent), mostUnsent))
		l.written, l.since = 0, now
	}
	l.written += bytes
}
