package ledger

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/treecache/internal/peer/topology"
)

const (
	searchEvery = 2
	firstSearch = 4  // nodes asked in a search's first round; each later one doubles
	widest      = 64 // nodes asked in one round
	eagerRounds = 20 // after which a search asks only a few nodes, now and then
)

// A recruiter is the root's search for new members.
type recruiter struct {
	former []topology.Node // just removed; each is asked first, in case it is back
	offers []identity      // free identities heard of in this round and the last
	stale  int             // how many offers are from the last round
	next   int             // the place in the layout's stroll
	rounds int
}

func (r *reign) onHello(h hello) {
	if h.free && !slices.Contains(r.recruiter.offers, h.id) && len(r.recruiter.offers) < 2*widest {
		r.recruiter.offers = append(r.recruiter.offers, h.id)
	}
	r.govern()
}

// govern proposes the next change of members, if there is one to make.
func (r *reign) govern() {
	if r.changing {
		return
	}
	members := r.members()
	next := members.next(r.core.voters, r.now-r.changed >= lost)
	if next == nil {
		next = r.enlist(members)
	}
	if next != nil && r.raft.ProposeConfChange(next) == nil {
		r.changing = true
		r.log.Debug("changing the council", "change", next.GetType(), "node", nodeOf(next.GetNodeId()))
	}
}

// enlist takes the first offer from the least crowded machine, if it is wanted.
func (r *reign) enlist(members roster) *pb.ConfChange {
	host := func(id identity) string { return r.core.hosts[nodeOf(id)] }
	best := -1
	offers := r.recruiter.offers
	for i, id := range offers {
		if r.wanted(members, nodeOf(id)) && (best < 0 || members.on(host(id)) < members.on(host(offers[best]))) {
			best = i
		}
	}
	if best < 0 {
		return nil
	}
	id := offers[best]
	r.recruiter.offers = slices.Delete(offers, best, best+1)
	if best < r.recruiter.stale {
		r.recruiter.stale--
	}
	return change(pb.ConfChangeAddLearnerNode, id)
}

func (r *reign) wanted(members roster, n topology.Node) bool {
	return members.wants(r.core.hosts[n], r.core.voters) && !slices.ContainsFunc(members, func(m member) bool { return nodeOf(m.id) == n })
}

// recall tells the nodes that were just removed, which also invites them back.
func (r *reign) recall() {
	for _, n := range slices.Sorted(slices.Values(r.recruiter.former)) {
		r.core.ask(n)
	}
	r.recruiter.former, r.recruiter.rounds = nil, 0
}

// search invites nodes while the council is short of members, or could be
// spread over more machines.
func (r *reign) search() {
	if r.now%searchEvery != 0 {
		return
	}
	s, nodes := &r.recruiter, len(r.core.hosts)
	s.offers = s.offers[s.stale:]
	s.stale = len(s.offers)
	members := r.members()
	short := len(members) < min(r.core.voters, nodes)
	crowded := (members.crowd()-1)*r.core.machines >= len(members)
	if !short && !crowded {
		return
	}
	width := min(widest, firstSearch<<min(s.rounds, 8))
	if s.rounds++; s.rounds > eagerRounds {
		if s.rounds%4 != 0 {
			return
		}
		width = 2 * firstSearch
	}
	for range nodes {
		s.next++
		if n := r.core.stroll(s.next); r.wanted(members, n) {
			r.core.ask(n)
			if width--; width == 0 {
				return
			}
		}
	}
}
