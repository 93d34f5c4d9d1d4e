package owned

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// OpenIn opens a file for reading in a directory that Open has returned, unless another user has made it or could change it.
func OpenIn(dir *os.Root, name string) (*os.File, error) {
	f, err := dir.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0) // a FIFO is not waited for
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err == nil {
		err = checkIn(dir, name, info)
	}
	if err == nil && othersWrite(f.Name(), info) {
		err = foreign(fmt.Sprintf("other users can write to %q", f.Name()))
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// ReadlinkIn reads a symlink in such a directory, unless another user has made it.
func ReadlinkIn(dir *os.Root, name string) (string, error) {
	info, err := dir.Lstat(name)
	if err == nil {
		err = checkIn(dir, name, info)
	}
	if err != nil {
		return "", err
	}
	return dir.Readlink(name)
}

// checkIn goes by the directory's owner, which is the number by which storage knows the user.
func checkIn(dir *os.Root, name string, info fs.FileInfo) error {
	top, err := dir.Stat(".")
	if err == nil && owner(info) != owner(top) {
		return anothers(filepath.Join(dir.Name(), name), info)
	}
	return err
}
