package fuse

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"kestrel.example/treecache/internal/item"
)

// refuseLongName answers the lookup of a name that is over NAME_MAX. Some storage has such names, and no rank may take one for missing.
func (fs *fileSystem) refuseLongName(in *fuse.InHeader, name string) fuse.Status {
	w, _ := fs.begin(in)
	if w.Name = name; !w.IsListed() {
		return fuse.Status(syscall.ENAMETOOLONG)
	}
	return fs.fail(w, &item.Refusal{Errno: syscall.EIO, Reason: "the cache serves no name of over 255 bytes; use this path without the cache"})
}
