package fuse

import (
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/cores"
	"kestrel.example/treecache/internal/view"
)

const (
	// maxBackground is so high that no read waits in the kernel, where it would
	// have no deadline, behind reads that wait for storage.
	maxBackground = 1 << 14

	maxResting = 16
)

// A server reads requests from one FUSE connection and replies to them.
//
// Waking a thread costs more than most requests do. So one goroutine, the
// reader, answers each request itself. It passes the reading on to another worker
// only when its request has to wait or is long. Reads that are ahead of the ranks, or
// would hold up a queued request, go to workers at once. See pagesInTurn for the exception.
type server struct {
	fd       int
	state    *state
	fs       *fileSystem
	protocol *fuse.ProtocolServer
	// inbox and follower belong to the reader.
	inbox    []byte
	follower cores.Follower
	// answering is the ID of the request that the reader is busy with, or 0.
	answering atomic.Uint64
	// taken counts the requests that have been read.
	taken   atomic.Uint64
	pending pending
	// owed are inherited requests, until the server starts. waiting is told when one has to wait.
	owed    []cell
	waiting chan struct{}
	// pulse holds the descriptor for heartbeats, if there is one.
	pulse []int
	// tasks wakes one of the resting workers.
	tasks   chan func()
	resting atomic.Int32
	// gone is closed when the file system has been unmounted or aborted.
	gone chan struct{}
}

// newServer returns the server of root on fd.
func newServer(fd int, st *state, root view.Node, o Options) *server {
	s := &server{fd: fd, state: st, follower: o.Follower, inbox: st.inbox, tasks: make(chan func()), waiting: make(chan struct{}, 1), gone: make(chan struct{})}
	s.pending.cells = slab{state: st, kind: requestCells}
	s.fs = newFileSystem(st, root, o, s.relieve)
	s.protocol = fuse.NewProtocolServer(s.fs, &fuse.MountOptions{
		MaxWrite:                 maxRead,
		MaxBackground:            maxBackground,
		DisableReadDirPlus:       true,
		EnableAcl:                true,
		EnableSymlinkCaching:     true,
		ExplicitDataCacheControl: true,
		ExtraCapabilities:        fuse.CAP_FLOCK_LOCKS,
		// A file system that can stack on others cannot lie under as many.
		DisabledCapabilities: fuse.CAP_PASSTHROUGH,
		// An error from go-fuse itself would pass the guard by, where a crash has the request tried again.
		PanicHandler: func(why any) fuse.Status { panic(why) },
	})
	return s
}

// ErrOldKernel says that the kernel's FUSE cannot keep the promises.
var ErrOldKernel = errors.New("this kernel's FUSE cannot skip opens or look names up in parallel; treecache needs Linux 5.1, or RHEL 8's 4.18 with its updates")

// greet answers the kernel's first request, which says what it can do. Its version
// would not tell, since vendors bring features back to old kernels.
func (s *server) greet() error {
	const needed = fuse.CAP_NO_OPEN_SUPPORT | fuse.CAP_NO_OPENDIR_SUPPORT | fuse.CAP_PARALLEL_DIROPS
	if !s.state.greeted.Load() {
		if request(s.inbox).header().Length == 0 { // or else an earlier mount process has died with it
			if _, err := unix.Read(s.fd, s.inbox); err != nil {
				return fmt.Errorf("read the kernel's greeting: %w", err)
			}
		}
		copy(s.state.greeting[:], s.inbox)
		s.state.greeted.Store(true)
		s.emptyInbox()
	}
	hello := (*fuse.InitIn)(unsafe.Pointer(&s.state.greeting))
	if hello.Flags&needed != needed {
		return ErrOldKernel
	}
	s.fs.minorVersion = hello.Minor
	s.answer(s.state.greeting[:hello.Length], time.Now()) // each mount process's go-fuse must see it
	return nil
}

// closeWhenUnused keeps the descriptor's number from being reused while a late reply may still be written to it.
func (s *server) closeWhenUnused() { runtime.AddCleanup(s, func(fd int) { _ = unix.Close(fd) }, s.fd) }

// start takes up what is owed, and then starts the reader.
func (s *server) start() {
	for _, c := range s.owed {
		s.retry(c)
	}
	s.owed = nil
	s.delegate(s.read)
	for _, pulse := range s.pulse {
		go s.beat(pulse)
	}
}

func (s *server) isGone() bool {
	select {
	case <-s.gone:
		return true
	default:
		return false
	}
}

