package peer

import (
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"kestrel.example/treecache/internal/peer/health"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/transport/mesh"
	"kestrel.example/treecache/internal/topology"
)

// A node whose link is slow still answers pings, and holds up all who depend on it. So it steps
// back by itself: as a parent, as a keeper and as the root. A full link proves nothing, since
// all may be as slow. So two peers that wait for this node fill their own uplinks for a moment,
// and if both carry much more, this node does the same and compares. One peer might just be fast.
// Only the root steps back for its uplink alone. Any other node has relays for that.
//
// Each of these messages goes over a link that its sender dialled, where no chunk is ahead of it.

const (
	// muchFaster is by how much. Others have to take over this node's work, which costs too.
	muchFaster = 2.5
	// leastRate stands for that of a link which has stalled, in bytes a second.
	leastRate = 100e3
	// askedAtOnce allows for a peer that is busy with another test.
	askedAtOnce = 3
)

// A peerRate is how many bytes a second a peer has sent.
type peerRate struct {
	node topology.Node
	rate float64
}

// A linkSpeed is about the most bytes a second that this node has lately sent, and received.
type linkSpeed struct{ up, down float64 }

// merit returns the rate by which this node is compared.
func (n *node) merit(s linkSpeed) float64 {
	if n.ledger.Leading() {
		return s.up
	}
	return max(s.up, s.down)
}

// watchLink has this node's link compared whenever peers wait for it, until the node stops.
func (n *node) watchLink() {
	var speed linkSpeed
	for n.ctx.Err() == nil {
		select {
		case <-n.delivering:
		case <-n.faster: // too late
			continue
		case <-n.ctx.Done():
		}
		if theirs := n.awaitOutdone(&speed); theirs > 0 {
			own := n.fillLink(theirs)
			if speed.up = own.Sent; len(own.Waiting) > 0 && muchFaster*n.merit(speed) < theirs {
				n.stepBack()
				time.Sleep(health.Doubt.Duration()) // for that to take effect
			}
		}
	}
}

// awaitOutdone asks for speed tests until two peers have passed, and returns the lesser of their
// rates, or 0 once nobody waits for this node. It updates speed.
func (n *node) awaitOutdone(speed *linkSpeed) (theirs float64) {
	for first := (peerRate{node: topology.None}); ; {
		t := n.mesh.Measure(3, health.Beat, 0)
		speed.down = max(0.95*speed.down, t.Received)
		// One that waits may have a full link of its own. The more wait, the less the past counts.
		if speed.up = max(speed.up*math.Pow(0.95, float64(len(t.Waiting))), t.Sent, leastRate); len(t.Waiting) == 0 {
			return 0
		}
		for len(n.faster) > 0 {
			next := <-n.faster
			if first.node != topology.None && first.node != next.node {
				return min(first.rate, next.rate)
			}
			first = next
		}
		peers := slices.DeleteFunc(append(t.Waiting, t.Others...), func(node topology.Node) bool { return node == first.node })
		for _, node := range peers[:min(len(peers), askedAtOnce)] {
			n.post(node, protocol.OpSpeedTest, protocol.EncodeRate(n.merit(*speed)))
		}
	}
}

// fillLink measures this node's uplink while it is offered so many more bytes a second.
func (n *node) fillLink(rate float64) mesh.Traffic { return n.mesh.Measure(20, health.Beat/10, rate) }

// answerSpeedTests tells each peer that asks whether this node can send much more, until it
// stops. Padding takes room from items, so a test that fails puts off others like it.
func (n *node) answerSpeedTests() {
	var failedRate float64
	var failedAt time.Time
	var pause time.Duration
	for {
		var asker peerRate
		select {
		case asker = <-n.speedTests:
		case <-n.ctx.Done():
			return
		}
		if asker.rate < failedRate/2 {
			pause = 0
		} else if time.Since(failedAt) < pause {
			continue
		}
		own := n.fillLink(4 * muchFaster * asker.rate)            // ample, since the asker may do better in its own test
		downlinkIsFull := own.Received-own.Padding > 0.8*own.Sent // which would be why the asker's bytes wait
		if own.Sent > muchFaster*asker.rate && !downlinkIsFull {
			n.post(asker.node, protocol.OpFaster, protocol.EncodeRate(own.Sent))
		} else {
			failedRate, failedAt, pause = asker.rate, time.Now(), min(max(4*pause, health.Doubt.Duration()), health.ShunFor.Duration())
		}
	}
}

// offerRate passes on the body of an OpSpeedTest or an OpFaster, unless its taker is busy.
func offerRate(to chan<- peerRate, from topology.Node, body []byte) error {
	rate, err := protocol.ReadRate(body)
	if err == nil {
		select {
		case to <- peerRate{from, rate}:
		default:
		}
	}
	return err
}

// stepBack has other nodes do without this one for a while.
func (n *node) stepBack() {
	slog.Warn("this node's link is much slower than others, so they will avoid it")
	if members := n.otherMembers(); n.ledger.Leading() && len(members) > 0 {
		n.handOver(members[0], "its link is slow")
	} else {
		n.askToBeAvoided()
	}
}

// askToBeAvoided has this node stop being a parent or a keeper for a while.
func (n *node) askToBeAvoided() {
	var peers []topology.Node
	n.do(func() {
		n.core.Keeper.Decline(health.ShunFor)
		peers = slices.AppendSeq(slices.Collect(maps.Keys(n.accepted)), maps.Keys(n.dialled))
	})
	slices.Sort(peers)
	for _, node := range slices.DeleteFunc(slices.Compact(peers), protocol.IsLocal) {
		n.post(node, protocol.OpSlow, nil)
	}
}
