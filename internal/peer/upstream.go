package peer

import (
	"context"
	"math/rand/v2"
	"time"

	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/peer/transport/mesh"
)

const (
	// dialAhead is how many stand-ins are dialled at once when a parent is lost.
	dialAhead = 3
	// desperateAfter is how long a node that can reach none of its parents
	// waits before it turns to the root.
	desperateAfter = 2 * time.Second
	// lateStart is how long a node that has just started waits for each parent
	// before it tries the next as well. At a launch they are late, not lost.
	lateStart = 400 * time.Millisecond
)

// upstream returns the peer to ask for a stripe's items, and follows it. It
// returns nil if this node is the root, or can reach nobody just now. Below the
// top of the tree it turns to the root only if desperate.
func (n *node) upstream(ctx context.Context, s *stripe) *mesh.Peer {
	if news, _ := n.council.News(); news.Root == n.self {
		s.follow(nil)
		return nil
	}
	choices, tried := s.choices(), 1+int(time.Since(n.started)/lateStart)
	p := n.firstUp(ctx, choices[:min(tried, len(choices))])
	orphan := p == nil && ctx.Err() == nil && tried > len(choices)
	if p == nil && !orphan {
		return nil
	}
	if desperate := s.orphanFor(orphan) > desperateAfter; desperate || orphan && len(s.parents) <= n.spec.FanOut {
		p = n.reachRoot(ctx, desperate)
	}
	if p != nil {
		s.follow(p)
	}
	return p
}

// reachRoot returns a link to the root. If there is none it dials others, since
// any new link brings news.
func (n *node) reachRoot(ctx context.Context, desperate bool) *mesh.Peer {
	news, _ := n.council.News()
	if news.Root != topology.None && news.Root != n.self {
		if p, err := n.mesh.Reach(ctx, news.Root); err == nil || ctx.Err() != nil {
			return p
		}
	}
	n.mesh.Warm(news.Members...)
	if desperate {
		n.askAround.Do(func() { n.mesh.Warm(topology.Node(rand.IntN(n.topology.Nodes()))) })
	}
	return nil
}

// attach follows a stripe, so that its link is ready before a rank needs it.
func (n *node) attach(s *stripe) {
	const tries = 4 * time.Second / pauseFor
	for range tries {
		if n.upstream(n.ctx, s) != nil || n.council.Leading() {
			return
		}
		pause(n.ctx)
	}
}

// firstUp returns the first of nodes that answers, or nil.
func (n *node) firstUp(ctx context.Context, nodes []topology.Node) *mesh.Peer {
	for i, node := range nodes {
		n.warmAfter(i, nodes[i:])
		if p, err := n.mesh.Reach(ctx, node); err == nil || ctx.Err() != nil {
			return p
		}
	}
	return nil
}

// warmAfter dials the next of those nodes that are tried in turn, once some have
// not answered. Each lost one takes link.Patience to show, and two in a row
// suggest that many are lost, so their waits must overlap.
func (n *node) warmAfter(lost int, next []topology.Node) {
	switch {
	case lost == 1:
		n.mesh.Warm(next[:min(dialAhead, len(next))]...)
	case lost > 1:
		n.mesh.Warm(next...)
	}
}
