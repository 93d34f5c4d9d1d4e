package cache

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/transport/mesh"
	"kestrel.example/treecache/internal/topology"
)

// A node whose link is slow still answers pings, and holds up all who depend on it. So it steps
// back by itself: as a parent, as a replica and as the root. A full link proves nothing, since
// all may be as slow. So two peers that wait for this node fill their own uplinks for a moment,
// and if both carry much more, this node does the same and compares. One peer might just be fast.
// Only the root steps back for its uplink alone. Any other node has relays for that.
//
// Each of these messages goes over a link that its sender dialled, where no chunk is ahead of it.

const (
	// leastRate stands for that of a link which has stalled, in bytes a second.
	leastRate = 100e3
	// askedAtOnce allows for a peer that is busy with another test.
	askedAtOnce = 3
	// busyFor is how long a root that was busy is not compared. Such a one may stumble for a moment.
	busyFor = 3 * stuckAfter
)

// A peerRate is how many bytes a second a peer has sent.
type peerRate struct {
	node topology.Node
	rate float64
}

// A linkSpeed is about the most bytes a second that this node has lately sent, and received.
type linkSpeed struct {
	up, down float64
	// busyAt is when it was last a root that its own work left no cores to go much faster.
	busyAt time.Time
}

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
		theirs := n.awaitOutdone(&speed)
		if theirs == 0 {
			continue
		}
		own := n.fillLink(theirs)
		if speed.up = own.Sent; len(own.Waiting) > 0 && outdoes(theirs, n.merit(speed)) {
			n.giveWay(append(n.otherMembers(), topology.None)[0], fmt.Sprintf("its link is slow: it carries %s a second, and two others %s",
				humanize.Bytes(uint64(n.merit(speed))), humanize.Bytes(uint64(theirs))))
			time.Sleep(health.Doubt.Duration()) // for that to take effect
		}
	}
}

// awaitOutdone asks for speed tests until two peers have passed, and returns the lesser of their
// rates, or 0 once nobody waits for this node. It updates speed.
func (n *node) awaitOutdone(speed *linkSpeed) (theirs float64) {
	for first := (peerRate{node: topology.None}); ; {
		began, before := time.Now(), cpuTime()
		t := n.mesh.Measure(3, health.Beat, 0)
		if n.ledger.Leading() && isBusy(protocol.Progress{Done: int64(cpuTime() - before), Took: time.Since(began)}, runtime.NumCPU()) {
			speed.busyAt = time.Now()
		}
		if n.ledger.Leading() && n.spec.Readers < 2 && len(t.Waiting) > 0 {
			n.linkFull.Add(int64(time.Since(began)))
		}
		speed.down = max(0.95*speed.down, t.Received)
		// One that waits may have a full link of its own. The more wait, the less the past counts.
		if speed.up = max(speed.up*math.Pow(0.95, float64(len(t.Waiting))), t.Sent, leastRate); len(t.Waiting) == 0 || time.Since(speed.busyAt) < busyFor {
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

// isBusy reports whether a root that has used so much CPU would need over half of its machine to go much faster. Ranks and the
// kernel need the rest. Idle peers send more than such a root, but would not in its place.
func isBusy(cpu protocol.Progress, cores int) bool {
	const fewestCores = 4
	return muchFaster*coresOf(cpu) > float64(max(cores, fewestCores))/2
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
