package relay

import (
	"context"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A node is a file of storage, or a step.
type node struct {
	*fs.LoopbackNode
	relay *relay
	// twinning is held from finding a twin to replacing it.
	twinning sync.Mutex
	// watched says that it is a step whose times a rank may go by, since one has listed it.
	watched atomic.Bool

	mu      sync.Mutex // guards the rest
	files   []*file
	holders []*holder
	sums    sums // nil unless it is open
}

func (n *node) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &node{LoopbackNode: child.(*fs.LoopbackNode), relay: n.relay}
}

// path returns where n, or a name in it, is on storage. For a removed file that is nowhere.
func (n *node) path(name string) string {
	return filepath.Join(n.RootData.Path, n.Path(n.Root()), name)
}

// enter is for each call that shows a thread to be inside n.
func (n *node) enter(ctx context.Context) syscall.Errno {
	if caller, _ := fuse.FromContext(ctx); n.relay.enter(n.path(""), caller.Pid) {
		return syscall.ESTALE
	}
	return fs.OK
}

func (n *node) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	dir, path := n.path(""), n.path(name)
	step, fixed := n.relay.step(path)
	if !fixed {
		if caller, _ := fuse.FromContext(ctx); n.relay.pythonStarting(caller.Pid, dir, name) {
			return nil, syscall.ENOENT
		}
		if errno := n.enter(ctx); errno != fs.OK {
			return nil, errno
		}
		// The kernel decides by this answer whether a name can be made, so no NFS client's cache may give it.
		if err := n.verify(unix.AT_FDCWD, dir, unix.AT_STATX_FORCE_SYNC); err != nil {
			return nil, fs.ToErrno(err)
		}
		child, errno := n.LoopbackNode.Lookup(ctx, name, out)
		if _, beside := n.relay.step(dir); !beside || errno != fs.OK || !n.relay.offer(dir, path, out.Attr) {
			return child, errno
		}
		step.Attr = out.Attr
	}
	n.relay.await(path)
	// The kernel detaches a mount whose name it looks up again and finds changed.
	out.Attr, out.EntryValid = step.Attr, math.MaxUint32
	child := n.GetChild(name)
	if child == nil {
		child = n.NewPersistentInode(ctx, &fs.LoopbackNode{RootData: n.RootData}, fs.StableAttr{Mode: step.Attr.Mode})
	}
	return child, fs.OK
}

func (n *node) Getattr(ctx context.Context, f fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	step, fixed := n.relay.step(n.path(""))
	if !fixed {
		return n.LoopbackNode.Getattr(ctx, f, out)
	}
	if !n.watched.Load() || n.LoopbackNode.Getattr(ctx, nil, out) != fs.OK {
		out.Attr = step.Attr
	}
	return fs.OK
}

func (n *node) Readlink(ctx context.Context) ([]byte, syscall.Errno) {
	if step, fixed := n.relay.step(n.path("")); fixed {
		return []byte(step.Target), fs.OK
	}
	return n.LoopbackNode.Readlink(ctx)
}

// Access is also how the kernel asks before chdir.
func (n *node) Access(ctx context.Context, mask uint32) syscall.Errno {
	if errno := n.enter(ctx); errno != fs.OK {
		return errno
	}
	if _, fixed := n.relay.step(n.path("")); fixed && mask&^unix.X_OK == 0 {
		return fs.OK
	}
	return fs.ToErrno(unix.Access(n.path(""), mask))
}

func (n *node) OpendirHandle(ctx context.Context, _ uint32) (fs.FileHandle, uint32, syscall.Errno) {
	if errno := n.enter(ctx); errno != fs.OK {
		return nil, 0, errno
	}
	n.watched.Store(true)
	fd, err := n.open(unix.O_DIRECTORY)
	if err != nil {
		return nil, 0, fs.ToErrno(err)
	}
	stream, errno := fs.NewLoopbackDirStreamFd(fd)
	return stream, 0, errno
}

// change removes or renames paths, unless one is a step.
func (n *node) change(call func() error, paths ...string) syscall.Errno {
	for _, p := range paths {
		if _, fixed := n.relay.step(p); fixed {
			return syscall.EBUSY
		}
	}
	return fs.ToErrno(call())
}

func (n *node) Unlink(_ context.Context, name string) syscall.Errno {
	path := n.path(name)
	return n.change(func() error { return unix.Unlink(path) }, path)
}

// Rmdir allows for NFS, which keeps a removed file under another name while it is open here.
func (n *node) Rmdir(ctx context.Context, name string) syscall.Errno {
	path := n.path(name)
	return retry(ctx, syscall.ENOTEMPTY, closeLag, func() syscall.Errno { return n.change(func() error { return unix.Rmdir(path) }, path) })
}

func (n *node) Rename(_ context.Context, name string, parent fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	from, to := n.path(name), parent.(*node).path(newName)
	return n.change(func() error { return unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, uint(flags)) }, from, to)
}
