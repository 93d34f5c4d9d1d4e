package ledger

import (
	"slices"

	"go.etcd.io/raft/v3"

	"kestrel.example/treecache/internal/peer/topology"
)

// Raft's own election timer draws from a global random source, and wakes
// anywhere between one and two timeouts. So only a leader's Raft is ticked, and
// the others are told here when to forget the leader and when to campaign.
const (
	heartbeat = 2
	patience  = 8 * second / 5 // silence after which the root, or its majority, counts as lost
	stagger   = 2              // between one voter's first campaign and the next one's
	forsaken  = 10 * second    // silence after which a seat that holds nothing is dropped
)

func (s *seat) tick() {
	s.store.tick()
	s.transfer.idle++
	s.silence++
	if s.raft.BasicStatus().RaftState == raft.StateLeader {
		s.tickLeader()
		return
	}
	switch {
	case s.silence < patience:
	case !s.bound && s.silence >= forsaken && s.core.news.Term > 0:
		s.core.leave("the root has stopped calling")
	case s.silence == patience:
		s.giveUpLeader()
	case s.bound:
		if s.standIn--; s.standIn <= 0 && (!s.core.reluctant || s.standIn <= -reluctance) {
			s.campaign()
		}
		s.tickRevival()
	}
}

func (s *seat) tickLeader() {
	s.raft.Tick()
	s.offerBaseAgain()
	alone := s.silence >= patience // elected, but yet to commit anything
	if s.reign != nil {
		s.reign.tick()
		alone = !s.reign.hasMajority()
	}
	if alone {
		s.log.Warn("giving up the root: most of the council is out of reach")
		s.abdicate()
	}
}

// Lost says that root seems to have crashed, which spares this member the wait for
// its silence. If that is wrong, the next heartbeat undoes it, and meanwhile only
// a majority that thinks the same can elect.
func (c *Council) Lost(root topology.Node) { c.do(func() { c.core.lost(root) }) }

func (c *core) lost(root topology.Node) {
	if s := c.seat; s != nil && root != c.self && nodeOf(s.lead) == root && s.silence < patience && s.raft.BasicStatus().Lead == s.lead {
		s.giveUpLeader()
	}
}

// giveUpLeader frees this node to vote, and sets its turn to campaign.
func (s *seat) giveUpLeader() {
	_ = s.raft.ForgetLeader() // cannot fail
	rivals := slices.DeleteFunc(slices.Clone(s.applied.voters), func(id identity) bool { return id == s.lead })
	place := slices.Index(rivals, s.id)
	if place < 0 {
		place = len(rivals)
	}
	s.silence, s.standIn = patience, 1+place*stagger
}

// awaitElection leaves a new term's candidate time to win.
func (s *seat) awaitElection() {
	s.silence, s.standIn = max(s.silence, patience), second/2+s.core.random.IntN(second/2)
}

func (s *seat) campaign() {
	s.silence, s.standIn = max(s.silence, patience), second/4+s.core.random.IntN(second/4)
	if slices.Contains(s.applied.voters, s.id) {
		_ = s.raft.Campaign() // cannot fail
		return
	}
	for _, id := range s.applied.voters {
		s.core.send(nodeOf(id), inquiry{id}) // a learner has no other way to find that it was removed, or is orphaned
	}
}

// abdicate ends this node's lead, and spares the others the wait to notice.
func (s *seat) abdicate() {
	s.endReign()
	s.boot()
	s.resign()
}

func (s *seat) resign() {
	for _, id := range s.applied.seats() {
		s.core.send(nodeOf(id), resign{s.id, s.hard.GetTerm()})
	}
	s.lead = s.id
	s.giveUpLeader()
}

func (s *seat) onResign(m resign) {
	if status := s.raft.BasicStatus(); status.RaftState == raft.StateFollower && status.Lead == m.id && status.GetTerm() == m.term {
		s.resigned = m
		s.giveUpLeader()
	}
}

// resume picks up a seat that an earlier process left on disk.
func (s *seat) resume() {
	s.core.settle()
	if s.core.seat != s || !s.bound {
		return
	}
	if s.applied.index > charterIndex {
		s.core.hear(s.report())
	}
	if s.hard.GetVote() == s.id { // it may have been the root
		s.resign()
	}
	if len(s.applied.voters) == 1 {
		s.campaign()
	}
}
