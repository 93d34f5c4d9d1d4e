package mount

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/view"
)

const (
	// maxBackground is so high that no read waits in the kernel, where it would
	// have no deadline, behind reads that wait for storage.
	maxBackground = 1 << 14
	// maxResting is how many workers stay between tasks, since a new goroutine has
	// to grow its stack again.
	maxResting = 16
)

// A server reads requests from one FUSE connection and replies to them.
//
// Waking a thread costs more than most requests do. So one goroutine, the
// reader, answers each request itself, and passes the reading on to another
// only when a second request is queued, or its own is long or has to wait.
// While a rank misses one name after another, a [shadow] takes its requests instead.
type server struct {
	fd       int // does not block
	fs       *fileSystem
	protocol *fuse.ProtocolServer
	shadow   *shadow
	// inbox and poller belong to the reader.
	inbox  []byte
	poller poller
	// answering is the ID of the request that the reader is busy with, or 0.
	answering atomic.Uint64
	// tasks reaches the workers that are resting.
	tasks   chan func()
	resting atomic.Int32
	// gone is closed when the file system has been unmounted or aborted.
	gone chan struct{}
}

// serve starts to answer the requests on fd, which it keeps for good, from
// root, whose path on storage is top.
func serve(fd int, root view.Node, top string, o Options) *server {
	s := newServer(fd, root, top, o)
	s.start(s.read)
	return s
}

func newServer(fd int, root view.Node, top string, o Options) *server {
	_ = unix.SetNonblock(fd, true) // fails only for a closed descriptor, which ends the reader
	s := &server{fd: fd, inbox: newInbox(), poller: newPoller(), tasks: make(chan func()), gone: make(chan struct{})}
	s.fs, s.shadow = newFileSystem(root, top, o, s.relieve), newShadow(s)
	s.protocol = fuse.NewProtocolServer(s.fs, &fuse.MountOptions{
		MaxWrite:                 maxRead,
		MaxBackground:            maxBackground,
		DisableXAttrs:            true,
		DisableReadDirPlus:       true,
		EnableSymlinkCaching:     true,
		ExplicitDataCacheControl: true,
		// EROFS reads an image with asynchronous direct I/O, and only from a
		// file system that cannot stack on others.
		ExtraCapabilities:    fuse.CAP_ASYNC_DIO,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH,
	})
	return s
}

func newInbox() []byte { return make([]byte, maxRead+headroom) }

// take returns the next request, or EAGAIN if none is queued.
func (s *server) take(inbox []byte) (request, error) {
	for {
		switch n, err := unix.Read(s.fd, inbox); err { //nolint:errorlint // it is a bare errno
		case nil:
			return slices.Clone(inbox[:n]), nil
		case unix.EINTR, unix.ENOENT: // the request was withdrawn
		default:
			return nil, err
		}
	}
}

// queued reports whether there is a request to take, after a wait of so many
// milliseconds at most, or of any length for -1.
func (s *server) queued(wait int) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLIN}}, wait)
	return n > 0
}

// read is the reader until it is relieved, or the mount ends.
func (s *server) read() {
	for {
		if !s.shadow.makeWay() {
			s.poller.linger(func() bool { return s.queued(0) })
		}
		r, err := s.take(s.inbox)
		if errors.Is(err, unix.EAGAIN) {
			s.queued(-1)
			continue
		}
		if err != nil {
			close(s.gone)
			return
		}
		id := r.header().Unique
		s.answering.Store(id)
		if r.payload() >= longRead || s.queued(0) {
			s.relieve()
		}
		s.shadow.notice(r, s.answer(r))
		if !s.answering.CompareAndSwap(id, 0) {
			return
		}
	}
}

// relieve starts a new reader if the present one is busy with a request.
func (s *server) relieve() {
	if s.answering.Swap(0) != 0 {
		s.start(s.read)
	}
}

// start gives task to a worker.
func (s *server) start(task func()) {
	select {
	case s.tasks <- task:
	default:
		go s.work(task)
	}
}

func (s *server) work(task func()) {
	defer s.resting.Add(-1)
	for task(); s.resting.Add(1) <= maxResting; task() {
		task = <-s.tasks
		s.resting.Add(-1)
	}
}
