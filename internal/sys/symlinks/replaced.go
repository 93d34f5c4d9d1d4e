package symlinks

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Steadily calls look, which follows name, and repeats it if a link on the way may just have been replaced.
// A server that goes by paths cannot find the old link while a rename over it is under way.
func Steadily(name string, look func() (string, error)) (found string, err error) {
	const mostLooks = 3
	for range mostLooks {
		if found, err = look(); !isGone(err) {
			break
		}
		absolute, _ := filepath.Abs(name) // look has met any error too
		Resolve(absolute, awaitRename)
	}
	return found, err
}

// awaitRename returns the target of link, if any. If that is gone, it waits for this machine's renames in
// its directory, which hold the lock that the lookup of a new name takes.
func awaitRename(link string) string {
	target, err := os.Readlink(link)
	if isGone(err) {
		_, _ = os.Lstat(filepath.Join(filepath.Dir(link), rand.Text()))
	}
	return target
}

func isGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESTALE) }
