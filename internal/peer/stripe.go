package peer

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/peer/transport/mesh"
)

const (
	// window is how many items of one urgency a node asks of a stripe at a
	// time. It bounds every queue above, whatever the size of the subtree.
	window = 256
	// shunFor is how long a parent that is alive but of no use is passed over.
	shunFor = 10 * time.Second
)

// A stripe is this node's place in one tree.
type stripe struct {
	number  topology.Stripe
	parents []topology.Node
	windows [item.Idle]chan struct{} // by urgency; holds a token for each item asked
	// announcing paces the word that this node is stranded.
	announcing rate.Sometimes

	mu        sync.Mutex // guards the fields below
	shunned   map[topology.Node]time.Time
	orphaned  time.Time // since when no parent has answered, or zero
	stranded  time.Time // when a node above last said that it was
	followed  *mesh.Peer
	release   func()               // ends the hold on followed
	followers []*follower          // replaced, never changed
	holds     map[*follower]func() // keep a crowd from closing the followers' links
}

func newStripe(number topology.Stripe, parents []topology.Node) *stripe {
	s := &stripe{
		number: number, parents: parents, announcing: rate.Sometimes{Interval: time.Second},
		shunned: map[topology.Node]time.Time{}, holds: map[*follower]func(){},
	}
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
		s.release()
	}
	if s.followed = p; p != nil {
		p.Send(protocol.OpFollow, protocol.Follow{Stripe: s.number, On: true}.Encode())
		s.release = p.Hold()
	}
}

func (s *stripe) setFollower(f *follower, on bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch release, follows := s.holds[f]; {
	case on && !follows:
		s.holds[f] = f.Hold()
		s.followers = append(slices.Clip(s.followers), f)
	case !on && follows:
		release()
		delete(s.holds, f)
		s.followers = slices.DeleteFunc(slices.Clone(s.followers), func(other *follower) bool { return other == f })
	}
}

func (s *stripe) following() []*follower {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.followers
}

// orphanFor notes whether all parents are out of reach, and returns how long they have been.
func (s *stripe) orphanFor(orphan bool) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if !orphan {
		s.orphaned = time.Time{}
		return 0
	}
	if s.orphaned.IsZero() {
		s.orphaned = now
	}
	return now.Sub(s.orphaned)
}
