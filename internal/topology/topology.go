// Package topology computes a job's trees from its node list. It does no I/O
// and keeps no state about failures, so every node derives the same answers.
//
// Each distribution tree is a tree of machines, with a tree of nodes inside each machine.
// So an item crosses the network to a machine once, however many nodes run there.
//
// A tree also puts all nodes in one order, and a node only ever asks nodes
// that come before it. Whatever each node believes about who is up, requests
// cannot go round in a circle. Above the first node of every tree is the
// root, whichever node that is at the time.
package topology

import (
	"slices"
	"sync/atomic"

	"kestrel.example/treecache/internal/item"
)

// A Node is a node's number in the job.
type Node int32

// None is no node.
const None Node = -1

// A Tree is the number of one distribution tree.
type Tree int

// A Topology is a job's trees and its ring of replicas.
type Topology struct {
	// Salt gives items the IDs that place them.
	item.Salt
	machines [][]Node // each machine's nodes
	places   []place  // by node
	ring     []Node   // neighbours are on different machines where possible
	trees    int
	// fanOut is that of the trees of machines, and innerFanOut of those inside one.
	fanOut, innerFanOut int
	// shares is nil until the ring is weighed.
	shares atomic.Pointer[shares]
}

// A place says where a node is in machines, and on the ring.
type place struct{ machine, slot, ring int32 }

// New returns the topology of the nodes that run on hosts, with at most the
// given fan-out and number of trees.
func New(hosts []string, fanOut, trees int, salt item.Salt) *Topology {
	t := &Topology{Salt: salt, places: make([]place, len(hosts)), ring: make([]Node, 0, len(hosts))}
	numbers := map[string]int32{}
	for n, host := range hosts {
		m, known := numbers[host]
		if !known {
			m = int32(len(t.machines))
			numbers[host] = m
			t.machines = append(t.machines, nil)
		}
		t.places[n] = place{machine: m, slot: int32(len(t.machines[m]))}
		t.machines[m] = append(t.machines[m], Node(n))
	}
	for slot := 0; len(t.ring) < len(hosts); slot++ {
		for _, nodes := range t.machines {
			if slot < len(nodes) {
				t.places[nodes[slot]].ring = int32(len(t.ring))
				t.ring = append(t.ring, nodes[slot])
			}
		}
	}
	t.fanOut, t.innerFanOut = evenFanOut(len(t.machines), fanOut), fanOut
	if len(t.machines) == 1 {
		t.fanOut = evenFanOut(len(hosts), fanOut)
		t.innerFanOut = t.fanOut
	}
	t.trees = min(trees, t.fanOut)
	return t
}

// Nodes returns how many nodes the job has.
func (t *Topology) Nodes() int { return len(t.places) }

// SameMachine reports whether two nodes share an uplink.
func (t *Topology) SameMachine(a, b Node) bool { return t.places[a].machine == t.places[b].machine }

// FanOut returns the most children that a machine has in a tree, or a node in a machine.
func (t *Topology) FanOut() int { return t.innerFanOut }

// Width returns how many children a full parent has in the top levels of a tree.
func (t *Topology) Width() int { return t.fanOut }

// Trees returns how many trees there are.
func (t *Topology) Trees() int { return t.trees }

// TreeOf returns the tree that carries an item. A file's chunks take turns.
func (t *Topology) TreeOf(k item.Key) Tree { return Tree(t.ID(k).Place() % uint32(t.trees)) }

func (t *Topology) across(s Tree) heap { return newHeap(len(t.machines), t.fanOut, s, t.trees) }

func (t *Topology) within(machine int, s Tree) heap {
	return newHeap(len(t.machines[machine]), t.innerFanOut, s, t.trees)
}

// gateway returns the node through which a tree enters a machine.
func (t *Topology) gateway(machine int, s Tree) Node {
	return t.machines[machine][t.within(machine, s).top()]
}

// Head returns the first node of a tree, whose parent is the root.
func (t *Topology) Head(s Tree) Node { return t.gateway(t.across(s).top(), s) }

// Parent returns n's parent when all nodes are up, or None for the head.
func (t *Topology) Parent(n Node, s Tree) Node {
	machine, slot := int(t.places[n].machine), int(t.places[n].slot)
	if p, ok := t.within(machine, s).parent(slot); ok {
		return t.machines[machine][p]
	}
	if p, ok := t.across(s).parent(machine); ok {
		return t.gateway(p, s)
	}
	return None
}

// Children returns n's children when all nodes are up.
func (t *Topology) Children(n Node, s Tree) []Node {
	machine, slot := int(t.places[n].machine), int(t.places[n].slot)
	var children []Node
	if t.gateway(machine, s) == n {
		for _, m := range t.across(s).children(machine) {
			children = append(children, t.gateway(m, s))
		}
	}
	for _, c := range t.within(machine, s).children(slot) {
		children = append(children, t.machines[machine][c])
	}
	return children
}

// Path returns the nodes from a tree's head down to n.
func (t *Topology) Path(n Node, s Tree) []Node {
	var path []Node
	for ; n != None; n = t.Parent(n, s) {
		path = append(path, n)
	}
	slices.Reverse(path)
	return path
}

// Parents returns the nodes that n may ask, best first: its own parent, then
// the stand-ins for when those before are lost. After them comes only the root.
func (t *Topology) Parents(n Node, s Tree) []Node {
	machine, slot := int(t.places[n].machine), int(t.places[n].slot)
	var parents []Node
	for _, p := range t.within(machine, s).elders(slot) {
		parents = append(parents, t.machines[machine][p])
	}
	for _, m := range t.across(s).elders(machine) {
		parents = append(parents, t.gateway(m, s))
	}
	return parents
}

// Below returns how many nodes are below n in a tree.
func (t *Topology) Below(n Node, s Tree) (count int) {
	for _, c := range t.Children(n, s) {
		count += 1 + t.Below(c, s)
	}
	return count
}

// Descendants returns, by node, how many are below it in the tree where it has most.
func (t *Topology) Descendants() []int {
	most := make([]int, t.Nodes())
	for n := range most {
		for s := range Tree(t.trees) {
			most[n] = max(most[n], t.Below(Node(n), s))
		}
	}
	return most
}
