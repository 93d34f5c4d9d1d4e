// Package mesh keeps a node's links to its peers: it dials them when they are
// needed, remembers who is not answering, and keeps the number of links bounded.
//
// A node asks only over links that it dialled, and answers over those that it
// accepted, so the two ends never have to agree on which link to keep.
package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/peer/transport/link"
)

// Past these numbers of links, the one that has been idle longest is closed.
const (
	maxDialled  = 64
	maxAccepted = 256
)

var errCrowded = errors.New("closed to make room for another link")

// A Peer is a link to a node that holds the job's key.
type Peer struct {
	*link.Link
	Node topology.Node
	// Incarnation changes when the peer's supervisor is restarted.
	Incarnation uint64
}

// A Mesh is safe for concurrent use.
type Mesh struct {
	ctx       context.Context
	started   time.Time
	addresses []job.Address
	tls       *tls.Config
	hello     hello
	serve     func(*Peer) error
	complain  rate.Sometimes
	// Suspicions counts the peers that were given up on.
	Suspicions atomic.Int64

	mu       sync.Mutex // guards the maps and every contact
	contacts map[topology.Node]*contact
	dialled  map[*Peer]struct{}
	accepted map[*Peer]struct{}
}

// New returns a mesh that lasts until ctx ends. It calls serve on a goroutine
// for each new link, and serve returns when the link has ended.
func New(ctx context.Context, local job.Local, serve func(*Peer) error) (*Mesh, error) {
	config, err := tlsConfig(local.Spec.Key)
	return &Mesh{
		ctx: ctx, started: time.Now(), addresses: local.Spec.Nodes, tls: config, serve: serve,
		hello:    hello{protocolVersion, topology.Node(local.Node), local.Incarnation},
		complain: rate.Sometimes{First: 3, Interval: time.Minute},
		contacts: map[topology.Node]*contact{},
		dialled:  map[*Peer]struct{}{},
		accepted: map[*Peer]struct{}{},
	}, err
}

// Accept serves the peers that connect to l, until it is closed.
func (m *Mesh) Accept(l net.Listener) {
	for {
		conn, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // such as too many open files
			m.complain.Do(func() { slog.Warn("cannot accept a peer", "err", err) })
			time.Sleep(firstRetry)
			continue
		}
		go func() {
			p, err := m.greet(conn, tls.Server)
			if err != nil {
				m.report(conn.RemoteAddr().String(), err)
				return
			}
			m.heardFrom(p.Node)
			m.run(p, m.accepted, maxAccepted)
		}()
	}
}

// run serves p, as a member of set, until its link ends.
func (m *Mesh) run(p *Peer, set map[*Peer]struct{}, limit int) {
	p.Watch()() // starts its idle time
	m.mu.Lock()
	if len(set) >= limit {
		closeIdlest(set)
	}
	set[p] = struct{}{}
	m.mu.Unlock()

	m.report(m.addresses[p.Node].Host, m.serve(p))

	m.mu.Lock()
	defer m.mu.Unlock()
	delete(set, p)
}

func closeIdlest(set map[*Peer]struct{}) {
	var idlest *Peer
	var since time.Time
	for p := range set {
		if t, idle := p.IdleSince(); idle && (idlest == nil || t.Before(since)) {
			idlest, since = p, t
		}
	}
	if idlest != nil {
		idlest.Close(errCrowded)
		delete(set, idlest)
	}
}

// report logs the failures that a user can do something about. Lost peers are routine.
func (m *Mesh) report(peer string, err error) {
	_, notTLS := errors.AsType[tls.RecordHeaderError](err)
	_, noName := errors.AsType[*net.DNSError](err)
	if notTLS || noName || errors.Is(err, ErrStranger) || errors.Is(err, link.ErrProtocol) {
		m.complain.Do(func() { slog.Warn("cannot work with a peer", "peer", peer, "err", err) })
	} else {
		slog.Debug("lost a peer", "peer", peer, "err", err)
	}
}

// Peers returns the links that are open.
func (m *Mesh) Peers() []*Peer {
	m.mu.Lock()
	defer m.mu.Unlock()
	peers := make([]*Peer, 0, len(m.dialled)+len(m.accepted))
	for _, set := range []map[*Peer]struct{}{m.dialled, m.accepted} {
		for p := range set {
			peers = append(peers, p)
		}
	}
	return peers
}
