package versions

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// claimName is a symlink to FILE, in a store that FILE.versions only links to.
const claimName = "snapshot"

// sameFile reports whether two paths lead to one file.
func sameFile(a, b string) bool {
	x, errX := os.Stat(a)
	y, errY := os.Stat(b)
	return errX == nil && errY == nil && os.SameFile(x, y)
}

// path returns the directory's own path, which FILE.versions may only link to.
func (s store) path() string { return strings.TrimSuffix(s.Name(), "/") }

// checkUnshared returns an error if s holds another snapshot's versions, which would pass for replaced ones.
func (s store) checkUnshared() error {
	claimant, _ := s.Readlink(claimName)
	others := []string{claimant}
	if own, isStore := strings.CutSuffix(s.path(), Dir("")); isStore {
		if _, err := os.Lstat(own); err == nil {
			others = append(others, own)
		}
	}
	for _, other := range others {
		isThis := filepath.Base(other) == filepath.Base(s.file) && sameFile(filepath.Dir(other), filepath.Dir(s.file))
		if other != "" && !isThis && sameFile(Dir(other), Dir(s.file)) {
			return fmt.Errorf("%q also holds the versions of %q: give each snapshot a directory of its own", s.path(), other)
		}
	}
	return nil
}

// claim makes sure that s is fit to take the versions of its file.
func (s store) claim() error {
	dir, err := s.Stat(".")
	if err != nil {
		return err
	}
	parent, err := os.Stat(filepath.Dir(s.file))
	if err != nil {
		return err
	}
	if othersCanReplaceIn(dir) && !othersCanReplaceIn(parent) {
		return fmt.Errorf("other users could replace the versions in %q: close it with chmod go-w", s.path())
	}
	if err := s.checkUnshared(); err != nil || s.path() == Dir(s.file) {
		return err
	}
	if claimant, err := s.Readlink(claimName); err == nil && claimant != s.file {
		_ = s.Remove(claimName) // that snapshot has moved, or has gone
	}
	if err := s.Symlink(s.file, claimName); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return s.checkUnshared()
}
