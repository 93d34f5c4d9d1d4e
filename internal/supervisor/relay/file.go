package relay

import (
	"context"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A file is one open of a node. Every write reaches storage before it returns.
type file struct {
	*fs.LoopbackFile
	node  *node
	fd    int
	flags uint32
}

// notPassed are the flags of open that the relay's own call must not have.
const notPassed = unix.O_DIRECT | unix.O_NOFOLLOW | fuse.FMODE_EXEC

// byDescriptor returns a path to what fd has open, whatever has become of its name.
func byDescriptor(fd int) string { return fmt.Sprint("/proc/self/fd/", fd) }

// Open keeps O_APPEND, which go-fuse's loopback drops, so storage finds the end.
func (n *node) Open(_ context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	fd, err := n.open(int(flags &^ notPassed))
	if err != nil {
		return nil, 0, fs.ToErrno(err)
	}
	f := n.opened(fs.NewLoopbackFileFromOS(os.NewFile(uintptr(fd), "")), flags)
	return f, f.caching(), fs.OK
}

func (n *node) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	child, handle, _, errno := n.LoopbackNode.Create(ctx, name, flags&^notPassed, mode, out)
	if errno != fs.OK {
		return nil, nil, 0, errno
	}
	f := child.Operations().(*node).opened(handle.(*fs.LoopbackFile), flags)
	_, err := unix.FcntlInt(uintptr(f.fd), unix.F_SETFL, int(flags&unix.O_APPEND))
	return child, f, f.caching(), fs.ToErrno(err)
}

func (n *node) opened(handle *fs.LoopbackFile, flags uint32) *file {
	f := &file{LoopbackFile: handle, node: n, flags: flags}
	f.fd, _ = handle.PassthroughFd()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.files = append(n.files, f); n.sums == nil {
		n.sums = sums{}
	}
	return f
}

// caching returns how the kernel is to treat f. It knows neither the end to which
// other nodes append, nor needs the pages of a file that cannot be read.
func (f *file) caching() uint32 {
	if f.flags&unix.O_APPEND != 0 || f.flags&unix.O_ACCMODE == unix.O_WRONLY {
		return fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES
	}
	return 0
}

func (f *file) Read(ctx context.Context, p []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	size, err := unix.Pread(f.fd, p, off)
	if err != nil {
		return nil, fs.ToErrno(err)
	}
	if caller, _ := fuse.FromContext(ctx); caller.Pid != uncached && f.node.mappable() {
		clear(p[size:]) // as the kernel does
		f.keepTwins(p, off)
	}
	return fuse.ReadResultData(p[:size]), fs.OK
}

// mappable reports whether a rank could change n through a mapping.
func (n *node) mappable() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.files, func(f *file) bool { return f.flags&unix.O_ACCMODE == unix.O_RDWR })
}

func (f *file) Write(ctx context.Context, p []byte, off int64) (uint32, syscall.Errno) {
	if caller, _ := fuse.FromContext(ctx); caller.Pid == pageCache {
		return uint32(len(p)), fs.ToErrno(f.writeBack(p, off))
	} else if caller.Pid != uncached {
		f.patchTwins(p, off)
	}
	return f.LoopbackFile.Write(ctx, p, off)
}

func (f *file) Allocate(ctx context.Context, off, size uint64, mode uint32) syscall.Errno {
	if mode&(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_ZERO_RANGE) != 0 { // the kernel keeps the pages at both ends
		zeros := make([]byte, min(size, uint64(pageSize)))
		f.patchTwins(zeros, int64(off))
		f.patchTwins(zeros, int64(off+size)-int64(len(zeros)))
	}
	return f.LoopbackFile.Allocate(ctx, off, size, mode)
}

func (f *file) Release(ctx context.Context) syscall.Errno {
	n := f.node
	n.mu.Lock()
	if n.files = slices.DeleteFunc(n.files, func(other *file) bool { return other == f }); len(n.files) == 0 {
		n.sums = nil
	}
	n.mu.Unlock()
	n.unlock(func(h *holder) bool { return h.through == f })
	return f.LoopbackFile.Release(ctx)
}
