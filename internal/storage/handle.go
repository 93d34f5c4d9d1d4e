package storage

import (
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// A handle is an O_PATH descriptor. It follows its inode through renames, spares
// storage the walk from "/", and is harmless to hold on a FIFO or a device.
type handle struct {
	fd    int
	path  string
	mount *mount
	// seen is the inode as last seen before the handle was shared.
	seen stat
	// current says that storage itself gave seen, and not the client's cache.
	current bool
	refs    atomic.Int32
	// uncached holds names in a directory. See Expect.
	uncached atomic.Pointer[map[string]bool]
	forcing  sync.Mutex // is held during a forced lookup in a directory
	// guessing is held for reading during the lookups of guessed subdirectories. A forced one would wait for them, and all others for it.
	guessing sync.RWMutex
	// forcers counts the lookups in a directory that would rather be forced.
	forcers    atomic.Int32
	validation groupStat
	witness    atomic.Pointer[witness] // of a directory; see leadsElsewhere
	// readersStat is apart from validation, since it does not look at the directories above, and this node may become the root.
	readersStat groupStat
	// matches says that storage has shown it to be the snapshot's version. See matchOnce.
	matches atomic.Bool
	// survey finds the holes of a sparse file. It lasts only as long as
	// dataFD, since the time at which that was opened shows whether it may be another tree's file.
	survey atomic.Pointer[survey]
	// mappingsStamp says that a file was seen with no mapping for writing, and that any later one stamps its first store.
	mappingsStamp atomic.Bool

	// used is when a file's handle was last taken from the cache, whose lock guards it.
	used time.Time

	mu     sync.Mutex // guards dataFD and opened
	dataFD int        // open for reading, or -1
	opened time.Time  // just before dataFD was
}

// is reports whether h is the inode that e describes.
func (h *handle) is(e item.Entry) bool {
	if isWaypoint(h.path, e) {
		return h.seen.IsDir()
	}
	if h.mount.traits().Renumbers && h.seen.Mtime == e.Mtime && h.seen.Size == e.Size {
		e.Ino = h.seen.Ino
	}
	return h.seen.Volume == e.Volume && h.seen.Ino == e.Ino && (h.seen.Mode^e.Mode)&unix.S_IFMT == 0
}

// procPath names h's inode, whatever has happened to its path.
func (h *handle) procPath() string { return "/proc/self/fd/" + strconv.Itoa(h.fd) }

func (h *handle) release() {
	if h.refs.Add(-1) > 0 {
		return
	}
	_ = unix.Close(h.fd)
	if h.dataFD >= 0 {
		_ = unix.Close(h.dataFD)
	}
}

// data returns a descriptor that reads h, a regular file, past the client's
// cache and with no readahead. A local file system's cache is never stale.
func (h *handle) data() (int, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.dataFD >= 0 {
		return h.dataFD, nil
	}
	h.opened = time.Now()
	const flags = unix.O_RDONLY | unix.O_CLOEXEC
	var err error
	if h.mount.class == local {
		h.dataFD, err = unix.Open(h.procPath(), flags, 0)
		return h.dataFD, err
	}
	h.dataFD, err = unix.Open(h.procPath(), flags|unix.O_DIRECT, 0)
	if !errors.Is(err, unix.EINVAL) {
		return h.dataFD, err
	}
	// This file system has no direct I/O.
	if h.dataFD, err = unix.Open(h.procPath(), flags, 0); err != nil {
		return -1, err
	}
	_ = unix.Fadvise(h.dataFD, 0, 0, unix.FADV_DONTNEED)
	_ = unix.Fadvise(h.dataFD, 0, 0, unix.FADV_RANDOM)
	return h.dataFD, nil
}

// openedBy returns when h was opened for reading, or t if that is earlier or it is not open.
func (h *handle) openedBy(t time.Time) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.dataFD < 0 {
		return t
	}
	return earlier(h.opened, t)
}

// A handleCache keeps recently used handles that are known to be the snapshot's
// inodes for their paths. It holds one reference to each.
type handleCache struct {
	mu sync.Mutex // guards all below
	// Files are kept apart so that a flood of them pushes no directory out.
	dirs, files *simplelru.LRU[string, *handle]
	closed      bool
	// sweeping says that closeIdle is due.
	sweeping bool
}

// idleLife is how long a file that nobody reads is kept open. Where NFS or FUSE is asked to remove an
// open file it only hides it, and its directory then cannot be removed.
const idleLife = 500 * time.Millisecond

