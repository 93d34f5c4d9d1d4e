package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mesh"
	"kestrel.example/treecache/internal/protocol"
	"kestrel.example/treecache/internal/topology"
)

const (
	// window is how many items of one urgency a node asks of a stripe at a
	// time. It bounds every queue above, whatever the size of the subtree.
	window = 256
	// shunFor is how long a parent that is alive but of no use is passed over.
	shunFor = 10 * time.Second
	// dialAhead is how many stand-ins are dialled at once when a parent is lost.
	dialAhead = 3
	// lateStart is how long a node that has just started waits for each parent
	// before it tries the next as well. At a launch they are late, not lost.
	lateStart = 400 * time.Millisecond
)

// A stripe is this node's place in one tree.
type stripe struct {
	number  topology.Stripe
	parents []topology.Node
	windows [item.Guess]chan struct{} // by urgency; holds a token for each item asked

	mu        sync.Mutex // guards the fields below
	shunned   map[topology.Node]time.Time
	followed  *mesh.Peer
	followers []*follower // replaced, never changed
}

func newStripe(number topology.Stripe, parents []topology.Node) *stripe {
	s := &stripe{number: number, parents: parents, shunned: map[topology.Node]time.Time{}}
	for i := range s.windows {
		s.windows[i] = make(chan struct{}, window)
	}
	return s
}

func (s *stripe) shun(parent topology.Node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shunned[parent] = time.Now().Add(shunFor)
}

// choices returns the parents that are not shunned, best first.
func (s *stripe) choices() []topology.Node {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.shunned) == 0 {
		return s.parents
	}
	return slices.DeleteFunc(slices.Clone(s.parents), func(p topology.Node) bool { return time.Now().Before(s.shunned[p]) })
}

// follow makes p the one peer that pushes this stripe's items here. It may be nil.
func (s *stripe) follow(p *mesh.Peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p == s.followed {
		return
	}
	if s.followed != nil {
		s.followed.Send(protocol.OpFollow, protocol.Follow{Stripe: s.number}.Encode())
	}
	if s.followed = p; p != nil {
		p.Send(protocol.OpFollow, protocol.Follow{Stripe: s.number, On: true}.Encode())
	}
}

func (s *stripe) setFollower(f *follower, on bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.followers = slices.DeleteFunc(slices.Clone(s.followers), func(other *follower) bool { return other == f })
	if on {
		s.followers = append(s.followers, f)
	}
}

func (s *stripe) following() []*follower {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.followers
}

// upstream returns the peer to ask for a stripe's items, and follows it. It
// returns nil if this node is the root, or can reach nobody just now. Below the
// top of the tree it turns to the root only if desperate.
func (n *node) upstream(ctx context.Context, s *stripe, desperate bool) *mesh.Peer {
	news, _ := n.council.News()
	if news.Root == n.self {
		s.follow(nil)
		return nil
	}
	choices, tried := s.choices(), 1+int(time.Since(n.started)/lateStart)
	p := n.firstUp(ctx, choices[:min(tried, len(choices))])
	if p == nil && ctx.Err() == nil && tried > len(choices) && (desperate || len(s.parents) <= n.spec.FanOut) {
		if news.Root != topology.None {
			p, _ = n.mesh.Reach(ctx, news.Root)
		}
		if p == nil && ctx.Err() == nil { // any new link brings news
			n.mesh.Warm(news.Members...)
			if desperate {
				n.askAround.Do(func() { n.mesh.Warm(topology.Node(rand.IntN(n.topology.Nodes()))) })
			}
		}
	}
	if p != nil {
		s.follow(p)
	}
	return p
}

// attach follows a stripe, so that its link is ready before a rank needs it.
func (n *node) attach(s *stripe) {
	const tries = 4 * time.Second / pauseFor
	for range tries {
		if n.upstream(n.ctx, s, false) != nil || n.council.Leading() {
			return
		}
		pause(n.ctx)
	}
}

// firstUp returns the first of nodes that answers, or nil.
func (n *node) firstUp(ctx context.Context, nodes []topology.Node) *mesh.Peer {
	for i, node := range nodes {
		if i > 0 {
			n.mesh.Warm(nodes[i:min(i+dialAhead, len(nodes))]...)
		}
		if p, err := n.mesh.Reach(ctx, node); err == nil || ctx.Err() != nil {
			return p
		}
	}
	return nil
}
