package route

import (
	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/item"
)

// period is the least time for which an event counts as recent. The most is twice that.
const period = health.Doubt / 2

// recent counts what a node has been asked for lately, and what has come to it.
type recent struct {
	now, before counts
	age         health.Beats
	// trickled counts the bytes of this beat's trickle.
	trickled int
}

type counts struct {
	requests map[item.ID]int
	// byPeers holds the items that peers have asked for.
	byPeers map[item.ID]bool
	// These count bytes: of those items, of the ones that became popular, of all that came,
	// of what came for this node's mount process, and of what replicas have confirmed to it.
	asked, popular, arrived, forMountProcess, kept int
}

func (r *recent) request(id item.ID, size int, local bool) {
	if r.now.requests == nil {
		r.now.requests, r.now.byPeers = map[item.ID]int{}, map[item.ID]bool{}
	}
	r.now.requests[id]++
	if !local && !r.now.byPeers[id] {
		r.now.asked += size
		r.now.byPeers[id] = true
	}
}

func (r *recent) requests(id item.ID) int { return r.now.requests[id] + r.before.requests[id] }
func (r *recent) arrived() int            { return r.now.arrived + r.before.arrived }
func (r *recent) isEmpty() bool           { return len(r.now.requests)+len(r.before.requests)+r.arrived() == 0 }

// inStep reports whether much of what peers asked for has turned out popular, so that the next
// will too. A referral would then only take a turn on a replica's link that its children need.
func (r *recent) inStep() bool {
	return 3*(r.now.popular+r.before.popular) > r.now.asked+r.before.asked
}

func (r *recent) tick() {
	r.trickled = 0
	if r.age++; r.age >= period {
		r.now, r.before, r.age = counts{}, r.now, 0
	}
}
