package unpack

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"runtime"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/snapshot"
	"kestrel.example/treecache/internal/snapshot/format"
)

const (
	// stepSize is how much of the stream is decoded before it is written, which still fits a core's cache.
	stepSize = 512 << 10
	// A worker takes so many steps at a time. Writes to one file take turns, so workers
	// must be far enough apart to be in different files.
	stepsTogether = 8
)

// A step is a run of whole frames, and the pieces of files that lie in it.
type step struct {
	first, last format.Frame
	pieces      []piece
}

func (s step) end() int64 { return s.last.Start + int64(s.last.Raw) }

// A piece is a run of a file's bytes, from off in the file and from start in the stream.
type piece struct {
	record             int
	off, start, length int64
}

// A writer makes a snapshot's tree in the directory top. It reads the snapshot once and
// in order, as every other node does, so each range crosses each link once.
type writer struct {
	*format.Manifest
	snapshot *snapshot.Snapshot
	// ahead is how many bytes of the snapshot are kept on their way.
	ahead int64
	top   int
	// paths are the records' paths from top.
	paths []string
	steps []step
}

func newWriter(s *snapshot.Snapshot, ahead int64) *writer {
	s.Source().Prefetch(format.FramesOffset, ahead)
	w := &writer{Manifest: s.Manifest(), snapshot: s, ahead: ahead, paths: make([]string, s.Manifest().Records())}
	for first := 0; first < w.Frames(); {
		last := w.FrameAt(min(w.Frame(first).Start+stepSize, w.StreamLength()) - 1)
		w.steps, first = append(w.steps, step{first: w.Frame(first), last: w.Frame(last)}), last+1
	}
	w.paths[0] = "."
	for i := range w.Records() {
		for child, end := w.Children(i); child < end; child++ {
			w.paths[child] = path.Join(w.paths[i], w.Name(child))
		}
		if w.FirstName(i) == i {
			w.addPieces(i)
		}
	}
	return w
}

func (w *writer) addPieces(record int) {
	var off int64
	for _, x := range w.Record(record).Extents {
		for start := x.Start; start != format.Hole && off < x.End; {
			s := &w.steps[sort.Search(len(w.steps), func(i int) bool { return w.steps[i].end() > start })]
			length := min(x.End-off, s.end()-start)
			s.pieces = append(s.pieces, piece{record, off, start, length})
			off, start = off+length, start+length
		}
		off = x.End
	}
}

// write makes the directory dir, with the whole tree in it.
func (w *writer) write(ctx context.Context, dir string) (err error) {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	if w.top, err = unix.Open(dir, unix.O_PATH|unix.O_CLOEXEC, 0); err != nil {
		return err
	}
	defer unix.Close(w.top)
	err = w.makeNames(ctx, dir+".links")
	if err == nil {
		err = inParallel(ctx, slices.Collect(slices.Chunk(w.steps, stepsTogether)), w.writeSteps)
	}
	for _, pass := range []func(int, *format.Record) error{w.complete, w.setAttributes} {
		if err == nil {
			err = w.eachRecord(ctx, 0, w.Records(), pass)
		}
	}
	return err
}

// inParallel calls do for each of tasks, on all cores and roughly in order.
func inParallel[T any](ctx context.Context, tasks []T, do func(context.Context, T) error) error {
	workers, running := errgroup.WithContext(ctx)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < len(tasks) && running.Err() == nil; i++ {
		workers.Go(func() error { return do(running, tasks[i]) })
	}
	return cmp.Or(workers.Wait(), context.Cause(ctx))
}

func (w *writer) eachRecord(ctx context.Context, first, end int, do func(int, *format.Record) error) error {
	const together = 64 // neighbours share a directory, and so its lock
	var batches []int
	for ; first < end; first += together {
		batches = append(batches, first)
	}
	return inParallel(ctx, batches, func(_ context.Context, batch int) error {
		for i := batch; i < min(end, batch+together); i++ {
			rec := w.Record(i)
			if err := do(i, &rec); err != nil {
				return fmt.Errorf("%q: %w", w.paths[i], err)
			}
		}
		return nil
	})
}

var buffers = sync.Pool{New: func() any { return new([stepSize + format.MaxFrame]byte) }}

func (w *writer) writeSteps(ctx context.Context, steps []step) error {
	buffer := buffers.Get().(*[stepSize + format.MaxFrame]byte)
	defer buffers.Put(buffer)
	first, last := steps[0].first, steps[len(steps)-1].last
	w.snapshot.Source().Prefetch(first.Offset+w.ahead, last.Offset+int64(last.Stored)-first.Offset)
	for _, s := range steps {
		content := buffer[:s.end()-s.first.Start]
		if err := w.snapshot.ReadStream(ctx, content, s.first.Start); err != nil {
			return err
		}
		for _, p := range s.pieces {
			if err := w.writeAt(p.record, content[p.start-s.first.Start:][:p.length], p.off); err != nil {
				return fmt.Errorf("%q: %w", w.paths[p.record], err)
			}
		}
	}
	return nil
}

// withFile calls use with a record's file.
func (w *writer) withFile(record int, use func(fd int) error) error {
	fd, err := unix.Openat(w.top, w.paths[record], unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return use(fd)
}

func (w *writer) writeAt(record int, data []byte, off int64) error {
	return w.withFile(record, func(fd int) error {
		n, err := unix.Pwrite(fd, data, off)
		if err == nil && n < len(data) {
			return io.ErrShortWrite
		}
		return err
	})
}

// complete makes the hole at a file's end, which no piece has.
func (w *writer) complete(i int, rec *format.Record) error {
	if n := len(rec.Extents); w.FirstName(i) != i || n == 0 || rec.Extents[n-1].Start != format.Hole {
		return nil
	}
	return w.withFile(i, func(fd int) error { return unix.Ftruncate(fd, rec.Entry.Size) })
}

func (w *writer) setAttributes(i int, rec *format.Record) error {
	e, name := rec.Entry, w.paths[i]
	if uid == 0 { // in a user's namespace no other owner exists
		_ = unix.Fchownat(w.top, name, int(e.UID), int(e.GID), unix.AT_SYMLINK_NOFOLLOW) // nor in that of a container's root
	}
	mtime := unix.Timespec{Sec: e.Mtime.Sec, Nsec: int64(e.Mtime.Nsec)}
	if err := unix.UtimesNanoAt(w.top, name, []unix.Timespec{mtime, mtime}, unix.AT_SYMLINK_NOFOLLOW); err != nil || e.IsSymlink() {
		return err
	}
	return unix.Fchmodat(w.top, name, e.Mode&0o7777, 0)
}

var uid = os.Geteuid()
