package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/treecache/internal/item/wire"
)

// A base sums up the log to some entry. It stands in for Raft's snapshot, and
// names the ledger's content only by the book's length.
type base struct {
	index, term      uint64
	bookSize         uint64
	version          uint64 // the index of the last change of members
	voters, learners []identity
}

func (b base) seats() []identity { return slices.Concat(b.voters, b.learners) }

func (b base) encode() wire.Writer {
	w := wire.Writer{}.Uint(b.index).Uint(b.term).Uint(b.bookSize).Uint(b.version)
	return appendIdentities(appendIdentities(w, b.voters), b.learners)
}

func readBase(data []byte, nodes int) (base, error) {
	r := wire.NewReader(data)
	b := base{uint64(r.Below(1 << 62)), r.Uint(), r.Uint(), r.Uint(), readIdentities(r, nodes), readIdentities(r, nodes)}
	seats := b.seats()
	slices.Sort(seats)
	if b.term == 0 || len(b.voters) == 0 || len(seats) > maxSeats || len(seats) != len(slices.Compact(seats)) {
		r.Fail()
	}
	return b, r.Close()
}

func (b base) snapshot() *pb.Snapshot {
	return &pb.Snapshot{Data: b.encode(), Metadata: &pb.SnapshotMetadata{
		Index: new(b.index), Term: new(b.term), ConfState: &pb.ConfState{Voters: b.voters, Learners: b.learners},
	}}
}

// The log is cut each time that this much has been applied. An entry counts as
// its bytes plus what Raft's structures take.
const (
	compactEvery = 1 << 20
	entryWeight  = 256
)

// A store is everything that an identity must not forget: Raft's log and hard
// state, and the book. It is Raft's Storage.
type store struct {
	*raft.MemoryStorage
	disk        disk
	log         *slog.Logger
	incarnation uint64
	id          identity
	council     uint64
	bound       bool // it holds a part of council's log, and can serve no other
	hard        *pb.HardState
	applied     base
	book        *book
	wal         *wal // nil until the first write, and while the disk fails
	resumable   bool // the disk holds a wal of this identity
	unsaved     bool // the disk failed, and the seat lives in memory

	ticks   int
	weight  int    // applied since the last compaction
	lastCut uint64 // the applied index at the last compaction
}

// InitialState tells a new Raft node where to start.
func (s *store) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return s.hard, pb.EnsureConfState(s.applied.snapshot().GetMetadata().GetConfState()), nil
}

// Snapshot is free, so it is always of the present.
func (s *store) Snapshot() (*pb.Snapshot, error) {
	s.applied.bookSize = s.book.size()
	return s.applied.snapshot(), nil
}

func (s *store) lastIndex() uint64 {
	i, _ := s.LastIndex() // never fails in memory
	return i
}

// reset replaces the log by b.
func (s *store) reset(b base) {
	s.MemoryStorage, s.applied, s.lastCut = raft.NewMemoryStorage(), b, b.index
	_ = s.ApplySnapshot(b.snapshot()) // nothing is older than an empty log
	s.hard = &pb.HardState{Term: new(max(s.hard.GetTerm(), b.term)), Vote: new(s.hard.GetVote()), Commit: new(b.index)}
}

// load fills the store from its disk.
func (s *store) load(nodes int) error {
	sv, err := readWAL(s.disk, nodes)
	if err != nil {
		return err
	}
	if sv.incarnation != s.incarnation || nodeOf(sv.id) != nodeOf(s.id) {
		return errors.New("it is from another run of the machine, and may be out of date")
	}
	if sv.council != 0 {
		if s.book, err = loadBook(s.disk); err != nil {
			return fmt.Errorf("its book is lost: %s", err.Error())
		}
		if s.book.size() < sv.base.bookSize {
			s.book.close()
			return fmt.Errorf("its book is %w", errDamaged)
		}
	}
	s.id, s.council, s.bound, s.resumable = sv.id, sv.council, sv.council != 0, true
	s.reset(sv.base)
	for _, u := range sv.updates {
		s.hard = u.hard
		_ = s.Append(u.entries) // never fails in memory
	}
	if f, err := s.disk.open(walFile); err == nil { // or else the next write starts another
		s.wal = &wal{f, sv.size}
	}
	return nil
}

