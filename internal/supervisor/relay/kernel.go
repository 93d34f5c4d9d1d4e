package relay

import (
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// kernelSide handles the parts of the kernel's requests that go-fuse's nodes never see.
type kernelSide struct{ fuse.RawFileSystem }

const (
	// pageCache stands for the calling thread when the kernel writes a mapping back.
	pageCache = math.MaxUint32
	// uncached stands for it in a read or write that leaves the kernel's pages alone.
	// Only those name a lock's owner.
	uncached = pageCache - 1
	// closing marks the unlock that a process's close implies.
	closing = 1 << 31
)

var user = *fuse.CurrentOwner()

// own shows every file as the user's. A mount in a user namespace can name no other
// user or group, and the kernel refuses writes to a file that has none. Storage
// itself checks each call, against the true owner and the user's true groups.
func own(attr *fuse.Attr, status fuse.Status) fuse.Status {
	if user.Uid != 0 {
		attr.Owner = user
	}
	return status
}

// withUmask gives this thread the caller's umask until done. It is for storage to
// apply, since a default ACL overrides it.
func withUmask(umask uint32) (done func()) {
	runtime.LockOSThread()
	_ = unix.Unshare(unix.CLONE_FS) // it needs no privilege
	unix.Umask(int(umask))
	return runtime.UnlockOSThread
}

// GetAttr comes before each read, and the kernel drops its pages if the mtime has
// moved. A write on another node need not move a recent one, as Lustre's count whole
// seconds, so there the relay does. No rank sees that: its stat asks without a handle.
func (k kernelSide) GetAttr(c <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	const recent = time.Minute // and so allows for storage's clock
	status := k.RawFileSystem.GetAttr(c, in, out)
	if in.Flags()&fuse.FUSE_GETATTR_FH != 0 && time.Since(out.ChangeTime()).Abs() < recent {
		out.Mtimensec = rand.Uint32N(1e9)
	}
	return own(&out.Attr, status)
}

// SetAttr passes on a change of group. But `sed -i` and `cp -p` name both owner and
// group as they saw them, and mean only to keep the true ones.
func (k kernelSide) SetAttr(c <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if user.Uid != 0 && in.Valid&fuse.FATTR_UID != 0 && programOf(in.Pid) != "chown" {
		in.Valid &^= fuse.FATTR_UID | fuse.FATTR_GID
	}
	return own(&out.Attr, k.RawFileSystem.SetAttr(c, in, out))
}

func (k kernelSide) Read(c <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	if in.ReadFlags&fuse.READ_LOCKOWNER != 0 {
		in.Pid = uncached
	}
	return k.RawFileSystem.Read(c, in, buf)
}

func (k kernelSide) Writev(c <-chan struct{}, in *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		in.Pid = pageCache
	} else if in.WriteFlags&fuse.WRITE_LOCKOWNER != 0 {
		in.Pid = uncached
	}
	return k.RawFileSystem.Writev(c, in, data)
}

func (k kernelSide) Flush(c <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	defer k.SetLk(c, &fuse.LkIn{InHeader: in.InHeader, Fh: in.Fh, Owner: in.LockOwner, LkFlags: closing})
	return k.RawFileSystem.Flush(c, in)
}

func (k kernelSide) Lookup(c <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return own(&out.Attr, k.RawFileSystem.Lookup(c, in, name, out))
}

func (k kernelSide) Link(c <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return own(&out.Attr, k.RawFileSystem.Link(c, in, name, out))
}

func (k kernelSide) Create(c <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	defer withUmask(in.Umask)()
	return own(&out.Attr, k.RawFileSystem.Create(c, in, name, out))
}

// Mkdir and Mknod need not name the owner, since the kernel looks a name up again before any use.
func (k kernelSide) Mkdir(c <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	defer withUmask(in.Umask)()
	return k.RawFileSystem.Mkdir(c, in, name, out)
}

func (k kernelSide) Mknod(c <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	defer withUmask(in.Umask)()
	return k.RawFileSystem.Mknod(c, in, name, out)
}

// Tmpfile is refused, as NFS refuses it, and programs then make a file with a name.
func (kernelSide) Tmpfile(<-chan struct{}, *fuse.CreateIn, *fuse.CreateOut) fuse.Status {
	return fuse.ENOSYS
}

// Statx makes the kernel use GetAttr.
func (kernelSide) Statx(<-chan struct{}, *fuse.StatxIn, *fuse.StatxOut) fuse.Status {
	return fuse.ENOSYS
}

// CopyFileRange makes the kernel read and write.
func (kernelSide) CopyFileRange(<-chan struct{}, *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	return 0, fuse.ENOSYS
}

// Ioctl passes nothing on. Lustre's commands carry more than their numbers declare.
func (kernelSide) Ioctl(<-chan struct{}, *fuse.IoctlIn, []byte, *fuse.IoctlOut, []byte) fuse.Status {
	return fuse.Status(unix.ENOTTY)
}
