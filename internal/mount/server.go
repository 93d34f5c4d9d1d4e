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

	maxResting = 16
)

// A server reads requests from one FUSE connection and replies to them.
//
// Waking a thread costs more than most requests do. So one goroutine, the
// reader, answers each request itself, and passes the reading on to another
// only when a second request is queued, or its own is long or has to wait.
type server struct {
	fd       int
	fs       *fileSystem
	protocol *fuse.ProtocolServer
	// inbox and poller belong to the reader.
	inbox  []byte
	poller poller
	// answering is the ID of the request that the reader is busy with, or 0.
	answering atomic.Uint64
	// turn wakes one of the resting workers.
	turn    chan struct{}
	resting atomic.Int32
	// gone is closed when the file system has been unmounted or aborted.
	gone chan struct{}
}

// serve starts to answer the requests on fd, which it keeps for good, from
// root, whose path on storage is top.
func serve(fd int, root view.Node, top string, o Options) *server {
	s := &server{fd: fd, inbox: make([]byte, maxRead+headroom), poller: newPoller(fd), turn: make(chan struct{}), gone: make(chan struct{})}
	s.fs = newFileSystem(root, top, o, s.relieve)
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
	go s.work()
	return s
}

// work takes turns as the reader. A few workers stay between turns, since a new
// goroutine has to grow its stack again.
func (s *server) work() {
	for s.read() {
		if s.resting.Add(1) > maxResting {
			s.resting.Add(-1)
			return
		}
		<-s.turn
		s.resting.Add(-1)
	}
}

// read is the reader until it is relieved, or returns false at the mount's end.
func (s *server) read() bool {
	for {
		s.poller.linger()
		n, err := unix.Read(s.fd, s.inbox)
		if errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) {
			continue
		}
		if err != nil {
			close(s.gone)
			return false
		}
		r := request(slices.Clone(s.inbox[:n]))
		id := r.header().Unique
		s.answering.Store(id)
		if r.payload() >= longRead || queued(s.fd) {
			s.relieve()
		}
		s.answer(r)
		if !s.answering.CompareAndSwap(id, 0) {
			return true
		}
	}
}

// relieve starts a new reader if the present one is busy with a request.
func (s *server) relieve() {
	if s.answering.Swap(0) == 0 {
		return
	}
	select {
	case s.turn <- struct{}{}:
	default:
		go s.work()
	}
}
