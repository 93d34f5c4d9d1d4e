package peer

import (
	"errors"
	"slices"
	"time"

	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/topology"
)

// A root that sends little may be idle, wait for storage, or have a crawling link.
// To tell, it races the members: it gives way only if its parcel is slow to reach
// them, while one of them reaches another many times faster.

const (
	raceEvery   = 2 * time.Second
	longestRest = time.Minute
	// briskRate is the bytes a second above which a root's link is not doubted.
	briskRate  = 16 << 20
	slowParcel = 200 * time.Millisecond
	fastParcel = slowParcel / 8
	// lostRaces is how many in a row unseat a root.
	lostRaces = 2
)

var errSlowLink = errors.New("its link is far slower than others'")

// watchLink hands the lead to a member whose link is far faster.
func (n *node) watchLink() {
	for rest, lost := raceEvery, 0; n.awaitLead(); {
		before := n.sent.Load()
		time.Sleep(rest)
		sent, rivals := n.sent.Load()-before, n.rivals()
		if sent < parcelSize || float64(sent) > briskRate*rest.Seconds() || len(rivals) < 2 || n.reachesSoon(rivals[0]) {
			rest, lost = raceEvery, 0
			continue
		}
		heir, ok := n.outrunBy(rivals)
		if lost++; !ok { // it is not this link, and races only add to the load
			rest, lost = min(2*rest, longestRest), 0
		}
		if lost >= lostRaces {
			n.giveWay(heir)
		}
	}
}

// rivals returns one member from each other machine that has any.
func (n *node) rivals() []topology.Node {
	seen := map[string]bool{n.spec.Nodes[n.self].Host: true}
	return slices.DeleteFunc(n.otherMembers(), func(m topology.Node) bool {
		host := n.spec.Nodes[m].Host
		defer func() { seen[host] = true }()
		return seen[host]
	})
}

func (n *node) reachesSoon(m topology.Node) bool { return n.sendParcel(n.ctx, m, slowParcel) == nil }

// outrunBy returns a rival that is fast, if this node is slow to reach all the
// others, as it was to reach the first. No parcel goes ahead of a question or of
// the hand-over, since on a slow link it would hold them up.
func (n *node) outrunBy(rivals []topology.Node) (heir topology.Node, ok bool) {
	heir, _ = n.firstToPass(rivals[1:], 4*checkupLimit, func(i int) protocol.Checkup {
		return protocol.Checkup{Receiver: rivals[i], Within: fastParcel}
	})
	return heir, heir != topology.None && !slices.ContainsFunc(rivals[1:], func(m topology.Node) bool { return m != heir && n.reachesSoon(m) })
}

// giveWay hands over to heir, and leaves elections to others for a while.
func (n *node) giveWay(heir topology.Node) {
	n.countAilment(1)
	time.AfterFunc(longestRest, func() { n.countAilment(-1) })
	warnOfHandOver(errSlowLink)
	n.council.HandOver(heir)
}
