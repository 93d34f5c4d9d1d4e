package store

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/buffer"
)

const (
	// Patience is how long a read or a write may take before the disk counts as stalled.
	Patience = 5 * time.Second
	// maxDiskReads bounds the threads and buffers that a stalled disk can hold.
	maxDiskReads = 64
)

// ErrStalled reports that the disk is overdue. It says nothing about any item.
var ErrStalled = errors.New("the cache's disk is stalled or overloaded")

// A Disk reads the cache file.
type Disk interface {
	io.ReaderAt
	// TryReadAt fills p if it can without waiting, and reports whether it did.
	TryReadAt(p []byte, off int64) bool
}

// A fileDisk asks mincore what it can read without waiting. RWF_NOWAIT would not
// do: it starts the missing reads itself, and so waits while the disk's queue is full.
type fileDisk struct {
	*os.File
	fd int
	// view maps the file, only to name its pages. It is nil if there is no disk behind them.
	view []byte
}

func newFileDisk(file *os.File, size int64) (_ *fileDisk, err error) {
	d := &fileDisk{File: file, fd: int(file.Fd())}
	if fs := (unix.Statfs_t{}); unix.Fstatfs(d.fd, &fs) == nil && fs.Type == unix.TMPFS_MAGIC {
		return d, nil
	}
	// The kernel's own readahead would go on from within reads of what is in memory.
	_ = unix.Fadvise(d.fd, 0, 0, unix.FADV_RANDOM)
	d.view, err = unix.Mmap(d.fd, 0, int(size), unix.PROT_NONE, unix.MAP_SHARED)
	return d, os.NewSyscallError("mmap", err)
}

func (d *fileDisk) TryReadAt(p []byte, off int64) bool {
	if d.view != nil && !d.inMemory(off, len(p)) {
		return false
	}
	_, err := d.File.ReadAt(p, off)
	return err == nil
}

func (d *fileDisk) inMemory(off int64, length int) bool {
	var states [buffer.Size/page + 2]byte
	pageSize := os.Getpagesize()
	lead := int(off) % pageSize
	pages := states[:(lead+length+pageSize-1)/pageSize]
	start := uintptr(unsafe.Pointer(&d.view[0])) + uintptr(off) - uintptr(lead)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, start, uintptr(lead+length), uintptr(unsafe.Pointer(&states)))
	return errno == 0 && !slices.ContainsFunc(pages, func(state byte) bool { return state&1 == 0 })
}

// ReadAt also starts to read what follows, which is mostly the rest of the same item.
func (d *fileDisk) ReadAt(p []byte, off int64) (int, error) {
	_ = unix.Fadvise(d.fd, off, buffer.Size, unix.FADV_WILLNEED) // only a hint
	return d.File.ReadAt(p, off)
}

// diskReads are the reads that wait for the disk.
type diskReads struct {
	running chan struct{} // holds a token for each
	overdue atomic.Int32
}

// read fills p, of at most buffer.Size, from the file. It returns ErrAbsent if that
// fails, and ErrStalled if it outlasts Patience or ctx, or would wait behind a read
// that is overdue. It calls ctx.Done only when it is about to wait.
func (r *Reader) read(ctx context.Context, p []byte, off int64) error {
	if r.Disk.TryReadAt(p, off) {
		return nil
	}
	if r.reads.overdue.Load() > 0 || ctx.Err() != nil {
		return ErrStalled
	}
	ctx, leave := context.WithTimeout(ctx, Patience)
	defer leave()
	select {
	case r.reads.running <- struct{}{}:
	case <-ctx.Done():
		return ErrStalled
	}
	// The read may outlive this call, so it has a buffer of its own.
	buf, length, outcome := buffer.Get(), len(p), make(chan error)
	go func() {
		late := time.AfterFunc(Patience, func() { r.reads.overdue.Add(1) })
		_, err := r.Disk.ReadAt(buf[:length], off)
		if !late.Stop() {
			r.reads.overdue.Add(-1)
		}
		<-r.reads.running
		select {
		case outcome <- err:
		case <-ctx.Done():
			buf.Release()
		}
	}()
	select {
	case err := <-outcome:
		defer buf.Release()
		if err != nil {
			return ErrAbsent
		}
		copy(p, buf[:])
		return nil
	case <-ctx.Done():
		return ErrStalled
	}
}

// Stalled returns ErrStalled while a read or a write has been under way for over Patience.
func (s *Store) Stalled() error {
	began := s.writing.Load()
	if s.reads.overdue.Load() > 0 || began != nil && time.Since(*began) > Patience {
		return ErrStalled
	}
	return nil
}
