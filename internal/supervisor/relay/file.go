package relay

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Every write reaches storage before it returns. What was read may be kept, as NFS
// keeps it: until the file is opened or locked, or its size or mtime changes.

// notPassed are the flags of open that the relay's own call must not have.
const notPassed = unix.O_DIRECT | fuse.FMODE_EXEC

// caching returns how the kernel is to treat a file. It knows neither the end to
// which other nodes append, nor needs the pages of a file that cannot be read.
func caching(flags uint32) uint32 {
	if flags&unix.O_APPEND != 0 || flags&unix.O_ACCMODE == unix.O_WRONLY {
		return fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES
	}
	return 0
}

// Open keeps O_APPEND, which go-fuse's loopback drops, so storage finds the end.
func (n *node) Open(_ context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	fd, err := unix.Open(n.path(""), int(flags&^notPassed)|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, 0, fs.ToErrno(err)
	}
	return fs.NewLoopbackFile(fd), caching(flags), fs.OK
}

func (n *node) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	child, file, _, errno := n.LoopbackNode.Create(ctx, name, flags&^notPassed, mode, out)
	if errno == fs.OK && flags&unix.O_APPEND != 0 {
		fd, _ := file.(*fs.LoopbackFile).PassthroughFd()
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, unix.O_APPEND)
		errno = fs.ToErrno(err)
	}
	return child, file, caching(flags), errno
}

// closeLag is how long after a rank's close its locks may still be held here, since
// the kernel does not wait for the relay to hear of it.
const closeLag = 100 * time.Millisecond

func (n *node) Setlk(ctx context.Context, f fs.FileHandle, owner uint64, lock *fuse.FileLock, flags uint32) syscall.Errno {
	return n.lock(ctx, f, owner, lock, flags, time.After(closeLag))
}

func (n *node) Setlkw(ctx context.Context, f fs.FileHandle, owner uint64, lock *fuse.FileLock, flags uint32) syscall.Errno {
	return n.lock(ctx, f, owner, lock, flags, nil)
}

// lock polls, because a rank could not be killed while the relay waited for it.
func (n *node) lock(ctx context.Context, f fs.FileHandle, owner uint64, lock *fuse.FileLock, flags uint32, giveUp <-chan time.Time) syscall.Errno {
	file, ok := f.(fs.FileSetlker)
	if !ok {
		return syscall.ENOLCK
	}
	for pause := 100 * time.Microsecond; ; pause = min(2*pause, closeLag/4) {
		errno := file.Setlk(ctx, owner, lock, flags)
		if errno == fs.OK && lock.Typ != unix.F_UNLCK {
			_ = n.NotifyContent(0, 0) // the last holder may have written on another node
		}
		if errno != syscall.EAGAIN {
			return errno
		}
		select {
		case <-time.After(pause):
		case <-giveUp:
			return errno
		case <-ctx.Done():
			return syscall.EINTR
		}
	}
}
