package fuse

import (
	"bytes"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/view"
)

// opOpen may be the only sign of use, if the file was warmed.
const opOpen = 14

const (
	// maxRead is the most bytes that one request reads. With its header, the reply must fit the 1 MiB to which a user may enlarge a pipe.
	maxRead = 512 << 10
	// headroom is for what goes with a request's or a reply's payload.
	headroom = 4 << 10
	// longRead takes longer to answer than a thread takes to wake. It is more than the largest page.
	longRead = 96 << 10

	// Opcodes, from linux/fuse.h.
	opLookup, opForget, opRead, opGetXAttr, opReadDir, opInterrupt, opIoctl, opBatchForget = 1, 2, 15, 22, 28, 36, 39, 42
)

// A request is one message from the kernel.
type request []byte

func (r request) header() *fuse.InHeader { return (*fuse.InHeader)(unsafe.Pointer(&r[0])) }

// isForget reports whether r only says that the kernel has let inodes go. It has no answer.
func (r request) isForget() bool {
	return r.header().Opcode == opForget || r.header().Opcode == opBatchForget
}

// name returns what a lookup asks for.
func (r request) name() []byte {
	name, _, _ := bytes.Cut(r[unsafe.Sizeof(fuse.InHeader{}):], []byte{0})
	return name
}

// payload returns the most bytes of content or names that r asks for.
func (r request) payload() int {
	if op := r.header().Opcode; op == opRead || op == opReadDir {
		return int((*fuse.ReadIn)(unsafe.Pointer(&r[0])).Size)
	}
	return 0
}

// kernelReplies hold the replies to reads of the kernel's own choosing, by the logarithm of their size. Hundreds of
// those may wait at once, and would in time touch all of as many of the large buffers.
var kernelReplies [bits.UintSize]sync.Pool

// replySize returns the size of the buffer for a payload, which is a power of two and the headroom.
func replySize(payload int) int { return 1<<bits.Len(uint(max(payload, headroom)-1)) + headroom }

// answer replies to r, which was read from the kernel at the given time. The marks are its cell's, and may be nil if the reply is short.
func (s *server) answer(r request, arrived time.Time, marks *atomic.Uint32) {
	if r.header().Opcode == opLookup {
		s.answerLookup(r)
		return
	}
	var buf []byte
	if r.payload() <= view.KernelRead {
		size := replySize(view.KernelRead) // which is more than any attribute
		if r.header().Opcode == opRead {
			size = replySize(r.payload())
		}
		pool := &kernelReplies[bits.Len(uint(size-headroom))]
		small, kept := pool.Get().(*[]byte)
		if !kept {
			small = new(make([]byte, size))
		}
		defer pool.Put(small)
		buf = *small
	} else {
		large := buffer.Get()
		defer large.Release()
		buf = large[:]
	}
	if r.header().Opcode == opRead {
		s.answerRead(r, arrived, buf, marks)
	} else if n, _ := s.protocol.HandleRequest([][]byte{r}, [][]byte{buf}); n > 0 {
		s.reply(buf[:n], marks)
	}
}

// A lookupReply is the whole message that answers a lookup.
type lookupReply struct {
	fuse.OutHeader
	entry fuse.EntryOut
}

func (r *lookupReply) bytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(r)), unsafe.Sizeof(*r))
}

// answerLookup goes around go-fuse, which makes garbage for each miss, and keeps
// one name in the top directory for itself.
func (s *server) answerLookup(r request) {
	var out lookupReply
	if status := s.fs.Lookup(nil, r.header(), string(r.name()), &out.entry); !status.Ok() {
		s.refuse(r, unix.Errno(status))
		return
	}
	out.OutHeader = fuse.OutHeader{Length: uint32(unsafe.Sizeof(out)), Unique: r.header().Unique}
	s.replyShort(out.bytes())
}

// answerMiss answers a lookup with node ID 0, which is a miss that the kernel keeps.
func (s *server) answerMiss(r request) {
	out := lookupReply{entry: fuse.EntryOut{EntryValid: forever}}
	out.OutHeader = fuse.OutHeader{Length: uint32(unsafe.Sizeof(out)), Unique: r.header().Unique}
	s.replyShort(out.bytes())
}

// refuse answers r with an error.
func (s *server) refuse(r request, errno unix.Errno) {
	out := fuse.OutHeader{Length: uint32(unsafe.Sizeof(fuse.OutHeader{})), Status: -int32(errno), Unique: r.header().Unique}
	s.replyShort(unsafe.Slice((*byte)(unsafe.Pointer(&out)), out.Length))
}
