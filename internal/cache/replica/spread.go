package replica

import (
	"slices"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// One connection may carry only a fraction of the root's link. If each replica got just its share, all that
// may be unkept would end up in the queue of the slowest, or of the one after the root, which gets the root's share
// too. The other connections would then idle. So the root passes over a replica whose queue is much longer
// than another's. See journal/root-machine.md.

// A queue is long if it exceeds twice the shortest by some slack. Less evens them out better, but more readers then have
// to ask a second replica. What no rank waits for gets more, since mending moves every copy that is out of its place.
const slack, unhurriedSlack = 3 * item.ChunkSize, 10 * item.ChunkSize

// IsBusy reports whether the root's queue for a node is long, beside those for an item's replicas.
func (k *Replica) IsBusy(id item.ID, node topology.Node) bool { return k.isLong(id, node, slack) }

func (k *Replica) isLong(id item.ID, node topology.Node, by int) bool {
	excess := k.BacklogTo(node) - by
	return excess > 0 && slices.ContainsFunc(k.takers(id), func(other topology.Node) bool { return 2*k.BacklogTo(other) < excess })
}

// takers returns the replicas to which the root may choose to send an item. The next copy goes only to a later one, so two are left for that.
// Both copies should be near, or every node would come to watch every other, and mend after each fault.
func (k *Replica) takers(id item.ID) []topology.Node {
	sound := slices.DeleteFunc(k.Topology.Replicas(id), func(n topology.Node) bool { return n == k.Self || k.Health.Doubts(n) })
	return sound[:max(min(len(sound)-2, k.Topology.Near()-1), 0)]
}

// busyReplicas returns the first few replicas of a new item, if the root had better send it to the one after them.
func (k *Replica) busyReplicas(o protocol.Offer) []topology.Node {
	if o.Holder != k.Self || o.Stake != protocol.Replaceable || k.Topology.Rooms() != nil { // the next replica may be far smaller
		return nil
	}
	rest, takers := o.Rest, k.takers(o.ID)
	if rest[0] == k.Self { // that copy crosses no link, so it is the second that the root sends
		rest = rest[1:]
	}
	takers = slices.DeleteFunc(takers, func(n topology.Node) bool { return !slices.Contains(rest, n) })
	if len(takers) == 0 {
		return nil
	}
	// The root's own share moves first. Then few others have to.
	isOwn := k.Topology.Replicas(o.ID)[0] == k.Self && k.BacklogTo(takers[0]) > item.ChunkSize
	by := slack
	if o.Bypass == 0 {
		by = unhurriedSlack
	}
	if !isOwn && !k.isLong(o.ID, takers[0], by) {
		return nil
	}
	// A reader that is passed over could keep no copy, so the item would visit a third node.
	if at := slices.IndexFunc(takers, func(n topology.Node) bool { return slices.Contains(o.Readers, n) }); at >= 0 {
		takers = takers[:at+1]
	}
	idlest := slices.MinFunc(takers, func(a, b topology.Node) int { return k.BacklogTo(a) - k.BacklogTo(b) })
	return rest[:slices.Index(rest, idlest)]
}

// mostByProxy is how much may be unconfirmed by way of one proxy. It is an eighth of what a large job's root may have unkept.
const mostByProxy = 24 * item.ChunkSize

// roundBusyProxy takes a proxy that has fallen behind out of m's path, if the job is small enough for the root to have
// a link to every replica. Otherwise the weakest proxy would pace the whole input.
func (k *Replica) roundBusyProxy(m protocol.Keep, path []topology.Node) []topology.Node {
	if m.Holder == k.Self && k.unconfirmed[path[0]] >= mostByProxy && k.Topology.Deputy(k.Self, m.ID) == topology.None {
		return m.Rest[:1]
	}
	return path
}
