// Package mesh opens links between the nodes of a job, which prove to each other
// that they hold its key.
package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/cache/transport/preauth"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/topology"
)

// silenceLimit ends a dial, or a dialled link whose bytes go unacknowledged. It is short
// because TCP's own retries grow too far apart to notice that a cut has healed.
const silenceLimit = 2500 * time.Millisecond

// A Peer is a link to a node that holds the job's key.
type Peer struct {
	*link.Link
	Node topology.Node
	// Incarnation changes when the peer's supervisor is restarted.
	Incarnation uint64
	socket      syscall.RawConn
}

// A Mesh is safe for concurrent use.
type Mesh struct {
	ctx       context.Context
	addresses []job.Address
	tls       *tls.Config
	hello     hello
	complain  rate.Sometimes
	uplink
}

// New returns a mesh whose links last until ctx ends.
func New(ctx context.Context, local job.Local) (*Mesh, error) {
	config, err := TLSConfig(local.Spec.Key)
	if err != nil {
		return nil, err
	}
	return &Mesh{
		ctx: ctx, addresses: local.Spec.Nodes, tls: config,
		hello:    hello{protocolVersion, topology.Node(local.Node), local.Incarnation},
		uplink:   uplink{ignoredUntil: map[topology.Node]time.Time{}},
		complain: rate.Sometimes{First: 3, Interval: time.Minute},
	}, nil
}

// Listen returns a listener for Accept, which may be in another process.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error { setCongestionControl(c); return nil }}
	config.SetMultipathTCP(false) // no peer dials so, and such a socket takes fewer options
	return config.Listen(context.Background(), "tcp", address)
}

// Accept calls serve, on a goroutine of its own, for each peer that connects to l, until l is closed.
func (m *Mesh) Accept(l net.Listener, serve func(*Peer)) {
	preauth.Serve(l, func(conn net.Conn, proved func()) {
		p, err := m.greet(conn, false)
		if err != nil {
			m.report(conn.RemoteAddr().String(), err)
			return
		}
		proved()
		serve(p)
	})
}

// Dial returns a new link to node.
func (m *Mesh) Dial(node topology.Node) (_ *Peer, err error) {
	defer func() { m.Report(node, err) }()
	address := m.addresses[node]
	dialer := net.Dialer{Timeout: silenceLimit, Control: func(_, _ string, c syscall.RawConn) error {
		setCongestionControl(c)
		return c.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceLimit.Milliseconds())) // or else a heal is noticed later
		})
	}}
	conn, err := dialer.DialContext(m.ctx, "tcp", net.JoinHostPort(address.Host, strconv.Itoa(address.Port)))
	if err != nil {
		return nil, err
	}
	peer, err := m.greet(conn, true)
	if err == nil && peer.Node != node {
		err = fmt.Errorf("%w: node %d answers at the address of node %d", link.ErrProtocol, peer.Node, node)
		peer.Close(err)
	}
	return peer, err
}

// Report logs why a link to node ended, if a user can do something about it. Lost peers are routine.
func (m *Mesh) Report(node topology.Node, err error) { m.report(m.addresses[node].Host, err) }

func (m *Mesh) report(peer string, err error) {
	_, notTLS := errors.AsType[tls.RecordHeaderError](err)
	_, noName := errors.AsType[*net.DNSError](err)
	if notTLS || noName || errors.Is(err, ErrStranger) || errors.Is(err, link.ErrProtocol) {
		m.complain.Do(func() { slog.Warn("cannot work with a peer", "peer", peer, "err", err) })
	} else if err != nil {
		slog.Debug("lost a peer", "peer", peer, "err", err)
	}
}
