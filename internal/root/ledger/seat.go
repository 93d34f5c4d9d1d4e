package ledger

import (
	"fmt"
	"io"
	"log"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kestrel.example/treecache/internal/peer/topology"
)

// quiet keeps Raft's commentary out of the job's log. It still panics when asked to.
var quiet = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// A seat is one identity's part in Raft.
type seat struct {
	*store
	core  *core
	raft  *raft.RawNode
	reign *reign // while this node is the root

	lead     identity // the last leader heard
	silence  int      // since then
	standIn  int      // until the next campaign, once the leader is given up
	resigned resign   // the last leader that gave up
	transfer transfer

	gone     map[identity]bool // members whose nodes have dropped those identities
	orphaned int               // for how long this member could have revived the council
}

func newSeat(c *core, st *store) *seat {
	s := &seat{store: st, core: c, gone: map[identity]bool{}}
	s.boot()
	return s
}

// boot starts Raft from the store, as a follower of nobody.
func (s *seat) boot() {
	var err error
	s.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        s.id,
		Storage:                   s.store,
		Applied:                   s.applied.index,
		HeartbeatTick:             heartbeat,
		ElectionTick:              2 * patience, // a backstop: see election.go
		PreVote:                   true,
		CheckQuorum:               true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             batchSize,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          4 << 20,
		Logger:                    quiet,
	})
	if err != nil {
		panic(fmt.Sprintf("ledger: Raft refuses its configuration: %v", err))
	}
}

func (s *seat) receive(from topology.Node, m message) {
	switch m := m.(type) {
	case resign:
		s.onResign(m)
	case want:
		s.onWant(from, m)
	case piece:
		s.onPiece(m)
	}
}

// step gives Raft a message.
func (s *seat) step(m *pb.Message) {
	kind, current := m.GetType(), m.GetTerm() >= s.hard.GetTerm()
	fromLeader := kind == pb.MsgApp || kind == pb.MsgHeartbeat || kind == pb.MsgSnap
	if current && (kind == pb.MsgHeartbeat && m.GetCommit() > s.lastIndex() || kind == pb.MsgAppResp && m.GetIndex() > s.lastIndex()) {
		s.log.Warn("dropping a ledger message about entries that this node never had", "from", nodeOf(m.GetFrom()))
		return
	}
	if s.resigned == (resign{m.GetFrom(), m.GetTerm()}) && fromLeader {
		return // it was overtaken
	}
	if kind == pb.MsgSnap && !s.readyFor(m) {
		return
	}
	delete(s.gone, m.GetFrom()) // a disk that refused to be wiped can bring an identity back
	before := s.hard.GetTerm()
	_ = s.raft.Step(m) // fails only for an answer from a former member
	switch status := s.raft.BasicStatus(); {
	case current && fromLeader:
		s.lead, s.silence = m.GetFrom(), 0
		clear(s.gone)
	case s.reign != nil && (kind == pb.MsgAppResp || kind == pb.MsgHeartbeatResp):
		if _, ok := s.reign.heard[m.GetFrom()]; ok {
			s.reign.heard[m.GetFrom()] = s.reign.now
		}
		if kind == pb.MsgAppResp && !m.GetReject() {
			s.reign.answered(m.GetFrom(), m.GetIndex())
		}
		s.reign.release()
	case status.RaftState == raft.StateLeader:
		s.silence = 0
	case status.GetTerm() > before:
		s.awaitElection()
	}
}

// advance handles one batch of Raft's work: save, then send, then apply.
func (s *seat) advance() error {
	rd := s.raft.Ready()
	if err := s.save(rd); err != nil {
		return err
	}
	send := s.post
	if s.reign != nil {
		send = s.reign.dispatch
		if slices.ContainsFunc(rd.CommittedEntries, isChange) { // all must hear of it at once
			s.reign.sendDeferred()
			send = s.post
		}
	}
	for _, m := range rd.Messages {
		send(m)
	}
	status := s.raft.BasicStatus()
	if s.reign != nil && (status.RaftState != raft.StateLeader || status.GetTerm() != s.applied.term) {
		s.endReign()
	}
	for _, e := range rd.CommittedEntries {
		s.apply(e)
	}
	s.raft.Advance(rd)
	if s.reign == nil && status.RaftState == raft.StateLeader && status.GetTerm() == s.applied.term {
		s.beginReign()
	}
	return s.compact()
}

func (s *seat) post(m *pb.Message) { s.core.send(nodeOf(m.GetTo()), raftMessage{s.council, m}) }

func (s *seat) apply(e *pb.Entry) {
	s.applied.index, s.applied.term = e.GetIndex(), e.GetTerm()
	s.weight += entryWeight + len(e.GetData())
	if isChange(e) {
		change := &pb.ConfChange{}
		_ = proto.Unmarshal(e.GetData(), change) // checked on arrival
		members := s.raft.ApplyConfChange(change)
		s.applied.version, s.applied.voters, s.applied.learners = e.GetIndex(), members.Voters, members.Learners
		maps.DeleteFunc(s.gone, func(id identity, _ bool) bool { return !slices.Contains(s.applied.seats(), id) })
		return
	}
	if outcomes := s.book.enter(e.GetIndex(), e.GetTerm(), e.GetData()); s.reign != nil && len(outcomes) > 0 {
		s.reign.committed(e.GetIndex(), outcomes)
	}
}

// report returns the news as of the applied entry.
func (s *seat) report() News {
	n := News{Term: s.applied.term, Root: topology.None, council: s.council, version: s.applied.version}
	if status := s.raft.BasicStatus(); status.GetTerm() == n.Term && status.Lead != raft.None {
		n.Root = nodeOf(status.Lead)
	} else if s.core.news.Term == n.Term && s.core.news.council == n.council {
		n.Root = s.core.news.Root
	}
	if n.newer(s.core.news) {
		n.seats = s.applied.seats()
		for _, id := range n.seats {
			n.Members = append(n.Members, nodeOf(id))
		}
		slices.Sort(n.Members)
	}
	return n
}
