package storage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/holes"
)

// pageSize is what direct I/O wants addresses, offsets and lengths aligned to.
var pageSize = os.Getpagesize()

// NewBuffer returns a buffer for Entry and Chunk, which can be used again once
// the answer's Body is no longer needed.
func NewBuffer() []byte { return aligned(item.ChunkSize) }

func aligned(size int) []byte {
	buf := make([]byte, size+pageSize)
	skip := int(-uintptr(unsafe.Pointer(&buf[0])) % uintptr(pageSize))
	return buf[skip : skip+size : skip+size]
}

func wholePages(size int) int { return (size + pageSize - 1) / pageSize * pageSize }

// Chunk reads a chunk of file, the snapshot's entry for path, into buf.
func (r *Reader) Chunk(ctx context.Context, path string, file item.Entry, index uint32, buf []byte) (item.Answer, error) {
	return r.Range(ctx, item.ChunkOf(path, index), file, buf)
}

// Range is Chunk for the key of a chunk or a piece, or of the lock on all of them.
func (r *Reader) Range(ctx context.Context, key item.Key, file item.Entry, buf []byte) (item.Answer, error) {
	c := &call{Reader: r, ctx: ctx}
	if key.Kind == item.KindLock {
		return answer(item.Answer{}, c.run(key, func() error { return c.unlocked(key.Path, file) }))
	}
	got, size := extentOf(key, file, buf)
	if p := r.pinned.pins[key.Path]; p.entry.Inline && Same(p.entry, file) && got.offset == 0 {
		return item.Answer{Body: buf[:copy(buf, p.content)]}, nil
	}
	err := c.run(key, func() error {
		if !file.IsFile() || size <= 0 {
			return hopeless{errors.New("there is no such chunk")}
		}
		return c.chunk(key.Path, file, got, size)
	})
	return answer(item.Answer{Body: buf[:got.n], Hole: got.hole}, err)
}

func (c *call) chunk(path string, file item.Entry, got *extent, size int) error {
	turn := turnOf(c.ctx)
	defer turn.Part().Withdraw()
	h, err := c.open(path, file)
	if err != nil {
		return err
	}
	defer h.release()
	var readErr error
	switch err := c.validated(h, file, c.began, func() { readErr = c.readRange(turn.Part(), h, file, got, size) }); {
	case err != nil:
		return err
	case isDenial(readErr):
		return c.denial(path, h, file, unix.R_OK)
	case readErr != nil:
		return readErr
	}
	return got.check(size)
}

// readRange fills got, unless it lies in a hole. part may be nil.
func (c *call) readRange(part *Part, h *handle, file item.Entry, got *extent, size int) error {
	if got.more && file.IsSparse() && c.isHole(h, file, holes.Span{From: got.offset, To: got.offset + int64(size)}) { // the end is read, which tests for locks
		part.Withdraw()
		clear(got.buf[:size])
		got.n, got.hole = size, true
		return nil
	}
	err := c.fillMerged(part, h, got, size)
	got.hole = err == nil && isReadHole(h, got.buf[:got.n])
	return err
}

// validated calls read, and fails unless h has been the snapshot's file, and in its place, since the read began.
func (c *call) validated(h *handle, file item.Entry, began time.Time, read func()) error {
	st, err := h.validation.validate(turnOf(c.ctx), read, func() (stat, error) { return c.forAll().settledInPlace(h) })
	switch {
	case err != nil:
		return err
	case st.Ctime != file.Ctime || st.Size != file.Size:
		return changedFile(h.path, st, st.Nlink != file.Nlink && st.Mtime == file.Mtime)
	case c.MayHaveMoved(c.wayToContent(h.mount, h.path), h.openedBy(began)):
		c.handles.forget(h) // the server may have opened another tree's file for it
		return hopeless{ErrUnvalidated}
	}
	return nil
}

