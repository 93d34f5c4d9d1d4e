package relay

import "github.com/hanwen/go-fuse/v2/fuse"

// allOwn shows every file as the user's. A mount in a user namespace can name no
// other user or group, and the kernel refuses writes to a file that has none.
// Storage itself checks each call, against the true owner and the user's true groups.
type allOwn struct {
	fuse.RawFileSystem
	owner fuse.Owner
}

func (a allOwn) own(attr *fuse.Attr, status fuse.Status) fuse.Status {
	attr.Owner = a.owner
	return status
}

func (a allOwn) Lookup(c <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return a.own(&out.Attr, a.RawFileSystem.Lookup(c, in, name, out))
}

func (a allOwn) GetAttr(c <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return a.own(&out.Attr, a.RawFileSystem.GetAttr(c, in, out))
}

// SetAttr leaves the true owner, which `sed -i` or `cp -p` only means to keep.
func (a allOwn) SetAttr(c <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	in.Valid &^= fuse.FATTR_UID | fuse.FATTR_GID
	return a.own(&out.Attr, a.RawFileSystem.SetAttr(c, in, out))
}

func (a allOwn) Create(c <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return a.own(&out.Attr, a.RawFileSystem.Create(c, in, name, out))
}

func (a allOwn) Mkdir(c <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return a.own(&out.Attr, a.RawFileSystem.Mkdir(c, in, name, out))
}

func (a allOwn) Mknod(c <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return a.own(&out.Attr, a.RawFileSystem.Mknod(c, in, name, out))
}

func (a allOwn) Link(c <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return a.own(&out.Attr, a.RawFileSystem.Link(c, in, name, out))
}

func (a allOwn) Symlink(c <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return a.own(&out.Attr, a.RawFileSystem.Symlink(c, in, target, name, out))
}
