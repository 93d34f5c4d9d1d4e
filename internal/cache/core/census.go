package core

import (
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/topology"
)

const (
	// censusItems is the most items that one census asks about, and censusHolders the most nodes that it names for each.
	censusItems, censusHolders = 1024, 6
)

// A census is a survey of which nodes have some items. It wakes every node, so there is one at a
// time, for all the items that have waited. Each node adds up the answers from below it.
type census struct {
	// roomy counts those that answered and have reserves.
	answered, roomy int
	// holders is by the items' order in the question.
	holders [][]topology.Node
}

// seek tells done which nodes have an item.
func (n *Node) seek(id item.ID, done func(_ census, holders []topology.Node)) {
	n.sought.Push(id, append(n.sought.Get(id), done))
	n.takeCensus()
}

func (n *Node) takeCensus() {
	if n.counting || n.sought.Len() == 0 {
		return
	}
	var ids []item.ID
	var seekers [][]func(census, []topology.Node)
	for id, waiting := range n.sought.All() {
		if len(ids) < censusItems {
			ids, seekers = append(ids, id), append(seekers, waiting)
			n.sought.Delete(id)
		}
	}
	n.counting = true
	n.surveyAll(protocol.OpHolds, protocol.EncodeIDs(ids), func(answers []byte) {
		c := n.sum(answers)
		c.extend(len(ids))
		for i, waiting := range seekers {
			for _, done := range waiting {
				done(c, c.holders[i])
			}
		}
		n.counting = false
		n.takeCensus()
	})
}

// count returns the census of this node alone.
func (n *Node) count(ids []item.ID) census {
	c := census{answered: 1}
	if n.Replica.HasReserves() {
		c.roomy = 1
	}
	for i, id := range ids {
		if n.Cache.Lists(id) || n.Router.IsReadingLate(id) {
			c.add(i, n.Self)
		}
	}
	return c
}

func (c *census) extend(items int) {
	c.holders = append(c.holders, make([][]topology.Node, max(items-len(c.holders), 0))...)
}

func (c *census) add(i int, holder topology.Node) {
	if c.extend(i + 1); len(c.holders[i]) < censusHolders {
		c.holders[i] = append(c.holders[i], holder)
	}
}

func (c census) encode() []byte {
	var pairs wire.Writer
	for i, holders := range c.holders {
		for _, holder := range holders {
			pairs = pairs.Uint(uint64(i)).Uint(uint64(holder))
		}
	}
	return wire.Writer(nil).Uint(uint64(c.answered)).Uint(uint64(c.roomy)).Bytes(pairs)
}

// sum adds up a row of encoded censuses.
func (n *Node) sum(answers []byte) (c census) {
	nodes := n.Topology.Nodes()
	for r := wire.NewReader(answers); r.More(); {
		c.answered, c.roomy = c.answered+r.Below(nodes+1), c.roomy+r.Below(nodes+1)
		for pairs := wire.NewReader(r.Bytes()); pairs.More(); {
			c.add(pairs.Below(censusItems), topology.Node(pairs.Below(nodes)))
		}
	}
	return c
}
