package store

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/job"
)

// ErrAbsent reports that the cache has no sound copy of an item.
var ErrAbsent = errors.New("not in the cache")

// A Reader reads a cache that another process may be writing. It is safe for
// concurrent use, and lasts as long as its process.
type Reader struct {
	// Disk may be replaced before the first read.
	Disk  Disk
	reads diskReads

	layout
	file  *os.File
	salt  item.Salt
	table []segment
	index index

	complain rate.Sometimes
}

// NewReader maps a file that Prepare returned.
func NewReader(local job.Local, file *os.File) (*Reader, error) {
	l := layoutFor(sizeOf(local, file))
	mem, err := unix.Mmap(int(file.Fd()), 0, int(l.dataAt), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	if err := unix.Madvise(mem, unix.MADV_RANDOM); err != nil {
		return nil, os.NewSyscallError("madvise", err)
	}
	return &Reader{
		Disk: newFileDisk(file), reads: diskReads{running: make(chan struct{}, maxDiskReads)},
		layout: l, file: file, salt: SaltOf(local.Spec), complain: rate.Sometimes{Interval: time.Minute},
		table: unsafe.Slice((*segment)(unsafe.Pointer(&mem[stampSize])), l.segments),
		index: newIndex(unsafe.Slice((*bucket)(unsafe.Pointer(&mem[l.indexAt])), l.buckets)),
	}, nil
}

// Capacity returns how many bytes of items fit.
func (r *Reader) Capacity() int64 { return int64(r.segments) * r.segmentSize }

// find returns id's slot, live or not, or nil.
func (r *Reader) find(id item.ID) *slot {
	s, _ := r.index.find(id)
	return s
}

// home returns the segment that holds s's item, or nil if s is not live.
func (r *Reader) home(s *slot) *segment {
	if s == nil {
		return nil
	}
	n, epoch := s.segment.Load(), s.epoch.Load()
	if epoch == 0 || int(n) >= len(r.table) || r.table[n].epoch.Load() != epoch {
		return nil
	}
	return &r.table[n]
}

// place returns where in the file s says that its item is.
func (r *Reader) place(s *slot) (off int64, length int) {
	return r.offset(s.segment.Load()) + int64(s.start.Load()), min(int(s.length.Load()), item.MaxSealed)
}

// live returns id's slot if it is live, or nil.
func (r *Reader) live(id item.ID) *slot {
	if s := r.find(id); r.home(s) != nil {
		return s
	}
	return nil
}

// Marks returns the marks of the copy that the index lists for id, if any.
func (r *Reader) Marks(id item.ID) Marks {
	defer r.untrap(trap(), nil, nil)
	if s := r.live(id); s != nil {
		return Marks(s.marks.Load())
	}
	return 0
}

// Lists reports whether the index lists id. A read may still find it absent.
func (r *Reader) Lists(id item.ID) bool {
	defer r.untrap(trap(), nil, nil)
	return r.live(id) != nil
}

// Evicted reports whether id is known to have been here and gone.
func (r *Reader) Evicted(id item.ID) bool {
	defer r.untrap(trap(), nil, nil)
	row := r.find(id)
	return row != nil && r.home(row) == nil
}

type headerBuffer [item.MaxHeader]byte

var headerBuffers = sync.Pool{New: func() any { return new(headerBuffer) }}

// withHeader calls use with id's header and the offset of its body in the file.
func (r *Reader) withHeader(ctx context.Context, id item.ID, use func(h item.Header, bodyAt int64) error) (err error) {
	defer r.untrap(trap(), &err, ErrAbsent)
	s := r.live(id)
	if s == nil {
		return ErrAbsent
	}
	buf := headerBuffers.Get().(*headerBuffer)
	defer headerBuffers.Put(buf)
	off, length := r.place(s)
	header := buf[:min(length, len(buf))]
	if err := r.read(ctx, header, off); err != nil {
		return err
	}
	h, err := r.salt.Header(id, header)
	if err != nil {
		return ErrAbsent
	}
	return use(h, off+int64(h.Len))
}

// Meta returns an item's answer without its body, and the body's length.
func (r *Reader) Meta(ctx context.Context, id item.ID) (a item.Answer, bodyLen int, err error) {
	err = r.withHeader(ctx, id, func(h item.Header, _ int64) error {
		a, bodyLen = item.Answer{Errno: h.Answer.Errno, Meta: slices.Clone(h.Answer.Meta)}, h.BodyLen
		return nil
	})
	return a, bodyLen, err
}

// ReadAt fills p from an item's body, or returns the item's refusal.
func (r *Reader) ReadAt(ctx context.Context, id item.ID, p []byte, off int) error {
	return r.withHeader(ctx, id, func(h item.Header, bodyAt int64) error {
		if err := h.Answer.Err(); err != nil {
			return err
		}
		if off+len(p) > h.BodyLen {
			return io.ErrUnexpectedEOF
		}
		// Only whole blocks can be checked.
		from := off / item.BlockSize * item.BlockSize
		to := min((off+len(p)+item.BlockSize-1)/item.BlockSize*item.BlockSize, h.BodyLen)
		blocks := p
		if to-from != len(p) {
			buf := buffer.Get()
			defer buf.Release()
			blocks = buf[:to-from]
			defer copy(p, blocks[off-from:])
		}
		if err := r.read(ctx, blocks, bodyAt+int64(from)); err != nil {
			return err
		}
		if !h.Matches(from, blocks) {
			return ErrAbsent
		}
		return nil
	})
}
