package mount

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/view"
)

const (
	// maxRead is the most bytes that one request reads.
	maxRead = 1 << 20
	// maxBackground is so high that no read waits in the kernel, where it would
	// have no deadline, behind reads that wait for storage.
	maxBackground = 1 << 14
	// headroom is for what goes with a request's or a reply's payload.
	headroom = 4 << 10

	// longRead takes longer to answer than a thread takes to wake.
	longRead = 64 << 10

	maxResting = 16

	// Opcodes, from linux/fuse.h.
	opRead, opReadDir = 15, 28
)

// A server reads requests from one FUSE connection and replies to them.
//
// Waking a thread costs more than most requests do. So one goroutine, the
// reader, answers each request itself, and passes the reading on to another
// only when a second request is queued, or its own is long or has to wait.
type server struct {
	fd       int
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
	s.protocol = fuse.NewProtocolServer(newFileSystem(root, top, o, s.relieve), &fuse.MountOptions{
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
		request := slices.Clone(s.inbox[:n])
		header := (*fuse.InHeader)(unsafe.Pointer(&request[0]))
		payload := 0
		if header.Opcode == opRead || header.Opcode == opReadDir {
			payload = int((*fuse.ReadIn)(unsafe.Pointer(header)).Size)
		}
		id := header.Unique
		s.answering.Store(id)
		if payload >= longRead || queued(s.fd) {
			s.relieve()
		}
		s.answer(request, payload)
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

// replies holds buffers by size, so that many small waiting requests take little memory.
var replies = [...]struct {
	payload int
	sync.Pool
}{{payload: 16 << 10}, {payload: 128 << 10}, {payload: maxRead}}

// answer replies to a request whose reply has so many bytes of payload at most.
func (s *server) answer(request []byte, payload int) {
	class := &replies[0]
	for i := 1; class.payload < payload; i++ {
		class = &replies[i]
	}
	buf, ok := class.Get().(*[]byte)
	if !ok {
		buf = new(make([]byte, class.payload+headroom))
	}
	defer class.Put(buf)
	if n, _ := s.protocol.HandleRequest([][]byte{request}, [][]byte{*buf}); n > 0 {
		_, _ = unix.Write(s.fd, (*buf)[:n]) // fails only if nobody waits for it any more
	}
}
