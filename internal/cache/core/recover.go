package core

import (
	"slices"

	"kestrel.example/treecache/internal/cache/call"
	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/replica"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/root"
	"kestrel.example/treecache/internal/topology"
)

// TermsOf returns how an item with such a budget is to be kept.
func TermsOf(b root.Budget) replica.Terms {
	terms := replica.Terms{Worth: protocol.WorthOf(b.Left, b.Spent > 1 || b.Early), Direct: b.Walked, JobFetched: b.JobFetched}
	switch { // a replica must not wait for its own request to the root, which waits for the replica
	case b.Delegated && b.Walked:
		terms.Bypass = protocol.Keeping
	case b.Delegated:
		terms.Bypass = protocol.Ahead
	}
	return terms
}

// Fetched hands an item that the root has just cached to those who wait for it, and to its replicas. It then calls kept.
func (n *Node) Fetched(key item.Key, size int, terms replica.Terms, kept func()) {
	id := n.Topology.ID(key)
	if terms.Stake == protocol.Replaceable && terms.Bypass == 0 { // a later root could not find a reader's copy
		shard := n.Router.Divert(id, n.Replica.Roomy(), n.Replica.IsBusy)
		terms.Readers, terms.Bypass = shard.Readers, shard.Bypass
	}
	if n.Router.IsAskedFor(id) { // so it goes down its tree, and the root's link need not carry it twice
		terms.Direct = false
	}
	n.Router.Arrived(id, n.Self)
	n.Replica.Entrust(key, size, terms, func() {
		n.Router.Kept(id, size)
		kept()
	})
}

// Reader returns the first node for a chunk that is up and fit, among so many that read storage. This node, the root, is always fit.
func (n *Node) Reader(chunk item.Key, chunks uint32, readers int, isFit func(node int) bool) topology.Node {
	for turn := 0; ; turn++ {
		node := n.Topology.Reader(n.Self, readers, chunk, chunks, turn)
		if node == n.Self || isFit(int(node)) && n.Health.Verdict(node) == health.Up {
			return node
		}
	}
}

// Recover brings the root an item that has been fetched before, from its replicas or else
// from the ledger's members. An earlier root may hold what it had no time to have kept.
func (n *Node) Recover(key item.Key, terms replica.Terms, done func(found bool)) {
	n.recover(key, terms, func(look func([]topology.Node)) { look(n.lead.Members) }, done)
}

// recover asks an item's replicas for it, and then the nodes that others names.
func (n *Node) recover(key item.Key, terms replica.Terms, others func(look func([]topology.Node)), done func(found bool)) {
	id := n.Topology.ID(key)
	n.Router.Recover(id, terms.Stake, n.Topology.Deputy(n.Self, id), n.Topology.Replicas(id), func(found bool) {
		if found {
			done(true)
			return
		}
		others(func(nodes []topology.Node) {
			n.Router.Recover(id, terms.Stake, topology.None, slices.Concat(n.Replica.Readers(id), nodes), func(found bool) {
				if found {
					n.Replica.Entrust(key, n.Cache.Size(id), terms, func() {})
				}
				done(found)
			})
		})
	})
}

// A Finding is the result of a search of the whole job.
type Finding struct {
	Found bool
	// Silent counts the nodes that may have the item, and could not give it.
	Silent int
	// CanKeep says that the nodes within reach could hold on to the item if it were fetched
	// for the last time. In a partition they may run out of room, and then the job could
	// never have it again.
	CanKeep bool
}

// Search is Recover from any node.
func (n *Node) Search(key item.Key, terms replica.Terms, done func(Finding)) {
	var finding Finding
	n.recover(key, terms, func(look func([]topology.Node)) {
		n.seek(n.Topology.ID(key), func(c census, holders []topology.Node) {
			finding.Silent = n.Topology.Nodes() - c.answered + len(holders) // if one does not give it, its disk is stalled
			finding.CanKeep = 2*c.roomy > c.answered
			look(holders)
		})
	}, func(found bool) {
		finding.Found = found
		done(finding)
	})
}

// IsKept reports whether this node, one of an item's replicas or a member of the ledger keeps it.
func (n *Node) IsKept(id item.ID, done func(bool)) {
	n.renewFirst(id, slices.Concat([]topology.Node{n.Self}, n.replicasOrDeputy(id), n.lead.Members), done)
}

// Renew has an item's first copy count as new.
func (n *Node) Renew(id item.ID) { n.renewFirst(id, n.replicasOrDeputy(id), func(bool) {}) }

// replicasOrDeputy returns whom to ask whether an item's replicas keep it. In a large job
// a deputy speaks for them all, or the root would come to have a link to every node.
func (n *Node) replicasOrDeputy(id item.ID) []topology.Node {
	if deputy := n.Topology.Deputy(n.Self, id); deputy != topology.None && n.Health.Verdict(deputy) == health.Up {
		return []topology.Node{deputy}
	}
	return n.Topology.Replicas(id)
}

// holds answers a peer that asks whether this node keeps an item. As the root's deputy, it asks the replicas.
func (n *Node) holds(from topology.Node, id item.ID, reply call.Reply) {
	asked := []topology.Node{n.Self}
	if from == n.lead.Root && n.Topology.Deputy(from, id) == n.Self {
		asked = n.Topology.Replicas(id)
	}
	n.renewFirst(id, asked, func(kept bool) { reply(call.If(kept), nil) })
}

// renewFirst renews an item at the first of nodes that keeps it, and reports whether there is one.
func (n *Node) renewFirst(id item.ID, nodes []topology.Node, done func(bool)) {
	var next call.Reply
	next = func(o call.Outcome, _ []byte) {
		if o == call.Done || len(nodes) == 0 {
			done(o == call.Done)
			return
		}
		node := nodes[0]
		if nodes = nodes[1:]; node == n.Self {
			next(call.If(n.Replica.Renew(id)), nil)
		} else {
			n.Calls.Call(node, protocol.OpHolds, protocol.EncodeID(id), next)
		}
	}
	next(call.Refused, nil)
}
