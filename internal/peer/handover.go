package peer

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/call"
	"kestrel.example/treecache/internal/peer/health"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/topology"
)

// A root whose mount of storage has failed, or whose link crawls, still answers its peers,
// so no election would replace it. It therefore hands over by itself. For a mount it first
// finds a member that does better, so an outage of storage itself moves nothing.

const (
	// stuckAfter is how long ranks wait before the root checks its mount, and how long that
	// has to answer while nothing is being fetched.
	stuckAfter = time.Duration(health.Doubt) * health.Beat / 2
	// busyFactor allows for a check that queues behind the root's own reads.
	busyFactor = 5
	// checkupLimit is how long a member's mount has to answer.
	checkupLimit = stuckAfter / 2
	// crawl is the bytes a second below which a full link is no use to a root.
	crawl = 4 << 20
)

func (n *node) handOver(heir topology.Node, why string) {
	slog.Warn("handing the root to another node", "why", why)
	n.ledger.Transfer(heir)
}

// backlog is a stretch of time in which the root's items have waited long for their links.
type backlog struct {
	mu          sync.Mutex // guards the rest
	began, last time.Time
	sent        int64         // when it began
	first       topology.Node // the peer that it began with
	handedOver  bool
}

// noteBacklog is told of each item that has waited long to be sent. If that goes on for more
// than one peer while little is sent, it is this node's own link that crawls. A node hands
// over for that only once, in case all links are like it.
func (n *node) noteBacklog(to topology.Node) {
	b, now := &n.backlog, time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Sub(b.last) > busyFactor*stuckAfter || float64(n.sent.Load()-b.sent) > crawl*max(now.Sub(b.began), stuckAfter).Seconds() {
		b.began, b.sent, b.first = now, n.sent.Load(), to
	}
	b.last = now
	if members := n.otherMembers(); to != b.first && now.Sub(b.began) > stuckAfter && len(members) > 0 && !b.handedOver {
		b.handedOver = true
		n.handOver(members[0], "its link is very slow")
	}
}

// checkMount reports whether the storage at point answers a member's checkup.
func (n *node) checkMount(point string) bool {
	select {
	case outcome := <-n.mounts.DoChan(point, func() (any, error) { return nil, n.root().CheckMount(point) }):
		return outcome.Err == nil
	case <-time.After(checkupLimit):
		return false
	}
}

// watchStorage checks the mounts that the root's fetches are stuck on, until the node stops.
func (n *node) watchStorage() {
	const sample = 64
	for n.ctx.Err() == nil {
		var before, after []item.Key
		idle := true
		n.do(func() { before, idle = n.core.Router.Demanded(sample), len(n.interrupts) == 0 })
		if idle {
			select {
			case <-n.fetchBegan:
			case <-n.ctx.Done():
			}
			continue
		}
		time.Sleep(stuckAfter)
		n.do(func() { after = n.core.Router.Demanded(sample) })
		var paths []string
		for _, key := range after {
			if slices.Contains(before, key) {
				if paths = append(paths, key.Path); key == item.Start {
					paths = append(paths, n.spec.Pins...)
				}
			}
		}
		for _, point := range n.root().MountPoints(paths) {
			n.awaitMount(point)
		}
	}
}

// awaitMount returns once the storage at point answers. If that takes long, it keeps
// the lead away from this node meanwhile.
func (n *node) awaitMount(point string) {
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		for n.root().CheckMount(point) != nil && n.ctx.Err() == nil {
			time.Sleep(checkupLimit / 2)
		}
	}()
	answersWithin := func(d time.Duration) bool {
		select {
		case <-answered:
			return true
		case <-time.After(d):
			return n.ctx.Err() != nil
		}
	}
	for range busyFactor {
		before := n.root().Status().Fetches
		if answersWithin(stuckAfter) {
			return
		}
		if n.root().Status().Fetches == before {
			break
		}
	}
	n.ledger.SetEligible(false)
	defer n.ledger.SetEligible(true)
	for {
		heir := n.findHeir(point)
		if answersWithin(checkupLimit) { // when an outage ends, a member may hear from storage a moment sooner
			return
		}
		if heir != topology.None {
			n.handOver(heir, "its mount of "+point+" fails or hangs")
		}
	}
}

// findHeir returns the first member whose mount at point answers, if this node is the root.
func (n *node) findHeir(point string) topology.Node {
	if !n.ledger.Leading() {
		return topology.None
	}
	ctx, cancel := context.WithTimeout(n.ctx, checkupLimit)
	defer cancel()
	members := n.otherMembers()
	passed := make(chan topology.Node, len(members))
	for _, member := range members {
		go func() {
			if _, outcome := n.call(ctx, member, protocol.OpCheckup, []byte(point)); outcome == call.Done {
				passed <- member
			}
		}()
	}
	select {
	case heir := <-passed:
		return heir
	case <-ctx.Done():
		return topology.None
	}
}
