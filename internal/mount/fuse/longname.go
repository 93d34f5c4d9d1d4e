package fuse

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/ask"
)

// refuseLongName answers the lookup of a name that is over NAME_MAX. Some storage has such names, and no rank may take one for missing.
func (fs *fileSystem) refuseLongName(in *fuse.InHeader, name string) fuse.Status {
	w, dir := fs.begin(in)
	w.Name = name
	_, err := dir.lookUp(w, name)
	w.Finish(err, item.Entry{})
	if err == nil {
		err = &item.Refusal{Errno: syscall.EIO, Reason: "the cache serves no name of over 255 bytes; use this path without the cache"}
	} else if errno := ask.Errno(err); errno == syscall.ENOENT || errno == syscall.ENAMETOOLONG {
		return fuse.Status(syscall.ENAMETOOLONG)
	}
	return fs.fail(w, err)
}
