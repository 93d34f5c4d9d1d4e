package store

import (
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item/buffer"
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

type fileDisk struct {
	*os.File
	fd int
	// blind says that the kernel refuses RWF_NOWAIT here, so that any read may wait.
	// To give every read to another thread would cost several times the read.
	blind bool
}

func newFileDisk(file *os.File) *fileDisk {
	d := &fileDisk{File: file, fd: int(file.Fd())}
	_, err := unix.Preadv2(d.fd, [][]byte{{0}}, 0, unix.RWF_NOWAIT)
	d.blind = err != nil && !errors.Is(err, unix.EAGAIN)
	return d
}

func (d *fileDisk) TryReadAt(p []byte, off int64) bool {
	var n int
	if d.blind {
		n, _ = d.ReadAt(p, off)
	} else {
		n, _ = unix.Preadv2(d.fd, [][]byte{p}, off, unix.RWF_NOWAIT)
	}
	return n == len(p)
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
