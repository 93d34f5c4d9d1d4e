package owned

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// Private returns an error unless dir is the user's own, nobody else can write to it, and it
// SeemsGuarded. Whatever is found by a path in it is then the user's, for as long as it exists.
func Private(dir string) error {
	path, info, err := walk(dir)
	switch {
	case err != nil:
		return err
	case othersWrite(path, info):
		return foreign(fmt.Sprintf("other users can write to %q", path))
	}
	root, err := Open(path)
	if err != nil {
		return err
	}
	return root.Close()
}

// Guarded returns an error if anybody but the user and root could make dir lead elsewhere, or
// replace what the user makes in it. They may be able to add names of their own, as in /tmp.
// It also returns one if a user namespace hides an owner, so that there is no telling.
func Guarded(dir string) error {
	_, err := traverse(dir, func(n, in name) error { return cmp.Or(checkGuarded(n, in), checkOwnerShows(n)) })
	return err
}

// SeemsGuarded is Guarded, but takes a hidden owner for root where it could be root. It is for a
// directory that was Guarded when a cache started there, as that cache's ranks may be in a user namespace.
func SeemsGuarded(dir string) error {
	_, _, err := walk(dir)
	return err
}

// MakeGuarded makes dir and its parents if need be, unless it would not be Guarded.
func MakeGuarded(dir string) error {
	if err := Guarded(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return cmp.Or(os.MkdirAll(dir, 0o700), Guarded(dir))
}

// MakePrivate makes dir in a directory that is Guarded, unless it is there and Private.
func MakePrivate(dir string) error {
	if err := Guarded(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return Private(dir)
}

// walk follows dir from the top, and returns where it leads. What has
// passed cannot be swapped afterwards, so there is no race.
func walk(dir string) (string, fs.FileInfo, error) {
	last, err := traverse(dir, checkGuarded)
	return last.path, last.FileInfo, err
}

func checkGuarded(n, in name) error {
	isLink := n.Mode().Type() == fs.ModeSymlink
	if owner(n) != os.Geteuid() && !n.isRoots(in) {
		if isLink {
			return anothers(n.path, n)
		}
		root, err := Open(n.path) // storage may know the user by that number
		if err != nil {
			return err
		}
		root.Close()
	}
	switch {
	case isLink:
	case !n.IsDir():
		return &fs.PathError{Op: "open", Path: n.path, Err: syscall.ENOTDIR}
	case n.Mode()&fs.ModeSticky == 0 && othersWrite(n.path, n):
		return foreign(fmt.Sprintf("other users can replace what is in %q, as they can write to it and it is not sticky", n.path))
	}
	return nil
}

// SiteBases is where a site installation makes a directory for each user.
const SiteBases = "/run/treecache/users"

// rootsDirs are root's on every machine that has them.
var rootsDirs = []string{"/", "/tmp", "/var", "/var/tmp", "/dev", "/dev/shm", "/run", "/run/treecache", SiteBases}

func checkOwnerShows(n name) error {
	uid := owner(n)
	if uid == 0 || uid == os.Geteuid() || !isRoot(uid) || slices.Contains(rootsDirs, n.path) {
		return nil
	}
	return foreign(fmt.Sprintf("this user namespace hides who owns %q, so use /tmp, /var/tmp or /dev/shm", n.path))
}

// isRoot reports whether root's files may show with uid. In a user namespace
// that does not map root, they show as nobody's, as /proc does.
func isRoot(uid int) bool {
	proc, err := os.Stat("/proc")
	return uid == 0 || err == nil && owner(proc) == uid
}

// othersWrite reports whether anybody but its owner can add names to a directory.
func othersWrite(path string, info fs.FileInfo) bool {
	if info.Mode()&0o022 != 0o020 {
		return info.Mode()&0o002 != 0
	}
	_, noACL := unix.Getxattr(path, "system.posix_acl_access", nil) // with one, the group's bits stand for all whom it names
	return noACL == nil || !isOwnGroup(owner(info), int(info.Sys().(*syscall.Stat_t).Gid))
}
