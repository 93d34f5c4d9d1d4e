package warm

import (
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

const (
	// maxFiles and maxBytes bound what one wrongly chosen directory can cost.
	maxFiles, maxBytes = 512, 64 << 20
	// A reader takes a span at a time, and asks the kernel for a piece at a time.
	maxSpan, piece = 4 << 20, 1 << 20
)

// mounted is storage as the helper sees it, through the node's mount.
type mounted struct{ top int }

func openMounted(prefix string) (m mounted, err error) {
	m.top, err = unix.Open(prefix, unix.O_PATH|unix.O_CLOEXEC, 0)
	return m, err
}

// with calls use with a path on storage open, and reports whether it could. It
// follows no absolute symlink, which could lead every node to storage itself.
func (m mounted) with(path string, flags uint64, use func(descriptor)) bool {
	how := unix.OpenHow{Flags: flags | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH}
	fd, err := unix.Openat2(m.top, "."+path, &how)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	use(descriptor(fd))
	return true
}

// forReading does not wait for a FIFO's writer.
const forReading = unix.O_RDONLY | unix.O_NONBLOCK

// A descriptor is an open file. An os.File would ask FUSE whether it can be polled.
type descriptor int

func (d descriptor) ReadAt(p []byte, off int64) (int, error) {
	n, err := unix.Pread(int(d), p, off)
	return max(n, 0), err
}

// size returns the length of the regular file name in d, or of d itself for "".
// For anything else it returns 0.
func (d descriptor) size(name string) int64 {
	var st unix.Stat_t
	if unix.Fstatat(int(d), name, &st, unix.AT_SYMLINK_NOFOLLOW|unix.AT_EMPTY_PATH) != nil || st.Mode&unix.S_IFMT != unix.S_IFREG {
		return 0
	}
	return st.Size
}

// A sink takes the bytes that are read only to be cached. It is one small buffer
// many times over, so that a read is large and yet stays in the core's cache.
var sinks = sync.Pool{New: func() any { return new(slices.Repeat([][]byte{make([]byte, sinkPart)}, piece/sinkPart)) }}

const sinkPart = 32 << 10

// discard reads a range, a piece at a time.
func (d descriptor) discard(off, length int64) {
	sink := sinks.Get().(*[][]byte)
	defer sinks.Put(sink)
	for end := off + length; off < end; off += piece {
		if n, _ := unix.Preadv(int(d), (*sink)[:(min(end-off, piece)+sinkPart-1)/sinkPart], off); n <= 0 {
			return
		}
	}
}

// A span is a piece of a file.
type span struct {
	path        string
	off, length int64
}

// queueSpans has a range of a file read.
func queueSpans(readers chan<- span, path string, off, length int64) {
	for end := off + length; off < end; off += maxSpan {
		readers <- span{path, off, min(end-off, maxSpan)}
	}
}

func (m mounted) read(s span) {
	m.with(s.path, forReading, func(file descriptor) { file.discard(s.off, s.length) })
}

// advise starts to read s. Unlike read, it lets the kernel go no further.
func (m mounted) advise(s span) {
	m.with(s.path, forReading, func(file descriptor) { _ = unix.Fadvise(int(file), s.off, s.length, unix.FADV_WILLNEED) })
}

// list returns the names in dir, or those that it could get.
func (m mounted) list(dir string) item.Listing {
	var names item.Dirents
	m.with(dir, unix.O_DIRECTORY, func(d descriptor) {
		var records [8 << 10]byte
		for n, _ := unix.Getdents(int(d), records[:]); n > 0; n, _ = unix.Getdents(int(d), records[:]) {
			names = names.Append(records[:n])
		}
	})
	return names.Listing()
}

// listFor returns a function that gives readers the files of an order's directory.
func (m mounted) listFor(readers chan<- span) func(Order) {
	return func(o Order) {
		names, budget := m.list(o.Path), int64(maxBytes)
		m.with(o.Path, unix.O_PATH, func(dir descriptor) {
			for _, n := range names[:min(len(names), maxFiles)] {
				if size := min(dir.size(n.Name), budget); o.Why == Entered || size <= item.ChunkSize {
					budget -= size
					queueSpans(readers, o.Path+"/"+n.Name, 0, size)
				}
			}
		})
	}
}
