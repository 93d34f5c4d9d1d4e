package fuse

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"kestrel.example/treecache/internal/item"
)

// refuseLongName answers the lookup of a name that is over NAME_MAX. Some storage has such names, and no rank may take one for missing.
func (fs *fileSystem) refuseLongName(in *fuse.InHeader, name string) fuse.Status {
	q := fs.begin(in).question
	if q.name = name; !q.isListed() {
		return fuse.Status(syscall.ENAMETOOLONG)
	}
	return fs.fail(q, &item.Refusal{Errno: syscall.EIO, Reason: "the cache serves no name of over 255 bytes; use this path without the cache"})
}
