package peer

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/call"
	"kestrel.example/treecache/internal/peer/health"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/topology"
)

// A root whose mount of storage has failed still answers its peers, so no election would
// replace it. It therefore hands over by itself, but first finds a voter that does better,
// so that an outage of storage itself moves nothing.

const (
	// stuckAfter is how long ranks wait before the root checks its mount, and how long that
	// has to answer while nothing is being fetched.
	stuckAfter = time.Duration(health.Doubt) * health.Beat / 2
	// busyFactor allows for a check that queues behind the root's own reads.
	busyFactor = 5
	// checkupLimit is how long another node's mount has to answer.
	checkupLimit = stuckAfter / 2
	// replyLimit is how long any answer may take over the root's link, which its own reads may be filling.
	replyLimit = 4 * stuckAfter
	// checkupsAtOnce is how many voters besides the standbys are tried at a time.
	checkupsAtOnce = 4
)

func (n *node) handOver(heir topology.Node, why string) {
	slog.Warn("handing the root to another node", "why", why)
	n.ledger.Transfer(heir)
	n.askToBeAvoided() // the reads that it has begun go on, and may be filling its link
}

// checkMount reports whether the storage at point answers the root's checkup within limit.
func (n *node) checkMount(point string, limit time.Duration) bool {
	select {
	case outcome := <-n.shared.DoChan(point, func() (any, error) { return nil, n.root().CheckMount(point) }):
		return outcome.Err == nil
	case <-time.After(limit):
		return false
	}
}

// awaitFetch reports true once this node has a fetch under way, of which began is told, or false once it stops.
func (n *node) awaitFetch(began <-chan struct{}) bool {
	for busy := false; n.ctx.Err() == nil; {
		if n.do(func() { busy = len(n.interrupts) > 0 }); busy {
			return true
		}
		select {
		case <-began:
		case <-n.ctx.Done():
		}
	}
	return false
}

// watchStorage checks the mounts that the root's fetches are stuck on, until the node stops.
func (n *node) watchStorage() {
	const sample = 64
	for n.awaitFetch(n.fetchBegan) {
		var before, after []item.Key
		n.do(func() { before = n.core.Router.Demanded(sample) })
		time.Sleep(stuckAfter)
		n.do(func() { after = n.core.Router.Demanded(sample) })
		var paths []string
		for _, key := range after {
			if slices.Contains(before, key) {
				if paths = append(paths, key.Path); key.Kind == item.KindStart {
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
	for anyHasIt := !n.root().Lacks(point); ; {
		heir := n.findHeir(point)
		if anyHasIt = anyHasIt || heir != topology.None; !anyHasIt {
			return // it may be the planner's alone, and would never come
		}
		if answersWithin(checkupLimit) { // when an outage ends, a member may hear from storage a moment sooner
			return
		}
		if heir != topology.None {
			n.handOver(heir, "its mount of "+point+" fails or hangs")
		}
	}
}

// findHeir returns a voter whose mount at point answers, if this node is the root. Standbys go first.
func (n *node) findHeir(point string, except ...topology.Node) topology.Node {
	if !n.ledger.Leading() {
		return topology.None
	}
	voters, standbys := n.ledger.Heirs(), n.otherMembers()
	voters = slices.DeleteFunc(voters, func(v topology.Node) bool { return slices.Contains(except, v) })
	others := slices.DeleteFunc(slices.Clone(voters), func(v topology.Node) bool { return slices.Contains(standbys, v) })
	standbys = slices.DeleteFunc(standbys, func(s topology.Node) bool { return !slices.Contains(voters, s) })
	if heir := n.firstToPass(standbys, point); heir != topology.None || len(others) == 0 {
		return heir
	}
	rand.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	return n.firstToPass(others[:min(len(others), checkupsAtOnce)], point)
}

// firstToPass returns the first of nodes whose mount at point answers.
func (n *node) firstToPass(nodes []topology.Node, point string) topology.Node {
	ctx, cancel := context.WithTimeout(n.ctx, replyLimit)
	defer cancel()
	passed := make(chan topology.Node, len(nodes))
	for _, node := range nodes {
		go func() {
			if _, outcome := n.call(ctx, node, protocol.OpCheckup, []byte(point)); outcome != call.Done {
				node = topology.None
			}
			passed <- node
		}()
	}
	for range nodes {
		if heir := <-passed; heir != topology.None {
			return heir
		}
	}
	return topology.None
}
