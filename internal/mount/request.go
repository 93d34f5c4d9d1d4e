package mount

import (
	"bytes"
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/buffer"
	"kestrel.example/treecache/internal/view"
)

const (
	// maxRead is the most bytes that one request reads.
	maxRead = 1 << 20
	// headroom is for what goes with a request's or a reply's payload.
	headroom = 4 << 10
	// longRead takes longer to answer than a thread takes to wake.
	longRead = 64 << 10

	// Opcodes, from linux/fuse.h.
	opLookup, opRead, opReadDir = 1, 15, 28
)

// A request is one message from the kernel.
type request []byte

func (r request) header() *fuse.InHeader { return (*fuse.InHeader)(unsafe.Pointer(&r[0])) }

// payload returns the most bytes of content or names that r asks for.
func (r request) payload() int {
	if op := r.header().Opcode; op == opRead || op == opReadDir {
		return int((*fuse.ReadIn)(unsafe.Pointer(&r[0])).Size)
	}
	return 0
}

// name returns what a lookup asks for.
func (r request) name() string {
	name, _, _ := bytes.Cut(r[unsafe.Sizeof(fuse.InHeader{}):], []byte{0})
	return string(name)
}

// kernelReplies hold the reply to any read of the kernel's own choosing. Hundreds of those
// may wait at once, and would in time touch all of as many of the large buffers.
var kernelReplies = sync.Pool{New: func() any { return new([view.KernelRead + headroom]byte) }}

// answer replies to r, and reports whether it was a miss.
func (s *server) answer(r request) (missed bool) {
	if r.header().Opcode == opLookup {
		var out lookupReply
		status := s.fs.Lookup(nil, r.header(), r.name(), &out.entry)
		return s.replyToLookup(r, &out, status)
	}
	var buf []byte
	if r.payload() <= view.KernelRead {
		small := kernelReplies.Get().(*[view.KernelRead + headroom]byte)
		defer kernelReplies.Put(small)
		buf = small[:]
	} else {
		large := buffer.Get()
		defer large.Release()
		buf = large[:]
	}
	if n, _ := s.protocol.HandleRequest([][]byte{r}, [][]byte{buf}); n > 0 {
		s.reply(buf[:n])
	}
	return false
}

// answerAtOnce replies to r if it is a lookup that needs no wait.
func (s *server) answerAtOnce(r request) (missed, answered bool) {
	var out lookupReply
	if r.header().Opcode != opLookup || !s.fs.lookupAtOnce(r.header(), r.name(), &out.entry) {
		return false, false
	}
	return s.replyToLookup(r, &out, fuse.OK), true
}

// A lookupReply is made without go-fuse, whose garbage would be most of a miss's
// cost, and which keeps one name in the top directory for itself.
type lookupReply struct {
	fuse.OutHeader
	entry fuse.EntryOut
}

func (s *server) replyToLookup(r request, out *lookupReply, status fuse.Status) (missed bool) {
	length := unsafe.Sizeof(*out)
	if !status.Ok() {
		length = unsafe.Sizeof(out.OutHeader)
	}
	out.OutHeader = fuse.OutHeader{Length: uint32(length), Status: -int32(status), Unique: r.header().Unique}
	s.reply(unsafe.Slice((*byte)(unsafe.Pointer(out)), length))
	return status.Ok() && out.entry.NodeId == 0
}

func (s *server) reply(message []byte) {
	_, _ = unix.Write(s.fd, message) // fails only if nobody waits for it any more
}
