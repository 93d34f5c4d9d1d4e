package fuse

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/prefetch/cores"
	"kestrel.example/treecache/internal/sys/timed"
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
// Waking a thread costs more than most requests do. So a
// reader answers each request itself. It passes the reading on to another worker
// only when its request has to wait or is long. Reads that are ahead of the ranks, or
// would hold up a queued request, go to workers at once. See pagesInTurn for the exception.
type server struct {
	fd       int
	state    *state
	fs       *fileSystem
	protocol *fuse.ProtocolServer
	readers  [cores.MostLookers]reader
	// taken counts the requests that have been read.
	taken atomic.Uint64
	// delegated counts the reads that workers have been given, and have yet to answer.
	delegated atomic.Int64
	pending   pending
	// owed are inherited requests, until the server starts. waiting is told when one has to wait.
	owed    []cell
	waiting chan struct{}
	// pulse holds the descriptor for heartbeats, if there is one.
	pulse []int
	// tasks wakes one of the resting workers.
	tasks   chan func()
	resting atomic.Int32
	// end closes gone, when the file system has been unmounted or aborted.
	gone chan struct{}
	end  func()
}

// newServer returns the server of root on fd.
func newServer(fd int, st *state, root view.Node, o Options) *server {
	s := &server{fd: fd, state: st, tasks: make(chan func()), waiting: make(chan struct{}, 1), gone: make(chan struct{})}
	s.end = sync.OnceFunc(func() { close(s.gone) })
	for i := range s.readers {
		s.readers[i].number, s.readers[i].inbox = i, st.inbox(i)
	}
	s.readers[0].follower = o.Follower
	if o.WarmersCores == nil {
		one, _ := cores.Divide(1)
		o.WarmersCores = func() []int { return one }
	}
	s.pending.cells = slab{state: st, kind: requestCells}
	s.fs = newFileSystem(st, root, o, s.relieve)
	s.protocol = fuse.NewProtocolServer(s.fs, &fuse.MountOptions{
		MaxWrite:                 maxRead,
		MaxBackground:            maxBackground,
		DisableReadDirPlus:       true,
		EnableAcl:                true,
		EnableSymlinkCaching:     true,
		ExplicitDataCacheControl: true,
		ExtraCapabilities:        fuse.CAP_FLOCK_LOCKS | fuse.CAP_POSIX_LOCKS,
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
	if rd := &s.readers[0]; !s.state.greeted.Load() {
		if request(rd.inbox).header().Length == 0 { // or else an earlier mount process has died with it
			if _, err := unix.Read(s.fd, rd.inbox); err != nil {
				return fmt.Errorf("read the kernel's greeting: %w", err)
			}
		}
		copy(s.state.greeting[:], rd.inbox)
		s.state.greeted.Store(true)
		rd.emptyInbox()
	}
	hello := (*fuse.InitIn)(unsafe.Pointer(&s.state.greeting))
	if hello.Flags&needed != needed {
		return ErrOldKernel
	}
	s.fs.minorVersion = hello.Minor
	s.answer(s.state.greeting[:hello.Length], time.Now(), nil) // each mount process's go-fuse must see it
	return nil
}

// closeWhenUnused keeps the descriptor's number from being reused while a late reply may still be written to it.
func (s *server) closeWhenUnused() { runtime.AddCleanup(s, func(fd int) { _ = unix.Close(fd) }, s.fd) }

// start takes up what is owed, and then starts the first reader.
func (s *server) start() {
	for _, c := range s.owed {
		s.retry(c)
	}
	s.owed = nil
	s.delegate(func() { s.read(&s.readers[0]) })
	for _, pulse := range s.pulse {
		go s.beat(pulse)
	}
}

func (s *server) isGone() bool { return timed.IsClosed(s.gone) }

// awaitProgress returns once each reader is through with its present request, and another has been taken if one is queued.
func (s *server) awaitProgress() {
	const pause = 100 * time.Millisecond
	for i := range s.readers {
		holding := &s.readers[i].holding
		for id := holding.Load(); id != 0 && holding.Load() == id && !s.isGone(); {
			time.Sleep(pause)
		}
	}
	for before := s.taken.Load(); s.taken.Load() == before && !s.isGone() && queued(s.fd); {
		time.Sleep(pause)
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
