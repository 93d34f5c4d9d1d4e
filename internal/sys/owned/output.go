package owned

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// CheckOutput returns an error if WriteFile would refuse path as another user's.
func CheckOutput(path string) error {
	_, err := output(path)
	return err
}

// output returns where path leads, unless another user's file or symlink is there.
func output(path string) (string, error) {
	path, named, err := follow(path)
	if errors.Is(err, fs.ErrNotExist) {
		return path, nil
	} else if err != nil {
		return "", err
	}
	return path, checkOutput(path, named)
}

// checkOutput lets root's files pass too, such as /dev/null.
func checkOutput(path string, info fs.FileInfo) error {
	if isRoot(owner(info)) || isUsersIn(filepath.Dir(path), info) {
		return nil
	}
	return anothers(path, info)
}

// WriteFile is os.WriteFile for a private file, but writes neither to another user's nor through their symlink.
func WriteFile(path string, data []byte) error {
	path, err := output(path)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	if err == nil {
		err = checkOutput(path, info)
	}
	if err == nil && info.Mode().IsRegular() {
		err = f.Truncate(0)
	}
	if err == nil {
		_, err = f.Write(data)
	}
	return cmp.Or(err, f.Close())
}