// settledInPlace is settled, but also fails unless the way to h holds.
func (c *call) settledInPlace(h *handle) (stat, error) {
	st, err := c.settled(h)
	if err == nil {
		err = c.checkWay(c.wayToContent(h.mount, h.path))
	}
	return st, err
}

// wayToContent returns the Way of what is read from a file on m.
func (r *Reader) wayToContent(m *mount, file string) Way {
	if slices.Contains(r.config.Checked, file) {
		return Way{}
	}
	return r.wayTo(m, file)
}

// forAll returns a call for a stat that serves other calls too, and so outlives this one's context.
func (c *call) forAll() *call { return &call{Reader: c.Reader, ctx: context.WithoutCancel(c.ctx)} }

// An extent is the part of a range that storage has delivered so far. It lasts
// from one attempt to the next, so that no byte is fetched twice.
type extent struct {
	buf    []byte
	offset int64
	n      int
	// more says that the file goes on after the range.
	more bool
	// ended says that storage reported the end of the file at n.
	ended bool
	// doubted says that such a report has been wrong once.
	doubted bool
	// hole says that it lies in one, whether or not it was read.
	hole bool
}

// extentOf returns an empty extent for a range of file, and how many bytes that has.
func extentOf(key item.Key, file item.Entry, buf []byte) (_ *extent, size int) {
	offset, length := key.Range()
	return &extent{buf: buf, offset: offset, more: offset+length < file.Size}, int(min(file.Size-offset, length))
}

// span returns how much to ask storage for, to get size bytes. Direct I/O takes the end of a file as a whole page.
func (got *extent) span(size int) int {
	if got.more {
		return size
	}
	return wholePages(size)
}

// fill reads h until got holds size bytes, or the file ends.
func (c *call) fill(h *handle, got *extent, size int) error {
	if err := c.stillHolds(); err != nil {
		return err
	}
	end := got.span(size)
	if end > len(got.buf) {
		return hopeless{errors.New("the buffer is too small")}
	}
	for got.n < size && !got.ended {
		fd, err := h.data()
		if err != nil {
			return c.failed("open", h, err)
		}
		if c.config.TestsLocks && !got.more && got.n == 0 {
			if err := c.testLock(fd, h.path, unix.EWOULDBLOCK); err != nil {
				return err
			}
		}
		if err := c.spend(); err != nil {
			return err
		}
		// A FUSE server may stop anywhere, and go on from there. Others stop only at the end.
		from := got.n
		if !h.mount.fuse() {
			from -= from % pageSize
		}
		n, err := unix.Pread(fd, got.buf[from:end], got.offset+int64(from))
		if err != nil {
			c.noteFailedFetch(err)
			return c.failed("read", h, err)
		}
		c.bytes.Add(int64(n))
		c.delivered, c.received = c.delivered || n > 0, c.received+n
		got.n = from + n
		got.ended = n == 0 || n%pageSize != 0 && !h.mount.fuse()
	}
	return nil
}

// hasContent reports whether h, whose size is 0, gives bytes. A FUSE server shows that
// size for a file whose length it does not know.
func (c *call) hasContent(h *handle) (bool, error) {
	fd, err := h.data()
	if isDenial(err) {
		return false, nil
	} else if err != nil {
		return false, c.failed("open", h, err)
	}
	if err := c.spend(); err != nil {
		return false, err
	}
	n, err := unix.Pread(fd, aligned(pageSize), 0)
	if err != nil && !isDenial(err) {
		return false, c.failed("read", h, err)
	}
	return n > 0, nil
}

// check fails unless got holds exactly size bytes. A read that went by an
// outdated size stops short, and the next attempt goes by the forced stat.
func (got *extent) check(size int) error {
	if got.n == size {
		return nil
	}
	err := fmt.Errorf("storage gave %d bytes where the file has %d", got.n, size)
	if got.doubted {
		return hopeless{err}
	}
	got.ended, got.doubted = false, true
	return err
}