// touch notes that h, which is kept, is in use. The caller holds c.mu.
func (c *handleCache) touch(h *handle) {
	if h.seen.IsDir() {
		return
	}
	if h.used = time.Now(); !c.sweeping {
		c.sweeping = true
		time.AfterFunc(idleLife, c.closeIdle)
	}
}

// closeIdle closes the files that are idle. It keeps their handles, which spare a lookup,
// except on NFS, where even that holds a file.
func (c *handleCache) closeIdle() {
	var idle []int
	c.mu.Lock()
	c.sweeping = false
	for _, h := range c.files.Values() {
		switch {
		case h.refs.Load() > 1 || time.Since(h.used) < idleLife:
			c.sweeping = true
		case h.mount.listsAttributes:
			h.refs.Add(1)
			c.files.Remove(h.path)
			idle = append(idle, h.fd, h.dataFD)
		default: // no call has it, or can get it meanwhile
			idle, h.dataFD = append(idle, h.dataFD), -1
			h.survey.Store(nil)
		}
	}
	if c.sweeping {
		time.AfterFunc(idleLife, c.closeIdle)
	}
	c.mu.Unlock()
	for _, fd := range idle { // with no lock, since storage may hang
		if fd >= 0 {
			_ = unix.Close(fd)
		}
	}
}

func newHandleCache() *handleCache {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	newLRU := func(size uint64) *simplelru.LRU[string, *handle] {
		l, _ := simplelru.NewLRU(int(max(size, 1)), func(_ string, h *handle) { h.release() })
		return l
	}
	return &handleCache{dirs: newLRU(min(limit.Cur/4, 16384)), files: newLRU(min(limit.Cur/16, 1024))}
}

func (c *handleCache) lruOf(dir bool) *simplelru.LRU[string, *handle] {
	if dir {
		return c.dirs
	}
	return c.files
}

// get returns a new reference to the handle of path, or nil.
func (c *handleCache) get(path string, dir bool) *handle {
	c.mu.Lock()
	defer c.mu.Unlock()
	h, ok := c.lruOf(dir).Get(path)
	if ok {
		h.refs.Add(1)
		c.touch(h)
	}
	return h
}

// keep stores h unless its inode is there already, and returns a new reference
// to the one that is kept.
func (c *handleCache) keep(h *handle) *handle {
	c.mu.Lock()
	defer c.mu.Unlock()
	lru := c.lruOf(h.seen.IsDir())
	if kept, ok := lru.Get(h.path); ok && kept.mount == h.mount && kept.is(h.seen.Entry) {
		h = kept
	} else if !c.closed {
		lru.Remove(h.path)
		h.refs.Add(1)
		lru.Add(h.path, h)
	}
	h.refs.Add(1)
	c.touch(h)
	return h
}

func (c *handleCache) forget(h *handle) {
	c.mu.Lock()
	defer c.mu.Unlock()
	lru := c.lruOf(h.seen.IsDir())
	if kept, _ := lru.Peek(h.path); kept == h {
		lru.Remove(h.path)
	}
}

func (c *handleCache) forgetMount(m *mount) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, lru := range []*simplelru.LRU[string, *handle]{c.dirs, c.files} {
		for _, h := range lru.Values() {
			if h.mount == m {
				lru.Remove(h.path)
			}
		}
	}
}

func (c *handleCache) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.dirs.Purge()
	c.files.Purge()
}

// failed returns the error for an operation on h, and drops the handles that it
// shows to be dead, so that the next attempt starts from the path again.
func (r *Reader) failed(op string, h *handle, err error) error {
	if errors.Is(err, unix.EIO) && h.mount.fuse() && h.isDisowned() {
		err = unix.ESTALE
	}
	table, _ := r.mounts.current()
	switch {
	case errors.Is(err, unix.ENOTCONN) || table[h.mount.point] != h.mount:
		r.handles.forgetMount(h.mount)
	case isGone(err):
		r.handles.forget(h)
	}
	return &opError{op, h.path, err}
}

// isDisowned reports whether the kernel has given h's inode up, as FUSE does one whose type has changed. It does not ask storage.
func (h *handle) isDisowned() bool {
	err := unix.Statx(h.fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, new(unix.Statx_t))
	return errors.Is(err, unix.EIO)
}

// An opError is like an os.PathError, but quotes the path.
type opError struct {
	op, path string
	err      error
}

func (e *opError) Error() string { return e.op + " " + strconv.Quote(e.path) + ": " + e.err.Error() }
func (e *opError) Unwrap() error { return e.err }
