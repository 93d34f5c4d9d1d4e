package ledger

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// maxDeferred is the most entries that are kept from a member until the next tick.
const maxDeferred = 128

// A thrift spares the members that a majority does not need. Waking one costs far
// more than the entry does. So each tick's first entry goes to all, and the rest
// go at once only to the voters that answered it first. The others get them in
// one message, at the next tick.
type thrift struct {
	race     uint64     // the index of this tick's first entry
	forAll   bool       // the latest proposal may wait for more than a majority
	quickest []identity // at most enough for a majority
	deferred []*pb.Message
	nudged   []identity // sent an empty append since the last tick
}

// answered notes that a member holds the log up to index.
func (r *reign) answered(id identity, index uint64) {
	t := &r.thrift
	if index >= t.race && !r.hasQuickest() && slices.Contains(r.applied.voters, id) && !slices.Contains(t.quickest, id) {
		t.quickest = append(t.quickest, id)
	}
}

func (r *reign) hasQuickest() bool { return len(r.thrift.quickest) >= len(r.applied.voters)/2 }

// dispatch sends m now, later or never.
func (r *reign) dispatch(m *pb.Message) {
	t, to := &r.thrift, m.GetTo()
	if m.GetType() != pb.MsgApp {
		r.post(m)
		return
	}
	if at := slices.IndexFunc(t.deferred, func(d *pb.Message) bool { return d.GetTo() == to }); at >= 0 {
		earlier := t.deferred[at]
		t.deferred = slices.Delete(t.deferred, at, at+1)
		if m.GetIndex() == earlier.GetIndex()+uint64(len(earlier.Entries)) {
			earlier.Entries, earlier.Commit, m = append(earlier.Entries, m.Entries...), m.Commit, earlier
		} else {
			r.post(earlier)
		}
	}
	switch {
	case len(m.Entries) == 0:
		// Raft follows every commit with an empty append. One a tick does the same work.
		if !slices.Contains(t.nudged, to) {
			t.nudged = append(t.nudged, to)
			r.post(m)
		}
	case !t.forAll && len(m.Entries) < maxDeferred && r.hasQuickest() && !slices.Contains(t.quickest, to):
		m.Entries = slices.Clip(m.Entries) // they are the log's own
		t.deferred = append(t.deferred, m)
	default:
		r.post(m)
	}
}

// sendDeferred sends all that was held back, and starts a new race.
func (r *reign) sendDeferred() {
	for _, m := range r.thrift.deferred {
		r.post(m)
	}
	r.thrift = thrift{race: r.lastIndex() + 1}
}
