// Package owned opens the places that treecache keeps where other users can write too, such as
// /tmp, scratch and project directories. Somebody else may have made any name there first, or again.
//
// A place that is used through a descriptor needs only to be the user's own: see Open. One that
// other processes reach by its path also needs all that is above it to stay put: see Private.
package owned

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/sys/procfs"
)

// ErrForeign matches every error for a place that another user has made or could change.
var ErrForeign = errors.New("another user controls it")

type foreign string

func (f foreign) Error() string      { return string(f) }
func (foreign) Is(target error) bool { return target == ErrForeign }

func anothers(path string, info fs.FileInfo) error {
	return foreign(fmt.Sprintf("%q belongs to another user (%d)", path, owner(info)))
}

func owner(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

// maxLinks is how many symlinks Linux follows in one path.
const maxLinks = 40

// Make makes a private directory unless there is one, and opens it as Open does.
func Make(dir string) (*os.Root, error) {
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return Open(dir)
}

// Open opens a directory of the user's own. Its name may be a symlink only if that is the user's or root's.
// What is above it may be anybody's, as in a project's directory, so only the result goes on
// leading to it, and its path need not. A colleague can also give its name to another of the user's
// directories, so remove nothing from it but what is known to be treecache's.
func Open(dir string) (*os.Root, error) {
	dir, named, err := follow(dir)
	if err != nil {
		return nil, err
	}
	return openNamed(dir, named)
}

// follow returns where the last name in path leads, by symlinks of the user's or root's alone.
func follow(path string) (string, fs.FileInfo, error) {
	for range maxLinks {
		path = cmp.Or(strings.TrimRight(path, "/"), path) // or the kernel would follow a link
		named, err := os.Lstat(path)
		if err != nil || named.Mode().Type() != fs.ModeSymlink {
			return path, named, err
		}
		if owner(named) != os.Geteuid() && owner(named) != 0 {
			return "", nil, anothers(path, named)
		}
		target, err := os.Readlink(path)
		if err != nil {
			return "", nil, err
		}
		if parent, _ := filepath.Split(path); !filepath.IsAbs(target) {
			target = parent + target
		}
		path = target
	}
	return "", nil, &fs.PathError{Op: "open", Path: path, Err: syscall.ELOOP}
}

func openNamed(dir string, named fs.FileInfo) (*os.Root, error) {
	root, err := os.OpenRoot(dir + "/") // with the slash, a FIFO is not waited for
	if err != nil {
		if owner(named) != os.Geteuid() {
			err = anothers(dir, named)
		}
		return nil, err
	}
	opened, err := root.Stat(".")
	switch {
	case err != nil:
	case !os.SameFile(named, opened):
		err = foreign(fmt.Sprintf("%q was replaced while it was being opened", dir))
	case !isUsers(root, opened):
		err = anothers(dir, opened)
	}
	if err != nil {
		root.Close()
		return nil, err
	}
	return root, nil
}

// isUsers reports whether a file in dir is the user's. Storage may know the user
// by another number, as NFS does root. A new file shows which.
func isUsers(dir *os.Root, file fs.FileInfo) bool {
	if owner(file) == os.Geteuid() {
		return true
	}
	name := ".treecache-probe-" + rand.Text()
	probe, err := dir.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return false
	}
	made, err := probe.Stat()
	_ = errors.Join(probe.Close(), dir.Remove(name))
	return err == nil && owner(made) == owner(file)
}

// isUsersIn is isUsers for a directory that is not open.
func isUsersIn(dir string, file fs.FileInfo) bool {
	if owner(file) == os.Geteuid() {
		return true
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return false
	}
	defer root.Close()
	return isUsers(root, file)
}

// File returns an error unless an open file is the user's own.
func File(f *os.File) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	path, _ := os.Readlink(procfs.ByDescriptor(f))
	if !isUsersIn(filepath.Dir(path), info) {
		return foreign(fmt.Sprintf("it belongs to another user (%d)", owner(info)))
	}
	return nil
}
