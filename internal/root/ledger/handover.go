package ledger

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/treecache/internal/peer/topology"
)

// reluctance is how much later than the others a reluctant member campaigns. It
// does in the end, since a poor root is better than none.
const reluctance = 2 * second

// HandOver has this node, if it is the root, pass the lead to a member. That may
// take several calls, or fail: Leading tells.
func (c *Council) HandOver(to topology.Node) { c.do(func() { c.core.handOver(to) }) }

// SetReluctant says whether this node would be a poor root, and so should leave
// elections to others.
func (c *Council) SetReluctant(reluctant bool) { c.do(func() { c.core.reluctant = reluctant }) }

func (c *core) handOver(to topology.Node) {
	if !c.leading() {
		return
	}
	r := c.seat.reign
	members := r.members()
	switch at := slices.IndexFunc(members, func(m member) bool { return nodeOf(m.id) == to }); {
	case at < 0 || r.changing:
	case members[at].voter:
		r.raft.TransferLeader(members[at].id)
	case members[at].current: // the next root makes the number of voters odd again
		r.changing = r.raft.ProposeConfChange(change(pb.ConfChangeAddNode, members[at].id)) == nil
	}
	c.settle()
}
