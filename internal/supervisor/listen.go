package supervisor

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"strconv"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/transport/mesh"
	"kestrel.example/treecache/internal/job"
)

// Listen binds a node's port, or a free one if a.Port is 0, and returns the
// socket and its port. The supervisor holds it, so no other program can take it
// while a cache process is replaced.
func Listen(a job.Address) (*os.File, int, error) {
	if _, err := netip.ParseAddr(a.Host); err != nil {
		// Many machines resolve their own name to loopback, where no peer would
		// find them, so a node with a name listens on every interface.
		a.Host = ""
	}
	l, err := mesh.Listen(net.JoinHostPort(a.Host, strconv.Itoa(a.Port)))
	if err != nil {
		return nil, 0, err
	}
	defer l.Close()
	f, err := l.(*net.TCPListener).File()
	return f, l.Addr().(*net.TCPAddr).Port, err
}

// listen binds n's port, if it can. The cache process of a supervisor that has just
// been killed holds that until its arena is unmapped.
func (n *Node) listen() {
	var err error
	for until := time.Now().Add(startGrace); ; time.Sleep(5 * time.Millisecond) {
		if n.listener, _, err = Listen(n.Spec.Nodes[n.Node]); !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(until) {
			break
		}
	}
	if err != nil {
		n.notify("%v; it will serve its own ranks, but no other node", err)
	}
}

// listenForControl opens a node's control socket. The supervisor holds that too, so that
// a cache process can be replaced while the disk under dir is stalled.
func listenForControl(dir job.Dir) (*os.File, error) {
	l, err := protocol.Listen(dir)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	return l.(*net.UnixListener).File()
}
