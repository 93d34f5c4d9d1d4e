package fuse

import (
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// The kernel checks permissions, and ranks must see storage's true modes. So what storage
// grants the user beyond the mode, or withholds, is shown to the kernel as an ACL.

var user = uint32(os.Geteuid())

// aclCounts reports whether the kernel would consult an ACL of e for the user.
func aclCounts(e item.Entry) bool { return e.UID != user && e.Mode&0o070 != 0 }

// owned returns e as the user's own if no ACL could give them what they are granted, as with an
// NFS 4 ACL on a mode of 0700. That opens neither it nor a copy of it to anyone else.
func owned(e item.Entry) item.Entry {
	if e.Granted != 0 && !aclCounts(e) {
		e.UID, e.Mode = user, e.Mode|uint32(e.Granted)<<6
	}
	return e
}

// aclOf returns the ACL that e needs, or nil. It gives the file's group nothing, since the
// group's bits in such a mode are only a bound, and cp -p copies the ACL.
func aclOf(e item.Entry) []byte {
	if e.Granted|e.Withheld == 0 || !aclCounts(e) {
		return nil
	}
	mode, granted := uint16(e.Mode), uint16(e.Granted)
	if e.Withheld != 0 {
		granted = (unix.R_OK | unix.X_OK) &^ uint16(e.Withheld)
	}
	return item.ACL{
		{Tag: item.ACLOwner, Rights: mode >> 6 & 7},
		{Tag: item.ACLUser, Rights: granted, ID: user},
		{Tag: item.ACLOwningGroup},
		{Tag: item.ACLMask, Rights: mode>>3&7 | granted},
		{Tag: item.ACLOthers, Rights: mode & 7},
	}.Encode()
}

func (fs *fileSystem) GetXAttr(_ <-chan struct{}, in *fuse.InHeader, name string, out []byte) (uint32, fuse.Status) {
	acl := fs.inodes.aclOf(in.NodeId)
	switch {
	case name != item.ACLAttribute || acl == nil:
		return 0, fuse.ENODATA
	case len(acl) > len(out):
		return uint32(len(acl)), fuse.ERANGE
	}
	return uint32(copy(out, acl)), fuse.OK
}
