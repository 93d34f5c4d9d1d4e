package warm

import (
	"bytes"
	"errors"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/view"
)

// A namer has the kernel learn what is at paths. It keeps their directories open, since to walk
// a whole path costs half as much as the request for its last name. It is safe for concurrent use.
type namer struct {
	top int
	// most is how many directories may be open.
	most int

	mu   sync.Mutex // guards dirs
	dirs map[string]int
}

func newNamer(top int) *namer {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // never fails
	most := int(min(files.Cur/2, 1<<15))
	go func() { // Linux takes tens of milliseconds each time that it grows the table of descriptors, so have it do that once
		if high, err := unix.FcntlInt(uintptr(top), unix.F_DUPFD_CLOEXEC, most); err == nil {
			_ = unix.Close(high)
		}
	}()
	return &namer{top: top, most: most, dirs: map[string]int{}}
}

// serve takes batches of paths from a lane, and says when it is through with each.
func (n *namer) serve(lane int) {
	batch := make(view.Paths, longestBatch)
	for {
		length, err := unix.Read(lane, batch)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if length <= 0 {
			return
		}
		for path := range batch[:length].All() {
			n.lookUp(path)
		}
		_, _ = unix.Write(lane, batch[:1])
	}
}

// lookUp follows no symlink at the end of path, which has a NUL after it, and can read no file.
// Unless its calls are raw, the runtime watches over each, for a tenth of its cost.
func (n *namer) lookUp(path []byte) {
	base := bytes.LastIndexByte(path, '/') + 1
	dir, open := n.open(path[:base])
	if !open {
		dir, base = n.top, 1
	}
	var target byte
	_, _, errno := unix.RawSyscall6(unix.SYS_READLINKAT, uintptr(dir), uintptr(unsafe.Pointer(&path[base])), uintptr(unsafe.Pointer(&target)), 1, 0, 0)
	if errno == unix.EINVAL { // it is there, and no symlink. The kernel asks for the ACL of another user's file at its first use.
		_, _, _ = unix.RawSyscall(unix.SYS_FACCESSAT, uintptr(dir), uintptr(unsafe.Pointer(&path[base])), unix.R_OK)
	}
}

// open returns a descriptor of a directory, if there is room for one.
func (n *namer) open(dir []byte) (fd int, ok bool) {
	n.mu.Lock()
	fd, ok = n.dirs[string(dir)]
	full := len(n.dirs) >= n.most
	n.mu.Unlock()
	if ok || full {
		return fd, ok
	}
	fd, err := unix.Openat(n.top, "."+string(dir), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if first, raced := n.dirs[string(dir)]; raced {
		_ = unix.Close(fd)
		return first, true
	}
	n.dirs[string(dir)] = fd
	return fd, true
}
