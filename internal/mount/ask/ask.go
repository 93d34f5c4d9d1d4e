// Package ask describes a request of the kernel's, for the FUSE server, its deadlines and its guard.
package ask

import (
	"context"
	"errors"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/view"
)

// A Question is what a request asks of an inode: a name, a range of bytes, the names
// from a place in its listing, or with none of these, its attributes.
type Question struct {
	Inode    Inode
	Name     string
	Off, End uint64
	Arrived  time.Time
	Caller   procfs.Thread
	// ByExec says that execve is reading the program.
	ByWarmer, ByExec bool
	// Direct says that a read goes around the page cache.
	Direct bool
}

// An Inode is a file that the kernel holds. Two that are equal are the same file.
type Inode interface {
	// Place returns where the file was first found. The top directory has no parent.
	Place() (parent Inode, name string)
	// Path returns the path of that place, from the top of the mount.
	Path() string
	// Number returns the inode number of anything but a directory.
	Number() uint64
	// Kept returns the file's node if that is at hand.
	Kept() view.Node
}

// IsRead reports whether q asks for bytes.
func (q Question) IsRead() bool { return q.End > q.Off }

// Walks reports whether q's call follows a path.
func (q Question) Walks() bool { return q.Name != "" || q.ByExec }

// File returns the path on storage that q is about.
func (q Question) File() string {
	return strings.TrimPrefix(path.Join(q.Inode.Path(), q.Name), job.ScriptsDir)
}

// IsListed reports whether q's file is known to exist.
func (q Question) IsListed() bool {
	_, listed := q.Listed()
	return listed || q.Name == "" // it has been looked up
}

// Listed returns what its directory says of q's name. It does not wait for a listing.
func (q Question) Listed() (name item.Name, ok bool) {
	dir := q.Inode.Kept()
	if dir == nil {
		return name, false
	}
	ended, end := context.WithCancel(context.Background())
	end()
	names, _ := view.ModestList(ended, dir) // with no listing, nothing is known
	return names.Find(q.Name)
}

// IsReadAhead reports whether the kernel, should q fail, asks again for each page that is needed.
func (q Question) IsReadAhead() bool { return !q.Direct && q.End-q.Off > uint64(os.Getpagesize()) }

// Errno returns what a rank sees of err. A failure may wrap any errno, even the
// ENOENT of a socket that is gone, so only a refusal's counts.
func Errno(err error) syscall.Errno {
	if refusal, ok := errors.AsType[*item.Refusal](err); ok {
		return refusal.Errno
	}
	if errors.Is(err, item.ErrChanged) {
		return syscall.ESTALE
	}
	return syscall.EIO
}
