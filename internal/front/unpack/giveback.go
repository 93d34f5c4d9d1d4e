package unpack

import (
	"context"
	"errors"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/snapshot/format"
	"kestrel.example/treecache/internal/supervisor/proc"
)

func freeMemory() int64 {
	_, free := proc.Memory(os.DirFS("/"))
	return free
}

// awaitShortage returns when the job has less free memory than floor, or ctx has
// ended. It looks as often as so many cores could use up what is left.
func awaitShortage(ctx context.Context, floor int64, cores int) {
	const coreRate, soonest, latest = 1 << 30, 20 * time.Millisecond, 10 * time.Second
	for spare := freeMemory() - floor; spare > 0 && ctx.Err() == nil; spare = freeMemory() - floor {
		time.Sleep(min(max(time.Duration(spare/int64(cores)*1000/coreRate)*time.Millisecond, soonest), latest))
	}
}

// loaded returns the libraries that some process has open or mapped.
func (w *writer) loaded() (paths []string) {
	for _, p := range w.paths {
		if !strings.Contains(path.Base(p), ".so") {
			continue
		}
		if fd, err := unix.Openat(w.top, p, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
			// Only a file's sole user can get this lease.
			if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_WRLCK); errors.Is(err, unix.EAGAIN) {
				paths = append(paths, p)
			}
			_ = unix.Close(fd)
		}
	}
	return paths
}

// giveBack frees the memory of a tree that is no longer shown at dir. A rank may still
// have its working directory in it, and must find nothing missing. So each file, if
// it is worth that, becomes a symlink to what FUSE now serves.
func (w *writer) giveBack(dir string, except []string) {
	// Whatever fails here leaves a file as it was.
	_ = w.eachRecord(context.Background(), 0, w.Records(), func(i int, rec *format.Record) error {
		if rec.Entry.IsDir() && rec.Entry.Mode&0o200 == 0 {
			_ = unix.Fchmodat(w.top, w.paths[i], rec.Entry.Mode|0o200, 0)
		}
		return nil
	})
	_ = w.eachRecord(context.Background(), 0, w.Records(), func(i int, rec *format.Record) error {
		if p := w.paths[i]; rec.Entry.IsFile() && rec.Entry.Size > page && !slices.Contains(except, p) {
			link := path.Join(path.Dir(p), ".treecache-"+strconv.Itoa(i))
			if unix.Symlinkat(path.Join(dir, p), w.top, link) == nil {
				_ = unix.Renameat(w.top, link, w.top, p)
			}
		}
		return nil
	})
}
