package keep

import (
	"maps"

	"kestrel.example/treecache/internal/peer/health"
	"kestrel.example/treecache/internal/peer/topology"
)

// pace holds the fastest readers back when an input streams through caches that are too
// small for it. A node that fell behind by more than they hold would have the whole input
// fetched again, and a few such nodes would use up its fetches. So while one is reading
// the older half of what is kept here, new copies wait, and the root waits for them.
type pace struct {
	// reached is the serial of the newest copy that each node has come for.
	reached map[topology.Node]int
	// trailing holds when each node that is far behind stops counting, unless it moves on.
	trailing map[topology.Node]health.Beats
	delayed  []delayed
}

type delayed struct {
	until health.Beats
	take  func()
}

// note records that a node has come for one of count copies. It reports whether the node has
// gone back, as one that reads a stream never does.
func (p *pace) note(node topology.Node, serial, newest, count int, now health.Beats) (wentBack bool) {
	if p.reached == nil {
		p.reached, p.trailing = map[topology.Node]int{}, map[topology.Node]health.Beats{}
	}
	if serial < p.reached[node]-count/4 {
		return true
	}
	if p.reached[node] = max(p.reached[node], serial); p.reached[node] < newest-count/2 {
		p.trailing[node] = now + health.Doubt
	} else {
		delete(p.trailing, node)
	}
	return false
}

func (p *pace) holds() bool { return len(p.trailing) > 0 }

// delay has take wait, but never so long that a very slow node could cause others errors.
func (p *pace) delay(now health.Beats, take func()) {
	p.delayed = append(p.delayed, delayed{now + health.Doubt, take})
}

func (p *pace) release(now health.Beats) {
	for len(p.delayed) > 0 && (!p.holds() || now >= p.delayed[0].until) {
		take := p.delayed[0].take
		p.delayed = p.delayed[1:]
		take()
	}
}

func (p *pace) tick(now health.Beats) {
	maps.DeleteFunc(p.trailing, func(_ topology.Node, until health.Beats) bool { return now >= until })
	p.release(now)
}