// save records what rd asks to be kept. It fails only if the disk neither
// takes that nor gives up the older state, and then rd must not be acted on.
func (s *store) save(rd raft.Ready) error {
	fresh := !raft.IsEmptySnap(rd.Snapshot)
	if fresh {
		b, _ := readBase(rd.Snapshot.GetData(), maxNodes) // checked on arrival
		s.reset(b)
	}
	if !raft.IsEmptyHardState(rd.HardState) {
		s.hard = rd.HardState
	}
	_ = s.Append(rd.Entries) // never fails in memory
	// A commit index can be learned again, but Raft's changes of members are
	// safe only if a restart does not take them back.
	if !fresh && !rd.MustSync && !slices.ContainsFunc(rd.CommittedEntries, isChange) {
		return nil
	}
	fresh = fresh || !s.bound
	s.bound = s.bound || len(rd.Entries) > 0 || !raft.IsEmptySnap(rd.Snapshot)
	switch {
	case s.unsaved:
		return nil
	case fresh || s.wal == nil:
		return s.survive(s.checkpoint())
	default:
		return s.survive(s.wal.append(update{s.hard, rd.Entries}.frame()))
	}
}

func isChange(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange }

// checkpoint writes a new wal that starts at the applied entry.
func (s *store) checkpoint() error {
	sv := saved{incarnation: s.incarnation, id: s.id}
	u := update{hard: &pb.HardState{Term: s.hard.Term, Vote: s.hard.Vote}}
	if s.bound {
		if err := s.book.flush(); err != nil {
			return err
		}
		s.applied.bookSize = s.book.size()
		sv.council, sv.base, u.hard = s.council, s.applied, s.hard
		if last := s.lastIndex(); last > s.applied.index {
			u.entries, _ = s.Entries(s.applied.index+1, last+1, math.MaxUint64) // unapplied, so not cut
		}
	}
	sv.updates = []update{u}
	w, err := createWAL(s.disk, sv)
	if err != nil {
		return err
	}
	s.closeWAL()
	s.wal, s.resumable, s.unsaved = w, true, false
	return nil
}

// survive lets the seat go on in memory after a failed write, by making sure
// that no later process resumes it from what is now out of date.
func (s *store) survive(failure error) error {
	if failure == nil || s.unsaved {
		return nil
	}
	s.closeWAL()
	if s.resumable {
		if err := s.disk.remove(walFile); err != nil {
			return errors.Join(failure, err)
		}
	}
	s.resumable, s.unsaved = false, true
	s.log.Warn("cannot write the ledger; keeping it in memory, where a restart would lose it", "err", failure)
	return nil
}

// compact cuts the log when it is due. Memory keeps one more stretch than the
// disk, for members that are a little behind.
func (s *store) compact() error {
	if s.weight < compactEvery {
		return nil
	}
	_ = s.Compact(s.lastCut) // fails only if there is nothing to cut
	s.weight, s.lastCut = 0, s.applied.index
	if err := s.checkpoint(); s.wal == nil { // if there is one, it is whole, and only grows longer
		return s.survive(err)
	}
	return nil
}

// tick tries a failed disk again, once a second.
func (s *store) tick() {
	if s.ticks++; s.unsaved && s.ticks%second == 0 && s.checkpoint() == nil {
		s.log.Info("the ledger is on disk again")
	}
}

func (s *store) closeWAL() {
	if s.wal != nil {
		s.wal.file.Close()
		s.wal = nil
	}
}

func (s *store) close() {
	s.closeWAL()
	s.book.close()
}
