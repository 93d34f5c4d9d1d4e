package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// A Region is the RAM that holds what a node must not forget when its process is replaced: a few
// words, and then its log.
type Region interface {
	// Grow returns all of the memory, which is then at least size bytes long. It may have moved.
	Grow(size int) []byte
}

// A word is the offset of a number in a Region. Each is stored by one instruction,
// so a process can be killed at any moment.
type word int

const (
	wordTerm     word = 8 * iota // the highest term that the node has promised to follow
	wordStanding                 // its Standing
	wordSeq                      // the last number that it gave to a round
	wordEnd                      // the length of its log
	wordUsed                     // the offset after which it has used no grant of its last term as leader

	headerSize = int(8 * iota)
)

// valueBits is how much of a word is its number. The rest is a checksum.
const valueBits = 52

// sealed returns v with a checksum, which is not 0 for 0.
func sealed(v uint64) uint64 {
	const width = 64 - valueBits
	return v | ^(v^v>>width^v>>(2*width)^v>>(3*width)^v>>(4*width))<<valueBits
}

func (w word) put(memory []byte, v int) { binary.LittleEndian.PutUint64(memory[w:], sealed(uint64(v))) }

func (w word) in(memory []byte) (v int, sound bool) {
	stored := binary.LittleEndian.Uint64(memory[w:])
	value := stored % (1 << valueBits)
	return int(value), stored == sealed(value)
}

// A Standing says whether a node can vouch for all that it has ever promised.
type Standing int

const (
	// Recovering is a node that has run before, and has lost its Region.
	Recovering Standing = iota
	// Unsure is a node that cannot tell whether it has run before.
	Unsure
	// Voter is a node that has never run before, and stays one for as long as it has its Region.
	Voter
	// admitted is a node that has become a voter since it started.
	admitted
)

func emptyRegion(s Standing) []byte {
	memory := make([]byte, headerSize)
	for _, w := range vouching {
		w.put(memory, 0)
	}
	wordStanding.put(memory, int(s))
	return memory
}

// NewHeap returns a Region that lasts only as long as this process, for simulations.
func NewHeap(s Standing) Region { return &heap{emptyRegion(s)} }

type heap struct{ bytes []byte }

func (h *heap) Grow(size int) []byte {
	h.bytes = append(h.bytes, make([]byte, max(0, size-len(h.bytes)))...)
	return h.bytes
}

// maxRegion is address space only. A grant takes 15 bytes of it.
const maxRegion = 4 << 30

// regionSize is as much of maxRegion as ulimit -f allows, and leaves most of ulimit -v to the rest of the process.
func regionSize() int64 {
	var files, addresses unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_FSIZE, &files) // neither fails
	_ = unix.Getrlimit(unix.RLIMIT_AS, &addresses)
	return int64(min(maxRegion, files.Cur, addresses.Cur/16))
}

// Prepare makes f, a file in memory, ready for Map. It keeps what an earlier run
// of the same node has left there.
func Prepare(f *os.File, s Standing) error {
	info, err := f.Stat()
	if err != nil || info.Size() > int64(headerSize) {
		return err
	}
	return reset(f, s)
}

func reset(f *os.File, s Standing) error {
	if _, err := f.WriteAt(emptyRegion(s), 0); err != nil {
		return err
	}
	return f.Truncate(regionSize())
}

// isSound reports whether a file of a size has all its words and entries. It maps nothing, since to touch a hole takes room.
func isSound(f *os.File, size int64) bool {
	header := make([]byte, headerSize)
	if _, err := f.ReadAt(header, 0); err != nil {
		return false
	}
	for _, w := range vouching {
		if _, sound := w.in(header); !sound {
			return false
		}
	}
	end, _ := wordEnd.in(header)
	if int64(headerSize+end) > size {
		return false
	}
	entries := make([]byte, end)
	_, err := f.ReadAt(entries, int64(headerSize))
	return err == nil && wholeEntries(entries)
}

// Map returns a prepared file as a Region. If that is damaged or short, it becomes that of a node that has rebooted.
func Map(f *os.File) (Region, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	if !isSound(f, info.Size()) {
		slog.Warn("this node's ledger is damaged, so it counts as rebooted")
		if err := reset(f, Recovering); err != nil {
			return nil, fmt.Errorf("empty the damaged ledger: %w", err)
		}
	} else if info.Size() < regionSize() {
		_ = f.Truncate(regionSize()) // it has lost only room to grow, and a mapping can do without that
	}
	if info, err = f.Stat(); err != nil {
		return nil, err
	}
	bytes, err := unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the ledger's memory: %w", err)
	}
	m := &mapping{shared: bytes[:headerSize], retry: rate.Sometimes{Interval: time.Second}}
	m.allocate = func(from, to int) (err error) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = unix.Fallocate(int(f.Fd()), 0, int64(from), int64(to-from))
		}
		return err
	}
	return m, nil
}

// A mapping is a Region in a file. Others may fill that file system, and a root that could not log
// what it had read would have spent a fetch on nothing. So the memory then moves into this process
// until there is room again. Meanwhile the file is that of a node that has rebooted.
type mapping struct {
	shared   []byte // as far as pages are allocated; touching others could raise SIGBUS
	allocate func(from, to int) error
	private  *heap // nil while the file is in use
	retry    rate.Sometimes
}

func (m *mapping) Grow(size int) []byte {
	if m.private != nil {
		m.retry.Do(m.moveBack)
	}
	if m.private == nil {
		err := m.extend(size)
		if err == nil {
			return m.shared
		}
		slog.Warn("/dev/shm has no room for the ledger, so this node holds it in its cache process meanwhile", "err", err)
		m.moveOut()
	}
	return m.private.Grow(size)
}

func (m *mapping) extend(size int) error {
	const step = 64 << 10
	if size <= len(m.shared) {
		return nil
	}
	if size += step - size%step; size > cap(m.shared) {
		return unix.EFBIG
	}
	err := m.allocate(len(m.shared), size)
	if err == nil {
		m.shared = m.shared[:size]
	}
	return err
}

// vouching is the order in which a file's words are set. They are cleared in the opposite one, so
// that a process that is killed on the way leaves neither a voter nor a log without the rest.
var vouching = []word{wordTerm, wordSeq, wordUsed, wordEnd, wordStanding}

func (m *mapping) moveOut() {
	file := log{memory: m.shared[:cap(m.shared)]}
	m.private = &heap{slices.Clone(file.memory[:headerSize+file.end()])}
	for _, w := range slices.Backward(vouching) {
		file.store(w, 0)
	}
}

func (m *mapping) moveBack() {
	if m.extend(len(m.private.bytes)) != nil {
		return
	}
	from, file := log{memory: m.private.bytes}, log{memory: m.shared}
	copy(file.memory[headerSize:], from.bytes())
	for _, w := range vouching {
		file.store(w, from.load(w))
	}
	m.private = nil
}
