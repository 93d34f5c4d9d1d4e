package storage

import (
	"errors"

	"golang.org/x/sys/unix"
)

// ValidatesInTurn reports whether the attributes of names in dir are validated one at a time, as forceLookup's are.
func (r *Reader) ValidatesInTurn(dir string) bool {
	table, err := r.mounts.current()
	return err == nil && table.covering(dir).Forcible
}

// forceLookup makes a FUSE client ask its server about name, and so renew both what
// the name leads to and that inode's attributes, in one request. It does that only
// for a name that is about to be created. Nothing can be created here: a hard link
// can neither cross file systems nor name a directory.
func forceLookup(dir int, name string) error {
	err := unix.Linkat(unix.AT_FDCWD, "/proc", dir, name, 0)
	switch {
	case errors.Is(err, unix.EEXIST):
		return nil
	case errors.Is(err, unix.EXDEV), errors.Is(err, unix.EROFS): // so the name was free
		return unix.ENOENT
	}
	return err
}