// awaitProgress returns once the reader has nothing to do, or has taken another request.
func (s *server) awaitProgress() {
	for before := s.taken.Load(); s.taken.Load() == before && !s.isGone() && (queued(s.fd) || s.answering.Load() != 0); {
		time.Sleep(100 * time.Millisecond)
	}
}

// delegate has a worker do task.
func (s *server) delegate(task func()) {
	select {
	case s.tasks <- task:
	default:
		go s.work(task)
	}
}

// work does task and later ones. A few workers stay between tasks, since a new
// goroutine has to grow its stack again.
func (s *server) work(task func()) {
	for task(); s.resting.Add(1) <= maxResting; task() {
		select {
		case task = <-s.tasks:
		case <-s.gone:
			return
		}
		s.resting.Add(-1)
	}
	s.resting.Add(-1)
}

// read is the reader until it is relieved, or the mount ends.
func (s *server) read() {
	var seat cores.Seat
	defer seat.Leave()
	for {
		s.emptyInbox()
		s.follower.Await(&seat, func() bool { return queued(s.fd) })
		n, err := s.receive()
		if errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) {
			continue
		}
		if err != nil {
			close(s.gone)
			return
		}
		r := request(s.inbox[:n])
		h := *r.header()
		byWarmer := s.fs.IsWarmer(h.Pid)
		s.taken.Add(1)
		s.fs.Clock.Touch()
		s.fs.Counters.requests.Add(1)
		if !byWarmer && (h.Opcode == opLookup || h.Opcode == opOpen || h.Opcode == opRead || h.Opcode == opReadDir) {
			s.fs.guard.noteUse(caller(h.Pid))
			s.fs.history.lockers.noteUser(caller(h.Pid))
		}
		missed := h.Opcode == opLookup && s.fs.rulesOut(&h, r.name(), !byWarmer)
		paging := h.Opcode == opRead && byWarmer && s.fs.pagesInTurn(h.NodeId)
		var closed *gate
		if h.Opcode == opLookup && !missed && !byWarmer {
			closed = s.fs.convoy.gateFor(caller(h.Pid), s.fs.inodes.get(h.NodeId), r.name())
		}
		switch {
		case missed:
			s.answerMiss(r)
		case closed != nil:
			own := s.keep(r, time.Now())
			s.delegate(func() {
				s.fs.convoy.hold(closed)
				s.settle(own)
			})
		case h.Opcode == opLookup && !byWarmer && s.follower.Warming():
			// It is most likely at a gate, and a new reader would first have to move to the warmer's core.
			own := s.keep(r, time.Now())
			s.delegate(func() { s.settle(own) })
		case r.isForget():
			s.answer(r, time.Time{})
		case h.Opcode == opIoctl:
			// Python asks whether each file that it opens is a terminal. The kernel keeps
			// no answer, so this is the one request that every rank repeats.
			s.refuse(r, unix.ENOTTY)
		case h.Opcode == opInterrupt:
			// Programs do not expect EINTR from a file, and every request has a
			// deadline. After this answer the kernel sends no more interrupts.
			s.refuse(r, unix.ENOSYS)
		case h.Opcode == opRead && !paging && (byWarmer || queued(s.fd)):
			// A request has no deadline until it is read, so the reader empties the queue first.
			own := s.keep(r, time.Now())
			s.delegate(func() { s.settle(own) })
		default:
			own := s.keep(r, time.Now()) // the inbox may pass to another reader
			s.answering.Store(h.Unique)
			if !paging && request(own.body()).payload() >= longRead {
				s.relieve()
				seat.Leave()
			}
			misses := s.fs.Counters.misses.Load()
			s.settle(own)
			if !s.answering.CompareAndSwap(h.Unique, 0) {
				return
			}
			missed = s.fs.Counters.misses.Load() > misses
		}
		s.follower.Note(h.Pid, byWarmer && (h.Opcode == opLookup || h.Opcode == opGetXAttr), missed)
	}
}

// pagesInTurn reports whether the reader itself answers the reads ahead in a file. That spares a wake-up for each, and holds
// other requests up for some milliseconds. Workers are faster where cores are many, and for software, which may be compressed.
func (fs *fileSystem) pagesInTurn(id uint64) bool {
	return fs.FewCores && !job.WithinAny(fs.inodes.get(id).path(), fs.Ranks.Software.trees)
}

// queued reports whether a read of fd would return at once.
func queued(fd int) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return n > 0
}

// relieve is called when a request has to wait. It starts a new reader if the present one is busy with a request.
func (s *server) relieve() {
	select {
	case s.waiting <- struct{}{}:
	default:
	}
	if s.answering.Swap(0) != 0 {
		s.delegate(s.read)
	}
}
