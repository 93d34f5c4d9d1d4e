package fuse

import (
	"crypto/rand"
	"errors"
	"math/bits"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/prefetch/cores"
)

// A state is what a new mount process needs to take a connection over. It is a file in memory, which outlives
// the mount process: a header, the readers' inboxes, and then chunks of cells. A mount process can be killed between any
// two stores, so each thing there counts only from the store that completes it.
type state struct {
	*stateHeader
	// pinned reports whether each inbox's first page stays mapped, which the first call sees to. No request that can succeed is longer.
	pinned [cores.MostLookers]func() bool
	// fd is -1 for a state that nobody will inherit.
	fd int

	mu sync.Mutex // guards mapped
	// mapped holds all that the file had at first, and then each later chunk.
	mapped *[][]byte
}

type stateHeader struct {
	// mount processes counts those that have had the connection. The first chooses key.
	mountProcesses uint64
	key            [2]uint64
	// incomplete says that the file could not grow.
	incomplete atomic.Bool
	// greeted says that greeting holds the kernel's first request.
	greeted  atomic.Bool
	greeting [longestKept]byte
	sums     sums
	// callers is set by Adopt.
	callers pidSpace
}

// IncompleteAt is the byte of a state's file by which tests keep any mount process from taking it over.
const IncompleteAt = unsafe.Offsetof(stateHeader{}.incomplete)

const (
	chunkSize = 256 << 10
	// The kernel wants room for the longest request that it could ever send. Little of that is touched.
	inboxSize  = maxRead + chunkSize
	inboxAt    = chunkSize
	firstChunk = inboxAt + cores.MostLookers*inboxSize
)

// NewState returns the state file of a new connection.
func NewState() (int, error) {
	fd, err := unix.MemfdCreate("treecache-mount", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return 0, os.NewSyscallError("memfd_create", err)
	}
	_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	if err := errors.Join(err, unix.Ftruncate(fd, firstChunk)); err != nil {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

var errStateLost = errors.New("the record of the mount's open files is incomplete")

// openState maps what NewState has returned, and takes the descriptor over.
func openState(fd int) (*state, error) {
	size, err := unix.Seek(fd, 0, unix.SEEK_END)
	if size < firstChunk {
		return nil, errors.Join(errStateLost, err)
	}
	all, err := unix.Mmap(fd, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	s := stateIn(all, fd)
	s.pinned[0]()
	runtime.AddCleanup(s, func(mapped *[][]byte) {
		for _, m := range *mapped {
			_ = unix.Munmap(m)
		}
		_ = unix.Close(fd)
	}, s.mapped)
	if s.incomplete.Load() {
		return nil, errStateLost
	}
	return s, nil
}

// privateState returns a state that ends with this process.
func privateState() *state { return stateIn(make([]byte, firstChunk), -1) }

func stateIn(memory []byte, fd int) *state {
	s := &state{stateHeader: (*stateHeader)(unsafe.Pointer(&memory[0])), fd: fd, mapped: &[][]byte{memory}}
	if s.mountProcesses == 0 {
		_, _ = rand.Read(unsafe.Slice((*byte)(unsafe.Pointer(&s.key)), unsafe.Sizeof(s.key))) // never fails
	}
	s.mountProcesses++
	for i := range s.pinned {
		first := s.inbox(i)[:1]
		s.pinned[i] = sync.OnceValue(func() bool { return fd >= 0 && pin(first) })
	}
	return s
}

func (s *state) inbox(i int) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(s.stateHeader)), firstChunk)[inboxAt+i*inboxSize:][:inboxSize]
}

// grow returns a new chunk.
func (s *state) grow() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	end := int64(len((*s.mapped)[0]) + (len(*s.mapped)-1)*chunkSize)
	if unix.Ftruncate(s.fd, end+chunkSize) == nil {
		if chunk, err := unix.Mmap(s.fd, end, chunkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err == nil {
			*s.mapped = append(*s.mapped, chunk)
			return chunk
		}
	}
	s.incomplete.Store(true) // this mount process serves on, but none can follow it
	return make([]byte, chunkSize)
}

// A cell holds an inode, another of its names, a lock, a request or the start of its call. Its size is a power of two.
type cell []byte

type cellHeader struct {
	// length is that of the body, which follows, or 0 while the cell is free.
	length atomic.Uint32
	// These can change later. An inode has whether lookups find it, and their count. A request has its strikes, and when it came. A call has when it began.
	small atomic.Uint32
	large atomic.Uint64
}

const cellBody = int(unsafe.Sizeof(cellHeader{}))

func (c cell) header() *cellHeader { return (*cellHeader)(unsafe.Pointer(&c[0])) }
func (c cell) body() []byte        { return c[cellBody:][:c.header().length.Load()] }

type cellKind byte

const (
	inodeCells cellKind = iota + 1
	requestCells
	callCells
	linkCells
	lockCells
)

// A slab gives out cells of one kind. A chunk has cells of one size, and its first
// holds only that kind and the size's logarithm. A slab is not safe for concurrent use.
type slab struct {
	state *state
	kind  cellKind
	// classes holds, by that logarithm, the cells that are free again and the untouched end of the latest chunk.
	classes [18]struct {
		free []cell
		rest []byte
	}
}

// inherit returns the cells that earlier mount processes have left in use. It is called first, and once.
func (s *slab) inherit() (used []cell) {
	for rest := (*s.state.mapped)[0][firstChunk:]; len(rest) >= chunkSize; rest = rest[chunkSize:] {
		kind, log := cellKind(rest[0]), rest[1]
		for at := 1 << log; kind == s.kind && log > 0 && at < chunkSize; at += 1 << log {
			if c := cell(rest[at:][:1<<log]); len(c.body()) > 0 {
				used = append(used, c)
			} else {
				s.classes[log].free = append(s.classes[log].free, c)
			}
		}
	}
	return used
}

// put returns a cell with the given content.
func (s *slab) put(body []byte, small uint32, large uint64) (c cell) {
	log := max(bits.Len(uint(cellBody+len(body)-1)), 7)
	class := &s.classes[log]
	if top := len(class.free) - 1; top >= 0 {
		c, class.free = class.free[top], class.free[:top]
	} else {
		if len(class.rest) == 0 {
			chunk := s.state.grow()
			chunk[0], chunk[1], class.rest = byte(s.kind), byte(log), chunk[1<<log:]
		}
		c, class.rest = class.rest[:1<<log], class.rest[1<<log:]
	}
	copy(c[cellBody:], body)
	c.header().small.Store(small)
	c.header().large.Store(large)
	c.header().length.Store(uint32(len(body)))
	return c
}

func (s *slab) free(c cell) {
	c.header().length.Store(0)
	class := &s.classes[bits.TrailingZeros(uint(len(c)))]
	class.free = append(class.free, c)
}
