package relay

import (
	"context"
	"math"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A holder takes one owner's record locks on a node. They belong to a rank's process,
// and not to the open file, which its children may share. The relay is one process
// for all, so it opens the file again for each, and locks that open file.
type holder struct {
	*fs.LoopbackFile
	owner   uint64
	through *file
}

// holder returns owner's, which only create makes.
func (f *file) holder(owner uint64, create bool) (*fs.LoopbackFile, error) {
	n := f.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := slices.IndexFunc(n.holders, func(h *holder) bool { return h.owner == owner }); i >= 0 {
		return n.holders[i].LoopbackFile, nil
	}
	if !create {
		return f.LoopbackFile, nil // which has no record locks
	}
	again, err := os.OpenFile(byDescriptor(f.fd), os.O_RDWR, 0) // for either kind of lock
	if err != nil {
		again, err = os.OpenFile(byDescriptor(f.fd), int(f.flags&unix.O_ACCMODE), 0)
	}
	if err != nil {
		return nil, syscall.ENOLCK
	}
	h := &holder{fs.NewLoopbackFileFromOS(again), owner, f}
	n.holders = append(n.holders, h)
	return h.LoopbackFile, nil
}

// unlock ends some holders, and so their locks.
func (n *node) unlock(ends func(*holder) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.holders = slices.DeleteFunc(n.holders, func(h *holder) bool {
		if ends(h) {
			_ = h.Release(context.Background()) // it has written nothing
		}
		return ends(h)
	})
}

func (f *file) Getlk(ctx context.Context, owner uint64, lock *fuse.FileLock, flags uint32, out *fuse.FileLock) syscall.Errno {
	h, _ := f.holder(owner, false)
	return h.Getlk(ctx, owner, lock, flags, out)
}

func (f *file) Setlkw(ctx context.Context, owner uint64, lock *fuse.FileLock, flags uint32) syscall.Errno {
	return f.lock(ctx, owner, lock, flags, math.MaxInt64)
}

func (f *file) Setlk(ctx context.Context, owner uint64, lock *fuse.FileLock, flags uint32) syscall.Errno {
	switch flags {
	case closing:
		f.node.unlock(func(h *holder) bool { return h.owner == owner })
		return fs.OK
	case fuse.FUSE_LK_FLOCK:
		return f.lock(ctx, owner, lock, flags, closeLag)
	}
	return f.lock(ctx, owner, lock, flags, 0)
}

func (f *file) lock(ctx context.Context, owner uint64, lock *fuse.FileLock, flags uint32, patience time.Duration) syscall.Errno {
	// The next holder, or the last, may be on another node. So the kernel
	// writes its pages back before an unlock, and reads them again after a lock.
	if lock.Typ == unix.F_UNLCK {
		_ = f.node.NotifyContent(0, 0)
	}
	errno := retry(ctx, syscall.EAGAIN, patience, func() syscall.Errno {
		if flags&fuse.FUSE_LK_FLOCK != 0 {
			return f.LoopbackFile.Setlk(ctx, owner, lock, flags)
		}
		h, err := f.holder(owner, lock.Typ != unix.F_UNLCK)
		if err != nil {
			return fs.ToErrno(err)
		}
		return h.Setlk(ctx, owner, lock, flags)
	})
	if errno == fs.OK && lock.Typ != unix.F_UNLCK {
		_ = f.node.NotifyContent(0, 0)
	}
	return errno
}

// closeLag is how long after a rank's close the file may still be open here, since
// the kernel does not wait for the relay to hear of it.
const closeLag = 100 * time.Millisecond

// retry repeats call while it gives busy. A rank could not be killed while the relay
// waited in the kernel for it.
func retry(ctx context.Context, busy syscall.Errno, patience time.Duration, call func() syscall.Errno) syscall.Errno {
	began := time.Now()
	for pause := 100 * time.Microsecond; ; pause = min(2*pause, closeLag/4) {
		if errno := call(); errno != busy || time.Since(began) >= patience {
			return errno
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return syscall.EINTR
		}
	}
}
