package fuse

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// SetLk answers flock. An exclusive lock could bind only this mount, so it is refused, and shared ones then never conflict.
// The kernel keeps fcntl's locks itself, and allows no exclusive one on a file that is open only for reading.
func (fs *fileSystem) SetLk(_ <-chan struct{}, in *fuse.LkIn) fuse.Status {
	switch {
	case in.Lk.Typ == syscall.F_WRLCK:
		return fuse.EROFS
	case in.Lk.Typ == syscall.F_UNLCK, fs.Unlocked == nil:
		return fuse.OK
	}
	w, n := fs.begin(&in.InHeader)
	file, err := n.find(w)
	if err == nil && file.Entry().Size > 0 {
		err = n.byAnyName(w, file, func(name *inode, _ view.Node) error { return fs.Unlocked(w, name.Path()) })
	}
	if w.Finish(err, item.Entry{}); err != nil {
		return fs.fail(w, err)
	}
	return fuse.OK
}

func (fs *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return fs.SetLk(cancel, in)
}
