package ledger

import (
	"math/big"

	"kestrel.example/treecache/internal/topology"
)

// fanOut sets the hops that a commit waits for. Half of the job is within one hop of
// the leader for up to 50 nodes, two for 1,200 and three for 28,000.
const fanOut = 24

// A tree arranges a job's nodes for rounds. Positions are numbered row by row, as in a
// binary heap. The top row hangs from whichever node began the round, so a new leader
// finds nearly all the links open that it needs.
//
// Nodes that are listed together share a machine or a rack, and are lost
// together. So each position is a golden section of the list from the last.
type tree struct{ nodes, fanOut, stride, inverse int }

// above is the position above the top row.
const above = -1

func newTree(nodes, fanOut int) tree {
	const goldenSection = 0.382
	var inverse big.Int
	stride := max(1, int(goldenSection*float64(nodes)))
	for inverse.ModInverse(big.NewInt(int64(stride)), big.NewInt(int64(nodes))) == nil {
		stride++
	}
	return tree{nodes, fanOut, stride, int(inverse.Int64())}
}

func (t tree) node(position int) topology.Node { return topology.Node(position * t.stride % t.nodes) }

func (t tree) position(n topology.Node) int { return int(n) * t.inverse % t.nodes }

// children returns the range of positions just below one.
func (t tree) children(position int) (first, end int) {
	first = (position + 1) * t.fanOut
	return first, min(first+t.fanOut, t.nodes)
}

func (t tree) parent(position int) int { return position/t.fanOut - 1 }

// electionQuorum and commitQuorum add up to more than all nodes. With an even
// number, the half that has the leader carries on.
func (t tree) electionQuorum() int { return t.nodes/2 + 1 }

func (t tree) commitQuorum() int { return (t.nodes + 1) / 2 }
