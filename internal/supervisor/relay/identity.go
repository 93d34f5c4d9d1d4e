package relay

import (
	"context"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The relay reaches a node by its path, which another machine may since have given to
// another file. No call may land on that one. Where the relay cannot find the right
// one it answers ESTALE, on which the kernel walks the rank's path again.

// verify checks that a path, relative to dir, still leads to n.
func (n *node) verify(dir int, path string, flags int) error {
	var now unix.Statx_t
	err := unix.Statx(dir, path, flags|unix.AT_EMPTY_PATH|unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS, &now)
	if _, fixed := n.relay.step(n.path("")); fixed {
		return err
	}
	// go-fuse mixes the device into the upper half of an inode's number.
	if errors.Is(err, unix.ENOENT) || err == nil && uint32(now.Ino) != uint32(n.StableAttr().Ino) {
		return unix.ESTALE
	}
	return err
}

// open opens n itself: by its path, or else through a rank's open file.
func (n *node) open(flags int) (int, error) {
	fd, err := unix.Open(n.path(""), flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err == nil {
		if err = n.verify(fd, "", unix.AT_STATX_DONT_SYNC); err == nil {
			return fd, nil
		}
		_ = unix.Close(fd)
	}
	if !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ESTALE) {
		return -1, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.files) == 0 {
		return -1, unix.ESTALE
	}
	return unix.Open(byDescriptor(n.files[0].fd), flags|unix.O_CLOEXEC, 0)
}

// at makes a call with a path that leads to n itself.
func (n *node) at(call func(path string) error) syscall.Errno {
	fd, err := n.open(unix.O_PATH)
	if err == nil {
		defer unix.Close(fd)
		err = call(byDescriptor(fd))
	}
	return fs.ToErrno(err)
}

func (n *node) Setattr(ctx context.Context, f fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	if f, ok := f.(*file); ok { // as for ftruncate
		return f.Setattr(ctx, in, out)
	}
	// To set the present time needs only the right to write, and takes storage's clock.
	stamp := func(set, now uint32, seconds uint64, nanoseconds uint32) unix.Timespec {
		switch {
		case in.Valid&now != 0:
			return unix.Timespec{Nsec: unix.UTIME_NOW}
		case in.Valid&set != 0:
			return unix.Timespec{Sec: int64(seconds), Nsec: int64(nanoseconds)}
		}
		return unix.Timespec{Nsec: unix.UTIME_OMIT}
	}
	return n.at(func(path string) (err error) {
		if mode, ok := in.GetMode(); ok {
			err = unix.Chmod(path, mode)
		}
		if uid, _ := in.GetUID(); err == nil && in.Valid&(fuse.FATTR_UID|fuse.FATTR_GID) != 0 {
			gid, _ := in.GetGID()
			err = unix.Chown(path, int(uid), int(gid))
		}
		if size, ok := in.GetSize(); ok && err == nil {
			err = unix.Truncate(path, int64(size))
		}
		if err == nil {
			err = unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{
				stamp(fuse.FATTR_ATIME, fuse.FATTR_ATIME_NOW, in.Atime, in.Atimensec),
				stamp(fuse.FATTR_MTIME, fuse.FATTR_MTIME_NOW, in.Mtime, in.Mtimensec),
			}, 0)
		}
		var now syscall.Stat_t
		if err == nil {
			err = syscall.Stat(path, &now)
		}
		out.FromStat(&now)
		return err
	})
}

func (n *node) Setxattr(_ context.Context, name string, value []byte, flags uint32) syscall.Errno {
	return n.at(func(path string) error { return unix.Setxattr(path, name, value, int(flags)) })
}

func (n *node) Removexattr(_ context.Context, name string) syscall.Errno {
	return n.at(func(path string) error { return unix.Removexattr(path, name) })
}
