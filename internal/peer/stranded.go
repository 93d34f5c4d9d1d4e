package peer

import (
	"log/slog"
	"time"

	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/transport/mesh"
)

// When the job has no root, only the nodes at the top of the trees can tell.
// They say so in their logs and to all below them, so that a rank's error can
// name the cause. Nothing fails for it: a root may yet appear in time.

// strandedAfter is how long a flight finds nobody to ask before that is reported.
// A new root takes about two seconds.
const strandedAfter = 8 * time.Second

// strand reports that this node has nobody to ask for a stripe's items.
func (n *node) strand(s *stripe) {
	m := protocol.Stranded{Node: n.self, Stripe: s.number}
	n.complain.Do(func() { slog.Error("reads of uncached files are waiting, and will fail", "why", m) })
	s.announcing.Do(func() { n.passStranded(m) })
}

// hearStranded passes m on, if it comes from above.
func (n *node) hearStranded(m protocol.Stranded, from *mesh.Peer) {
	s := n.stripes[m.Stripe]
	s.mu.Lock()
	above := s.followed == from && m.Node != n.self
	if above {
		s.stranded = time.Now()
	}
	s.mu.Unlock()
	if above {
		n.passStranded(m)
	}
}

func (n *node) passStranded(m protocol.Stranded) {
	for _, f := range n.stripes[m.Stripe].following() {
		f.Send(protocol.OpStranded, m.Encode())
	}
	if front := n.front.Load(); front != nil {
		front.Send(protocol.OpStranded, m.Encode())
	}
}

// isStranded reports whether a node above this one is stranded.
func (s *stripe) isStranded() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.stranded) < protocol.StrandedLasts
}
