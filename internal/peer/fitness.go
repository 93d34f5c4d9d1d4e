package peer

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/topology"
)

// A root whose cache or whose own mount of storage has failed still answers its
// peers, so no election would replace it. It therefore looks for a member that
// passes the checkup that it fails, and hands over. Trouble that all members
// share, such as an outage of storage itself, moves nothing.

const (
	// checkEvery paces an unwell node's checks of itself, and its search for an heir.
	checkEvery = 250 * time.Millisecond
	// checkupLimit is how long a member has to pass.
	checkupLimit = 500 * time.Millisecond
)

// fitness is what a node knows of its own trouble.
type fitness struct {
	// mountChecks keeps a hung mount from taking a thread for each checkup.
	mountChecks singleflight.Group

	mu       sync.Mutex // guards the fields below
	ailments int
	// rescue ends when flights should stop waiting for this node's mount.
	rescue     context.Context
	callRescue context.CancelFunc
}

// An ailment is a reason why this node should not be the root.
type ailment struct {
	cause error
	// points are the mounts that a better root must have in order.
	points []string
	// over is closed when the trouble is.
	over chan struct{}
	// shared says that every other member had it too, when last asked. One that
	// does not answer in time may only be busy.
	shared atomic.Bool
}

func (a *ailment) endsWithin(d time.Duration) bool {
	select {
	case <-a.over:
		return true
	case <-time.After(d):
		return false
	}
}

// tellMember sends a message of the ledger, which may lose any.
func (n *node) tellMember(to topology.Node, msg []byte) {
	n.mesh.Post(to, protocol.OpCouncil, msg)
}

// retry returns once check passes, or the node stops.
func (n *node) retry(check func() error) {
	for check() != nil && n.ctx.Err() == nil {
		time.Sleep(checkEvery)
	}
}

// awaitLead returns true once this node is the root, or false when it stops.
func (n *node) awaitLead() bool {
	for n.ctx.Err() == nil {
		_, changed := n.council.News()
		if n.council.Leading() {
			return true
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
		}
	}
	return false
}

// endure keeps the lead away from this node, if a member would do better, until a is over.
func (n *node) endure(a *ailment) {
	n.countAilment(1)
	defer n.countAilment(-1)
	warn := sync.OnceFunc(func() { warnOfHandOver(a.cause) })
	for {
		if !n.council.Leading() {
			if a.points != nil {
				n.fitness.rescueFlights()
			}
		} else if heir, ok := n.findHeir(a); ok {
			warn()
			n.council.HandOver(heir)
		}
		if a.endsWithin(checkEvery) || n.ctx.Err() != nil {
			return
		}
	}
}

// countAilment leaves elections to others while any ailment lasts.
func (n *node) countAilment(step int) {
	n.fitness.mu.Lock()
	defer n.fitness.mu.Unlock()
	n.fitness.ailments += step
	n.council.SetReluctant(n.fitness.ailments > 0)
}

func warnOfHandOver(cause error) { slog.Warn("handing the root to another node", "why", cause) }

// findHeir returns a member that does not share a, if a lasts.
func (n *node) findHeir(a *ailment) (heir topology.Node, ok bool) {
	members := n.otherMembers()
	heir, failed := n.firstToPass(members, checkupLimit, func(int) protocol.Checkup { return protocol.Checkup{Points: a.points} })
	a.shared.Store(failed == len(members))
	// When an outage ends, a member may hear from storage a moment sooner.
	return heir, heir != topology.None && (a.points == nil || !a.endsWithin(checkupLimit))
}

func (n *node) otherMembers() []topology.Node {
	news, _ := n.council.News()
	return slices.DeleteFunc(slices.Clone(news.Members), func(m topology.Node) bool { return m == n.self })
}
