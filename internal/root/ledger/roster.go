package ledger

import (
	"math"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	lively   = second / 2 // a member with less silence is counted on
	lost     = 2 * second // one with this much is replaced
	hopeless = 6 * second // or dropped from a council of three, with nobody in its place
	forever  = math.MaxInt
	nearly   = 512 // a learner this many entries behind has caught up
)

// A member is a seat as the root sees it.
type member struct {
	id      identity
	host    string
	root    bool
	voter   bool
	match   uint64 // the last entry that it holds
	current bool   // it has caught up
	silence int
}

func (m member) ready() bool { return m.silence < lively && (m.voter || m.current) }

// A roster is the whole council.
type roster []member

func (r roster) count(is func(member) bool) (n int) {
	for _, m := range r {
		if is(m) {
			n++
		}
	}
	return n
}

func (r roster) on(host string) int { return r.count(func(m member) bool { return m.host == host }) }

// crowd returns the most members on one machine.
func (r roster) crowd() (most int) {
	for _, m := range r {
		most = max(most, r.on(m.host))
	}
	return most
}

// wants reports whether a further member on host would improve a council of the given size.
func (r roster) wants(host string, size int) bool {
	return len(r) < size || len(r) == size && r.on(host)+1 < r.crowd()
}

// next returns the change that the present members call for, or nil. Each one
// adds a voter that is ready or drops one that is not needed, so none weakens
// the majority. calm says that the members have been the same for a while.
func (r roster) next(size int, calm bool) *pb.ConfChange {
	voters := r.count(func(m member) bool { return m.voter })
	ready := r.count(member.ready)
	readyVoters := r.count(func(m member) bool { return m.voter && m.ready() })
	if readyVoters <= voters/2 {
		return nil
	}
	for _, m := range r {
		// Two voters survive no loss, so a third is kept while it may come back.
		if m.silence >= hopeless || m.silence >= lost && (!m.voter || voters != 3 || ready > readyVoters) {
			return change(pb.ConfChangeRemoveNode, m.id)
		}
	}
	var learner, surplus *member
	for i, m := range r {
		if !m.voter && m.ready() && (learner == nil || r.on(m.host) < r.on(learner.host)) {
			learner = &r[i]
		}
		if m.voter && !m.root && (surplus == nil || r.on(m.host) > r.on(surplus.host)) {
			surplus = &r[i]
		}
	}
	switch {
	case learner != nil && (readyVoters < odd(ready) || ready > size):
		return change(pb.ConfChangeAddNode, learner.id)
	case ready < len(r):
		return nil
	case voters > size:
		return change(pb.ConfChangeRemoveNode, surplus.id)
	case voters%2 == 0 && calm:
		return change(pb.ConfChangeAddLearnerNode, surplus.id)
	}
	return nil
}

func change(kind pb.ConfChangeType, id identity) *pb.ConfChange {
	return &pb.ConfChange{Type: kind.Enum(), NodeId: new(id)}
}
