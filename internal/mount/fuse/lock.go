package fuse

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// SetLk answers flock and fcntl. An exclusive lock could bind only this mount, so it is refused, and shared ones then
// never conflict. So none is kept.
func (fs *fileSystem) SetLk(_ <-chan struct{}, in *fuse.LkIn) fuse.Status {
	switch in.Lk.Typ {
	case syscall.F_WRLCK:
		return fuse.EROFS
	case syscall.F_UNLCK:
		return fuse.OK
	}
	return fs.hasNoWriter(&in.InHeader)
}

func (fs *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return fs.SetLk(cancel, in)
}

func (fs *fileSystem) GetLk(_ <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	out.Lk = fuse.FileLock{Typ: syscall.F_UNLCK}
	return fs.hasNoWriter(&in.InHeader)
}

// hasNoWriter fails if a writer had the file locked on storage when the job first asked.
func (fs *fileSystem) hasNoWriter(in *fuse.InHeader) fuse.Status {
	if fs.Unlocked == nil {
		return fuse.OK
	}
	w, n := fs.begin(in)
	err := n.byAnyName(w, func(name *inode, node view.Node) error {
		if !node.Entry().IsFile() {
			return nil
		}
		return fs.Unlocked(w, name.Path())
	})
	if w.Finish(err, item.Entry{}); err != nil {
		return fs.fail(w, err)
	}
	return fuse.OK
}
