package owned

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"
)

// A name is a directory, symlink or file on the way to a path. There are no symlinks above it.
type name struct {
	path string
	fs.FileInfo
}

// traverse follows path from the top, has check pass each name with the directory that it is in, and returns the last.
func traverse(path string, check func(n, in name) error) (name, error) {
	if !filepath.IsAbs(path) {
		wd, err := syscall.Getwd()
		if err != nil {
			return name{}, err
		}
		path = wd + "/" + path
	}
	top, err := lstat("/")
	if err != nil {
		return name{}, err
	}
	at := top
	for rest, links := strings.Split(path, "/"), 0; len(rest) > 0; {
		next, err := lstat(filepath.Join(at.path, rest[0]))
		if err == nil && filepath.Dir(next.path) == at.path { // or else it has passed already
			err = check(next, at)
		}
		if err != nil {
			return name{}, err
		}
		if rest = rest[1:]; next.Mode().Type() != fs.ModeSymlink {
			at = next
			continue
		}
		if links++; links > maxLinks {
			return name{}, &fs.PathError{Op: "open", Path: path, Err: syscall.ELOOP}
		}
		target, err := os.Readlink(next.path)
		if err != nil {
			return name{}, err
		}
		if filepath.IsAbs(target) {
			at = top
		}
		rest = append(strings.Split(target, "/"), rest...)
	}
	return at, nil
}

func lstat(path string) (name, error) {
	info, err := os.Lstat(path)
	return name{path, info}, err
}

// isRoots reports whether n, which is in a directory, counts as root's. A user namespace that does not map root shows
// every other user in the same way. There n counts only if not just anybody could have made it.
func (n name) isRoots(in name) bool {
	if uid := owner(n); uid == 0 || !isRoot(uid) {
		return uid == 0
	}
	if !othersWrite(in.path, in) {
		return true
	}
	isMount, _ := mountinfo.Mounted(n.path) // in doubt it is none
	return isMount
}
