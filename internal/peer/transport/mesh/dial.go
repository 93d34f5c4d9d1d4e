package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/peer/transport/link"
)

// A node that is down is dialled again when it is next wanted, after a pause
// that doubles from firstRetry to lastRetry.
const (
	firstRetry = 20 * time.Millisecond
	lastRetry  = 500 * time.Millisecond
	// connectLimit is short because TCP's own retries grow too far apart to
	// notice that a cut has healed.
	connectLimit = 4 * time.Second
	maxUnsent    = 64
	// A node that has not been tried for staleAfter may well be back, so callers
	// wait as long as secondChance for the dial that will tell.
	staleAfter   = time.Second
	secondChance = 250 * time.Millisecond
)

// ErrDown reports a node that is not answering.
var ErrDown = errors.New("node is not answering")

// A contact is what is known of a node that this one has wanted to reach.
type contact struct {
	peer      *Peer
	dialling  chan struct{} // closed when the dial in progress is over or overdue
	down      bool
	pause     time.Duration
	retryAt   time.Time
	hopeUntil time.Time // until then, callers wait for the dial although the node was down
	unsent    []func(*Peer)
}

// Reach returns a link to node. It waits for a dial only if the node is not
// known to be down just now, and then for about link.Patience. So callers move
// on quickly, while a dial in the background finds a node that has come back.
func (m *Mesh) Reach(ctx context.Context, node topology.Node) (*Peer, error) {
	for {
		m.mu.Lock()
		c := m.contact(node)
		peer, down, dialling, hope := c.peer, c.down, c.dialling, time.Until(c.hopeUntil)
		m.mu.Unlock()
		var hopeless <-chan time.Time
		switch {
		case peer != nil:
			return peer, nil
		case down && hope <= 0:
			return nil, ErrDown
		case down:
			hopeless = time.After(hope)
		}
		select {
		case <-dialling:
		case <-hopeless:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// Warm starts to dial nodes that may soon be wanted.
func (m *Mesh) Warm(nodes ...topology.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, node := range nodes {
		if node != m.hello.Node {
			m.contact(node)
		}
	}
}

// Post sends a message without waiting. It is lost if the node is down.
func (m *Mesh) Post(node topology.Node, op link.Op, body []byte) {
	send := func(p *Peer) {
		p.Send(op, body)
		p.Watch()()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if c := m.contact(node); c.peer != nil {
		send(c.peer)
	} else if c.dialling != nil && len(c.unsent) < maxUnsent {
		c.unsent = append(c.unsent, send)
	}
}

// Doubt notes that others have given up on node. Callers then wait for it only
// as long as for one that was down a while ago.
func (m *Mesh) Doubt(node topology.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch c := m.contacts[node]; {
	case c == nil:
		m.contacts[node] = &contact{down: true}
	case c.peer != nil && c.peer.Err() == nil:
		c.peer.Doubt()
	case !c.down:
		c.down, c.hopeUntil = true, time.Now().Add(secondChance)
	}
}

// heardFrom notes that node is worth dialling again at once.
func (m *Mesh) heardFrom(node topology.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if c := m.contacts[node]; c != nil && c.down {
		c.retryAt = time.Time{} // long ago
		m.contact(node)
	}
}

// contact brings node's contact up to date, and dials if it is time to. The
// caller holds m.mu.
func (m *Mesh) contact(node topology.Node) *contact {
	c := m.contacts[node]
	if c == nil {
		c = &contact{}
		m.contacts[node] = c
	}
	m.dropEnded(c)
	if c.peer == nil && c.dialling == nil && !time.Now().Before(c.retryAt) {
		if time.Since(c.retryAt) > staleAfter {
			c.hopeUntil = time.Now().Add(secondChance)
		}
		c.dialling = make(chan struct{})
		go m.dial(node, c, c.dialling)
	}
	return c
}

// dropEnded lets go of c's link if that has ended. The caller holds m.mu.
func (m *Mesh) dropEnded(c *contact) {
	if c.peer == nil || c.peer.Err() == nil {
		return
	}
	// A link that was merely closed says nothing. The next dial will.
	if errors.Is(c.peer.Err(), link.ErrSilent) {
		m.giveUp(c)
		c.retryAt = time.Now()
	}
	c.peer = nil
}

func (m *Mesh) giveUp(c *contact) {
	if !c.down && c.pause > 0 { // it was reached before
		m.Suspicions.Add(1)
	}
	c.down, c.hopeUntil = true, time.Time{}
}

func (m *Mesh) dial(node topology.Node, c *contact, over chan struct{}) {
	patience := link.Patience
	if time.Since(m.started) < patience { // at a launch every machine is busy starting its nodes
		patience *= 2
	}
	overdue := time.AfterFunc(patience, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if c.dialling == over {
			m.giveUp(c)
		}
		close(over)
	})
	peer, err := m.connect(node)

	m.mu.Lock()
	if err == nil {
		for _, send := range c.unsent {
			send(peer)
		}
		*c = contact{peer: peer, pause: firstRetry}
	} else {
		m.giveUp(c)
		c.pause = min(max(2*c.pause, firstRetry), lastRetry)
		c.retryAt, c.dialling, c.unsent = time.Now().Add(c.pause), nil, nil
	}
	m.mu.Unlock()
	if overdue.Stop() {
		close(over)
	}

	if err != nil {
		m.report(m.addresses[node].Host, err)
		return
	}
	m.run(peer, m.dialled, maxDialled)

	m.mu.Lock()
	defer m.mu.Unlock()
	m.dropEnded(c) // or each node ever dialled would cost a link's buffers
}

func (m *Mesh) connect(node topology.Node) (*Peer, error) {
	address := m.addresses[node]
	dialer := net.Dialer{Timeout: connectLimit}
	conn, err := dialer.DialContext(m.ctx, "tcp", net.JoinHostPort(address.Host, strconv.Itoa(address.Port)))
	if err != nil {
		return nil, err
	}
	peer, err := m.greet(conn, tls.Client)
	if err == nil && peer.Node != node {
		err = fmt.Errorf("%w: node %d answers at the address of node %d", link.ErrProtocol, peer.Node, node)
		peer.Close(err)
	}
	return peer, err
}
