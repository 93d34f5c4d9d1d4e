package topology

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func hosts(machines, each int) []string {
	names := make([]string, machines*each)
	for n := range names {
		names[n] = fmt.Sprint("host", n/each)
	}
	return names
}

func TestEveryTreeIsOneTreeOverAllNodes(t *testing.T) {
	for _, shape := range [][2]int{{1, 1}, {1, 2}, {2, 1}, {3, 1}, {1, 16}, {9, 1}, {10, 3}, {2, 40}, {65, 1}, {14, 5}, {63, 11}, {240, 40}} {
		for _, fanOut := range []int{1, 2, 8} {
			top := New(hosts(shape[0], shape[1]), fanOut, 8, item.Salt{})
			for s := range Tree(top.Trees()) {
				reached := []Node{top.Head(s)}
				require.Equal(t, None, top.Parent(top.Head(s), s))
				for i := 0; i < len(reached); i++ {
					for _, child := range top.Children(reached[i], s) {
						require.Equal(t, reached[i], top.Parent(child, s))
						require.Equal(t, reached[i], top.Parents(child, s)[0])
						reached = append(reached, child)
					}
				}
				require.Len(t, reached, top.Nodes(), "%v fan-out %d", shape, fanOut)
			}
		}
	}
}

func TestANodeForwardsNoMoreThanItReceives(t *testing.T) {
	sizes := []int{500, 9600, 20000}
	for machines := 2; machines < 300; machines++ {
		sizes = append(sizes, machines)
	}
	for _, machines := range sizes {
		top := New(hosts(machines, 1), 8, 8, item.Salt{})
		require.GreaterOrEqual(t, top.Trees(), min(machines-1, 4))
		for n := range Node(machines) {
			children := 0
			for s := range Tree(top.Trees()) {
				// Node 0 is the root, and so asks no parent.
				children += len(slices.DeleteFunc(top.Children(n, s), func(c Node) bool { return c == 0 }))
			}
			require.LessOrEqual(t, children, top.Trees(), "node %d of %d", n, machines)
			require.True(t, n != 0 || children == 0, "the first root has children among %d", machines)
		}
	}
}

func TestAnItemEntersEachMachineOnce(t *testing.T) {
	names := hosts(24, 40)
	top := New(names, 8, 8, item.Salt{})
	for s := range Tree(top.Trees()) {
		crossings := 0
		for n := range Node(top.Nodes()) {
			if p := top.Parent(n, s); p == None || names[p] != names[n] {
				crossings++
			}
		}
		require.Equal(t, 24, crossings)
	}
}

func TestReplicasAreOnDifferentMachines(t *testing.T) {
	names := hosts(24, 40)
	top := New(names, 8, 8, item.Salt{})
	for i := range uint32(500) {
		replicas := top.Replicas(top.ID(item.ChunkOf("/f", i)))
		require.NotEqual(t, names[replicas[0]], names[replicas[1]])
	}
}

// recovery is the shape that one tree takes when each node uses the first of
// its parents that it believes to be up, as a running node does.
type recovery struct{ moved, mostAdopted, atRoot, depth int }

func recoverFrom(t *testing.T, top *Topology, s Tree, down func(asker, n Node) bool) (r recovery) {
	parent, adopted := make([]Node, top.Nodes()), map[Node]int{}
	for n := range Node(top.Nodes()) {
		parents := top.Parents(n, s)
		parent[n] = None
		if i := slices.IndexFunc(parents, func(p Node) bool { return !down(n, p) }); i >= 0 {
			parent[n] = parents[i]
		}
		switch {
		case down(None, n):
		case parent[n] == None:
			r.atRoot++
		case parent[n] != parents[0]:
			r.moved++
			adopted[parent[n]]++
			r.mostAdopted = max(r.mostAdopted, adopted[parent[n]])
		}
	}
	for n := range Node(top.Nodes()) {
		depth := 0
		for at := n; at != None; at = parent[at] {
			if depth++; depth > top.Nodes() {
				t.Fatalf("node %d is in a cycle", n)
			}
		}
		r.depth = max(r.depth, depth)
	}
	return r
}

func TestOnlyALostNodesChildrenMoveAndTheySpreadOut(t *testing.T) {
	top := New(hosts(9600, 1), 8, 8, item.Salt{})
	for _, lost := range top.Path(9599, 3) {
		r := recoverFrom(t, top, 3, func(_, n Node) bool { return n == lost })
		orphans := len(top.Children(lost, 3))
		if lost == top.Head(3) {
			orphans-- // the eldest takes its place at the root
		}
		require.Equal(t, orphans, r.moved)
		require.LessOrEqual(t, r.mostAdopted, 2)
		require.Equal(t, 1, r.atRoot)
	}
}

func TestMassFailuresAt9600NodesLeaveNoCycleNoRushAndNoOverload(t *testing.T) {
	for _, each := range []int{1, 10, 40} {
		top := New(hosts(9600/each, each), 8, 8, item.Salt{})
		for seed := range uint64(12) {
			random := rand.New(rand.NewPCG(seed, uint64(each)))
			s := Tree(random.IntN(top.Trees()))
			lost := make([]bool, top.Nodes())
			switch seed % 3 {
			case 0: // a tenth of the nodes
				for n := range lost {
					lost[n] = random.IntN(10) == 0
				}
			case 1: // a tenth of the machines
				for _, m := range random.Perm(9600 / each)[:960/each] {
					for n := range each {
						lost[m*each+n] = true
					}
				}
			case 2: // a rack of 40 nodes that holds the top of the tree
				for n := range 40 {
					lost[(int(top.Head(s))/each*each+n)%9600] = true
				}
			}
			r := recoverFrom(t, top, s, func(asker, n Node) bool {
				return lost[n] || asker != None && random.IntN(100) == 0 // some suspicions are wrong
			})
			t.Logf("%d a machine, seed %d: %+v", each, seed, r)
			require.LessOrEqual(t, r.atRoot, 16)
			require.LessOrEqual(t, r.mostAdopted, 16)
			require.LessOrEqual(t, r.depth, 20)
		}
	}
}

func TestEachHalfOfTheHostListHasAReplicaOfEveryItem(t *testing.T) {
	for _, nodes := range []int{2, 7, 12, 33, 9600} {
		names := make([]string, nodes)
		for n := range names {
			names[n] = strconv.Itoa(n)
		}
		top := New(names, 8, 8, item.Salt{})
		for i := range uint32(200) {
			replicas := top.Replicas(top.ID(item.ChunkOf("/f", i)))
			require.Less(t, int(slices.Min(replicas)), nodes/2)
			require.GreaterOrEqual(t, int(slices.Max(replicas)), nodes/2)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(replicas))), len(replicas))
		}
	}
}
