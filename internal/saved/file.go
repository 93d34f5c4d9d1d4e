package saved

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"

	"kestrel.example/treecache/internal/saved/format"
)

// A File is a snapshot that is read straight from storage.
type File struct {
	*Snapshot
	io.Closer
}

// OpenFile opens a snapshot, and checks its header, its length and its manifest.
func OpenFile(file string) (*File, error) {
	// Without O_NONBLOCK, a FIFO given by mistake would hang.
	f, err := os.OpenFile(file, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, named(file, whyUnopened(file, err))
	}
	s, err := loadFile(f)
	if err != nil {
		f.Close()
		return nil, err
	}
	return &File{s, f}, nil
}

func whyUnopened(file string, err error) error {
	if target, linkErr := os.Readlink(file); linkErr == nil && errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("it links to %q: %w (move a snapshot with cp -L, not mv)", target, errors.Unwrap(err))
	}
	return errors.Unwrap(err)
}

func loadFile(f *os.File) (*Snapshot, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, named(f.Name(), errNotFile)
	}
	return load(context.Background(), f.Name(), plainSource{f}, info.Size())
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

func (plainSource) Prefetch(_, _ int64) {}

// Info describes a snapshot.
type Info struct {
	File    string    `json:"file"`
	Dir     string    `json:"dir"`
	Instant time.Time `json:"saved_at"`
	// Entries counts all names, and Files those of regular files.
	Entries int64 `json:"entries"`
	Files   int64 `json:"files"`
	// Bytes adds up the files' sizes, and DistinctBytes leaves out copies and holes.
	Bytes         int64 `json:"bytes"`
	DistinctBytes int64 `json:"distinct_bytes"`
	// StoredBytes is the snapshot's size, and HotBytes the part that a recorded launch read.
	StoredBytes int64 `json:"stored_bytes"`
	HotBytes    int64 `json:"hot_bytes"`
}

// Info describes s.
func (s *Snapshot) Info() Info {
	h, m := s.header, s.manifest
	return Info{
		File: s.file, Dir: h.Dir, Instant: h.Instant, Entries: int64(m.Records()), Files: m.Files,
		Bytes: m.Bytes, DistinctBytes: m.StreamLength(), StoredBytes: h.Size(), HotBytes: h.HotBytes,
	}
}

// Age returns how long ago the snapshot was saved, in words.
func (i Info) Age() string {
	if time.Since(i.Instant).Abs() < 2*time.Second {
		return "a second ago"
	}
	return humanize.Time(i.Instant)
}

// String is a launch's notice that it serves the snapshot.
func (i Info) String() string {
	return fmt.Sprintf("serving %q from snapshot %q, saved %s (%s)",
		i.Dir, i.File, i.Age(), i.Instant.Format("2006-01-02 15:04:05 MST"))
}

// Describe checks all of a snapshot but its files' content, and describes it.
// It reads storage directly, so a job calls it once and not on each node.
func Describe(file string) (Info, error) {
	f, err := OpenFile(file)
	if err != nil {
		return Info{}, err
	}
	defer f.Close()
	return f.Info(), nil
}

// Pins returns the paths that a job must pin to keep reading the snapshot at
// the absolute path file while it is saved again.
func Pins(file string) []string {
	version, err := filepath.EvalSymlinks(file)
	if err != nil {
		return []string{file} // opening it will say what is wrong
	}
	return slices.Compact([]string{file, version})
}
