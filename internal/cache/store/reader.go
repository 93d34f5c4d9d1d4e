package store

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// ErrAbsent reports that the cache has no sound copy of an item where it was sought.
var ErrAbsent = errors.New("not in the cache")

// A Reader reads an arena that another process may be writing. It never waits. It
// is safe for concurrent use, and lasts as long as its process.
type Reader struct {
	arena
	salt item.Salt
}

// NewReader maps what NewArena returned.
func NewReader(local job.Local, memory *os.File) (*Reader, error) {
	a, err := mapArena(memory, local.CacheSize)
	return &Reader{a, local.Spec.Key.Salt()}, err
}

// Lists reports whether the index lists id, in memory or on disk.
func (r *Reader) Lists(id item.ID) bool {
	s, _ := r.live(id)
	return s != nil
}

// InMemory reports whether the index lists id in memory.
func (r *Reader) InMemory(id item.ID) bool {
	s, _ := r.index.find(id)
	first, last := r.home(s)
	return first != nil && first.places[inMemory].Load() != 0 && last.places[inMemory].Load() != 0
}

// Expect notes that a chunk has come for this node's ranks.
func (r *Reader) Expect(id item.ID) {
	if s, seg := r.live(id); s != nil && s.length.Load() >= item.ChunkSize {
		seg.read.CompareAndSwap(0, 1)
	}
}

// Unfinished reports whether id is a chunk that this node's ranks are expected to read, or have read only part of.
func (r *Reader) Unfinished(id item.ID) bool {
	_, seg := r.live(id)
	return seg != nil && seg.partlyRead()
}

func (seg *segment) partlyRead() bool { return 0 < seg.read.Load() && seg.read.Load() < item.ChunkSize }

// Evicted reports whether id is known to have been here and gone.
func (r *Reader) Evicted(id item.ID) bool {
	s, _ := r.index.find(id)
	return s != nil && !r.isLive(s)
}

// Marks returns the marks of an item that is here, or has been.
func (r *Reader) Marks(id item.ID) Marks {
	if s, _ := r.index.find(id); s != nil {
		return Marks(s.marks.Load())
	}
	return 0
}

// Class returns the class of the copy that the index lists for id, or Transit.
func (r *Reader) Class(id item.ID) Class {
	if s, _ := r.live(id); s != nil {
		return Class(s.class.Load())
	}
	return Transit
}

// Size returns the sealed size of the copy that the index lists for id, or 0.
func (r *Reader) Size(id item.ID) int {
	if s, _ := r.live(id); s != nil {
		return int(s.length.Load())
	}
	return 0
}

// Unchecked returns the memory in which the index lists id, or nil. The bytes may change
// at any time, so whoever ends up with a copy of them must check that.
func (r *Reader) Unchecked(id item.ID) []byte {
	sealed, _ := r.resident(id)
	if len(sealed.tail) > 0 {
		return slices.Concat(sealed.head, sealed.tail)
	}
	return sealed.head
}

// scratch holds checked copies of what a caller wants only part of.
type scratch struct {
	header [item.MaxHeader]byte
	block  [item.BlockSize]byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// header checks a copy of the header that sealed starts with.
func (r *Reader) header(id item.ID, sealed span, buf *scratch) (item.Header, error) {
	h, err := r.salt.Header(id, buf.header[:sealed.copyTo(buf.header[:], 0)])
	if err != nil || h.Len+h.BodyLen != sealed.len() {
		return h, ErrAbsent
	}
	return h, nil
}

// Meta returns the answer of an item in memory without its body, and the body's length.
func (r *Reader) Meta(id item.ID) (a item.Answer, bodyLen int, err error) {
	buf := scratches.Get().(*scratch)
	defer scratches.Put(buf)
	sealed, _ := r.resident(id)
	h, err := r.header(id, sealed, buf)
	if len(h.Answer.Table) > 0 {
		h.BodyLen = pack.ReadTable(h.Answer.Table).Length
	}
	return item.Answer{Errno: h.Answer.Errno, Meta: slices.Clone(h.Answer.Meta)}, h.BodyLen, err
}

// ReadAt fills p from the body of an item in memory, or returns the item's refusal.
func (r *Reader) ReadAt(id item.ID, p []byte, off int) error { return r.readAt(id, p, off, true) }

func (r *Reader) readAt(id item.ID, p []byte, off int, forRanks bool) error {
	buf := scratches.Get().(*scratch)
	defer scratches.Put(buf)
	sealed, seg := r.resident(id)
	h, err := r.header(id, sealed, buf)
	if err != nil {
		return err
	}
	if err := h.Answer.Err(); err != nil {
		return err
	}
	if len(h.Answer.Table) > 0 {
		return decode(h, sealed, p, off)
	}
	if off+len(p) > h.BodyLen {
		return io.ErrUnexpectedEOF
	}
	if forRanks {
		seg.noteRead(off, len(p), h.BodyLen)
	}
	// Only whole blocks can be checked. Each is hashed while the copy has it in the core's cache.
	for len(p) > 0 {
		from := off / item.BlockSize * item.BlockSize
		size := min(item.BlockSize, h.BodyLen-from)
		whole, mine := from == off && len(p) >= size, buf.block[:size]
		if whole {
			mine = p[:size]
		}
		sealed.copyTo(mine, h.Len+from)
		if !h.Matches(from, mine) {
			return ErrAbsent
		}
		n := len(mine)
		if !whole {
			n = copy(p, mine[off-from:])
		}
		p, off = p[n:], off+n
	}
	if forRanks && h.Answer.Last && off == h.BodyLen {
		if row, _ := r.live(id); row != nil {
			row.marks.Or(uint32(Delivered))
		}
	}
	return nil
}

// noteRead counts a rank's read of a range in a body of the given size.
func (seg *segment) noteRead(off, length, size int) {
	if size == item.ChunkSize && seg.read.Load() < item.ChunkSize {
		seg.read.Add(uint32(length))
	}
	if size == item.ChunkSize && off+length == size {
		seg.streamed.Store(true)
	}
	if seg.passing.Load() {
		seg.passing.Store(false)
	}
}

// decode is ReadAt for a compressed item.
func decode(h item.Header, sealed span, p []byte, off int) error {
	table := pack.ReadTable(h.Answer.Table)
	if off+len(p) > table.Length {
		return io.ErrUnexpectedEOF
	}
	if table.ReadAt(p, off, func(stored []byte, at int) { sealed.copyTo(stored, h.Len+at) }) != nil {
		return ErrAbsent
	}
	return nil
}
