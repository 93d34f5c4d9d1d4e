package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// SetLk answers flock. An exclusive lock could bind only this mount, so it is refused, and shared ones then never conflict.
// The kernel keeps fcntl's locks itself, and allows no exclusive one on a file that is open only for reading.
func (*fileSystem) SetLk(_ <-chan struct{}, in *fuse.LkIn) fuse.Status {
	if in.Lk.Typ == syscall.F_WRLCK {
		return fuse.EROFS
	}
	return fuse.OK
}

func (fs *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return fs.SetLk(cancel, in)
}
