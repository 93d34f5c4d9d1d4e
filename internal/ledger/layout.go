package ledger

import (
	"slices"

	"kestrel.example/treecache/internal/topology"
)

const (
	maxVoters    = 5
	maxSeats     = maxVoters + 1 // one more while a seat moves to a better machine
	maxWitnesses = 8
)

// A layout is what every node works out alike from the list of hosts.
type layout struct {
	hosts     []string
	machines  int
	founders  []topology.Node // the first is node 0
	witnesses []topology.Node // other nodes, which are asked before a founding
}

func newLayout(hosts []string) *layout {
	// Deal the nodes out: each machine's first, then each one's second, and so on.
	var rounds [maxVoters + maxWitnesses][]topology.Node
	dealt := map[string]int{}
	for n, host := range hosts {
		if round := dealt[host]; round < len(rounds) {
			rounds[round] = append(rounds[round], topology.Node(n))
		}
		dealt[host]++
	}
	order := slices.Concat(rounds[:]...)
	size := odd(min(maxVoters, len(hosts)))
	l := &layout{hosts: hosts, machines: len(dealt), founders: slices.Clone(order[:size])}
	// Witnesses span the job, so that they are not lost with the founders' rack.
	rest := order[size:min(len(order), max(len(dealt), len(rounds)))]
	count := min(maxWitnesses, len(rest))
	for i := range count {
		l.witnesses = append(l.witnesses, rest[i*len(rest)/count])
	}
	return l
}

// odd rounds n down to an odd number. One voter more would survive no more losses.
func odd(n int) int { return n - 1 + n%2 }

// stroll returns the i-th node of a round of all nodes in which neighbours,
// which tend to fail together, are far apart.
func (l *layout) stroll(i int) topology.Node {
	const prime = 1_000_003 // above maxNodes, so it divides no job's size
	return topology.Node(i % len(l.hosts) * prime % len(l.hosts))
}
