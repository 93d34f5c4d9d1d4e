package image

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"kestrel.example/treecache/internal/image/format"
)

// A File is a snapshot that is read straight from storage.
type File struct {
	*Snapshot
	io.Closer
}

// OpenFile opens a snapshot, and checks its header, length, manifest and label.
func OpenFile(file string) (*File, error) {
	f, err := open(file)
	if err != nil {
		return nil, err
	}
	s, err := Read(f)
	if err != nil {
		f.Close()
		return nil, err
	}
	return &File{s, f}, nil
}

// Read is OpenFile for a file that the caller keeps open.
func Read(f *os.File) (*Snapshot, error) {
	size, err := sizeOf(f)
	if err != nil {
		return nil, err
	}
	ctx, src := context.Background(), plainSource{f}
	s, err := load(ctx, f.Name(), src, size)
	if err != nil {
		return nil, err
	}
	if label, bad := readLabel(ctx, src, size); bad != nil || label != s.header {
		return nil, named(f.Name(), cmp.Or(bad, errLabelDiffers))
	}
	return s, nil
}

func open(file string) (*os.File, error) {
	// Without O_NONBLOCK, a FIFO given by mistake would hang.
	f, err := os.OpenFile(file, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, named(file, whyUnopened(file, errors.Unwrap(err)))
	}
	return f, nil
}

func sizeOf(f *os.File) (int64, error) {
	info, err := f.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = errNotFile
	}
	if err != nil {
		return 0, named(f.Name(), err)
	}
	return info.Size(), nil
}

func whyUnopened(file string, err error) error {
	if target, linkErr := os.Readlink(file); linkErr == nil && errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("it links to %q: %w (to move a snapshot, copy it with cp)", target, err)
	}
	return err
}

// A plainSource leaves reading ahead to the kernel.
type plainSource struct{ io.ReaderAt }

func (s plainSource) ReadAt(ctx context.Context, p []byte, off int64) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if n, err := s.ReaderAt.ReadAt(p, off); n < len(p) {
		if errors.Is(err, io.EOF) {
			return format.ErrTruncated
		}
		return err
	}
	return nil
}

func (plainSource) Await(_ context.Context, _, _ int64) error { return nil }

func (plainSource) Prefetch(_, _ int64) {}
