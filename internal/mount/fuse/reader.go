package fuse

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/prefetch/cores"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A reader takes requests from the kernel. One goroutine at a time acts as it.
//
// The first reader is always at work. One more joins for each further core on which the warmer is
// looking names up, and leaves with it. If it stayed, it would be woken for a searching rank's misses.
type reader struct {
	number   int
	inbox    []byte
	follower cores.Follower
	// joined says that a further reader is at work, or never can be.
	joined atomic.Bool
	// holding is the ID of the request that it has taken, or 0. So is answering, while that request may have it relieved.
	holding, answering atomic.Uint64
}

func (rd *reader) emptyInbox() { request(rd.inbox).header().Length = 0 }

// summon starts the further readers that the warmer has work for.
func (s *server) summon() {
	for i := range s.fs.WarmersCores()[1:] {
		rd := &s.readers[1+i]
		if rd.joined.Load() || rd.joined.Swap(true) {
			continue
		}
		// Another reader can take the request that a poll has announced, so each needs its inbox pinned. See receive.
		if s.state.pinned[0]() && s.state.pinned[rd.number]() {
			s.delegate(func() { s.read(rd) })
		}
	}
}

// place puts a reader where it will take its next request. It reports false if the reader is no longer needed.
func (s *server) place(rd *reader, seat *cores.Seat) bool {
	switch warmers := s.fs.WarmersCores(); {
	case rd.number >= len(warmers):
		return false
	case len(warmers) > 1, rd.follower.Warming():
		seat.Take(warmers[rd.number])
	default:
		rd.follower.Await(seat, func() bool { return queued(s.fd) })
	}
	return true
}

// read acts as a reader until it is relieved or no longer needed, or the mount ends.
func (s *server) read(rd *reader) {
	var seat cores.Seat
	defer seat.Leave()
	for {
		rd.emptyInbox()
		rd.holding.Store(0)
		if !s.place(rd, &seat) {
			rd.joined.Store(false)
			return
		}
		n, err := s.receive(rd)
		if errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) {
			continue
		}
		if err != nil {
			s.end()
			return
		}
		r := request(rd.inbox[:n])
		h := *r.header()
		byWarmer := s.fs.IsWarmer(h.Pid)
		rd.holding.Store(h.Unique)
		s.taken.Add(1)
		s.fs.Clock.Touch()
		s.fs.Counters.requests.Add(1)
		if byWarmer {
			s.summon()
		} else if h.Opcode == opLookup || h.Opcode == opOpen || h.Opcode == opRead || h.Opcode == opReadDir {
			s.fs.guard.NoteUse(procfs.Thread(h.Pid))
			s.fs.deadlines.NoteUser(procfs.Thread(h.Pid))
		}
		missed := h.Opcode == opLookup && s.fs.rulesOut(&h, r.name(), !byWarmer)
		paging := h.Opcode == opRead && byWarmer && s.fs.pagesInTurn(h.NodeId)
		var closed *gate
		if h.Opcode == opLookup && !missed && !byWarmer {
			closed = s.fs.convoy.gateFor(procfs.Thread(h.Pid), s.fs.inodes.get(h.NodeId), r.name())
		}
		switch {
		case missed:
			s.answerMiss(r)
		case closed != nil:
			own := s.keep(rd, r, time.Now())
			s.delegate(func() {
				s.fs.convoy.hold(closed)
				s.settle(own)
			})
		case h.Opcode == opLookup && !byWarmer && rd.follower.Warming():
			// It is most likely at a gate, and a new reader would first have to move to the warmer's core.
			own := s.keep(rd, r, time.Now())
			s.delegate(func() { s.settle(own) })
		case r.isForget():
			s.answer(r, time.Time{}, nil)
		case h.Opcode == opIoctl:
			// Python asks whether each file that it opens is a terminal. The kernel keeps
			// no answer, so this is the one request that every rank repeats.
			s.refuse(r, unix.ENOTTY)
		case h.Opcode == opInterrupt:
			// Programs do not expect EINTR from a file, and every request has a
			// deadline. After this answer the kernel sends no more interrupts.
			s.refuse(r, unix.ENOSYS)
		case h.Opcode == opRead && !paging && s.delegated.Load() < s.fs.room.fewestReads() && (byWarmer || queued(s.fd)):
			// A request has no deadline until it is read, so the reader empties the queue first. But it must not outrun the room's refusals.
			own := s.keep(rd, r, time.Now())
			s.delegated.Add(1)
			s.delegate(func() {
				s.settle(own)
				s.delegated.Add(-1)
			})
		default:
			own := s.keep(rd, r, time.Now()) // the inbox may pass to another reader
			rd.answering.Store(h.Unique)
			if !paging && request(own.body()).payload() >= longRead {
				s.relieve()
				seat.Leave()
			}
			misses := s.fs.Counters.misses.Load()
			s.settle(own)
			if !rd.answering.CompareAndSwap(h.Unique, 0) {
				return
			}
			missed = s.fs.Counters.misses.Load() > misses
		}
		rd.follower.Note(h.Pid, byWarmer && (h.Opcode == opLookup || h.Opcode == opGetXAttr), missed)
	}
}

// pagesInTurn reports whether the reader itself answers the reads ahead in a file. That spares a wake-up for each, and holds
// other requests up for some milliseconds. Workers are faster where cores are many, and for software, which may be compressed.
func (fs *fileSystem) pagesInTurn(id uint64) bool {
	return fs.FewCores && !fs.Ranks.Software.Covers(fs.inodes.get(id).Path())
}

// queued reports whether a read of fd would return at once.
func queued(fd int) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return n > 0
}

// relieve is called when a request has to wait. Any reader that is answering a request may be the one, so other goroutines take their places.
func (s *server) relieve() {
	select {
	case s.waiting <- struct{}{}:
	default:
	}
	for i := range s.readers {
		if rd := &s.readers[i]; rd.answering.Swap(0) != 0 {
			s.delegate(func() { s.read(rd) })
		}
	}
}
