package ledger

import (
	"slices"

	"kestrel.example/treecache/internal/peer/topology"
)

const (
	maxVoters    = 9
	maxSeats     = maxVoters + 1 // one more while a seat moves to a better machine
	maxWitnesses = 8
)

// A layout is what every node works out alike from the list of hosts.
type layout struct {
	hosts     []string
	machines  int
	voters    int             // how many the council should have, if the job has as many nodes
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
	l := &layout{hosts: hosts, machines: len(dealt), voters: votersFor(len(dealt))}
	size := odd(min(l.voters, len(hosts)))
	for _, round := range rounds {
		founders := spread(round, size-len(l.founders))
		rest := slices.DeleteFunc(round, func(n topology.Node) bool { return slices.Contains(founders, n) })
		l.founders = append(l.founders, founders...)
		l.witnesses = append(l.witnesses, spread(rest, maxWitnesses-len(l.witnesses))...)
	}
	return l
}

// votersFor weighs what each voter costs the root against the chance that a tenth
// of the machines take most voters with them: about 1 in 120, 370 and 1,100.
func votersFor(machines int) int {
	switch {
	case machines < 32:
		return 5
	case machines < 256:
		return 7
	}
	return maxVoters
}

// spread returns at most count of nodes, evenly spaced from the first. Hosts
// that are listed together share a rack, and are lost together.
func spread(nodes []topology.Node, count int) []topology.Node {
	picked := make([]topology.Node, min(count, len(nodes)))
	for i := range picked {
		picked[i] = nodes[i*len(nodes)/len(picked)]
	}
	return picked
}

// odd rounds n down to an odd number. One voter more would survive no more losses.
func odd(n int) int { return n - 1 + n%2 }

// stroll returns the i-th node of a round of all nodes in which neighbours,
// which tend to fail together, are far apart.
func (l *layout) stroll(i int) topology.Node {
	const prime = 1_000_003 // above maxNodes, so it divides no job's size
	return topology.Node(i % len(l.hosts) * prime % len(l.hosts))
}
