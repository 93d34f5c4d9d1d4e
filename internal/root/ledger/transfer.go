package ledger

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"kestrel.example/treecache/internal/peer/topology"
)

const wantAgain = second / 4

// A transfer is a member's way back from behind the leader's log. It holds
// Raft's snapshot message back while it pulls the part of the book that it
// lacks, one piece at a time.
type transfer struct {
	offer *pb.Message // nil when there is no transfer
	size  uint64      // of the book that offer stands for
	idle  int         // since the last want
}

// readyFor reports whether the book is long enough for Raft to accept the
// snapshot in m. If not, it sees to it.
func (s *seat) readyFor(m *pb.Message) bool {
	b, _ := readBase(m.GetSnapshot().GetData(), maxNodes) // checked on arrival
	m.Snapshot = b.snapshot()
	if s.book.size() >= b.bookSize {
		s.transfer.offer = nil
		return true
	}
	stalled := s.transfer.offer == nil || s.transfer.idle >= wantAgain
	s.transfer.offer, s.transfer.size = m, b.bookSize
	if stalled {
		s.pull()
	}
	return false
}

func (s *seat) pull() {
	s.transfer.idle = 0
	s.core.send(nodeOf(s.transfer.offer.GetFrom()), want{s.council, s.book.size()})
}

func (s *seat) onWant(from topology.Node, m want) {
	if m.council != s.council || m.offset >= s.book.size() {
		return
	}
	data, err := s.book.piece(m.offset)
	if err == nil {
		if _, _, ok := cutFrame(data); !ok {
			err = s.book.verify()
		}
	}
	if err != nil {
		s.core.fail(err)
		return
	}
	s.core.send(from, piece{m, data})
}

func (s *seat) onPiece(m piece) {
	if s.transfer.offer == nil || m.council != s.council || m.offset != s.book.size() {
		return
	}
	s.book.extend(m.data)
	_ = s.book.flush() // only to save memory; the checkpoint to come must succeed
	switch {
	case s.book.size() >= s.transfer.size:
		s.step(s.transfer.offer)
	case s.book.size() > m.offset:
		s.pull()
	}
}

// offerBaseAgain makes the leader repeat its snapshot after the next heartbeat.
// That costs a few bytes, and is the transfer's only retry.
func (s *seat) offerBaseAgain() {
	s.raft.WithProgress(func(id identity, _ raft.ProgressType, p tracker.Progress) {
		if p.State == tracker.StateSnapshot {
			s.raft.ReportSnapshot(id, raft.SnapshotFailure)
		}
	})
}
