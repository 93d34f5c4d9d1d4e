// Package space claims disk space ahead of need.
package space

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Reserve makes sure that writes to a range of f will find space, where the file
// system can promise that. It leaves f's size as it is.
func Reserve(f *os.File, off, length int64) error {
	for length > 0 {
		switch err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, off, length); err {
		case unix.EINTR:
		case nil, unix.EOPNOTSUPP:
			return nil
		default:
			return &os.PathError{Op: "reserve space in", Path: f.Name(), Err: err}
		}
	}
	return nil
}

// IsFull reports whether err says that a disk or a quota has no room.
func IsFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }
