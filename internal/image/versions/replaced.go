package versions

// This file serves a caller that keeps snapshots in a private directory, and knows by itself which versions are in use.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Replaced returns the names in top of the replaced versions and abandoned drafts of all snapshots in its directory dir.
// No save will make any of them current. Prune's notes of them are removed, so that no job has to.
func Replaced(top *os.Root, dir string) (names []string, _ error) {
	entries, err := fs.ReadDir(top.FS(), dir)
	if err := unlessGone(err); err != nil {
		return nil, err
	}
	for _, e := range entries {
		if file, isStore := strings.CutSuffix(filepath.Join(dir, e.Name()), Dir("")); isStore && e.IsDir() {
			own, err := replacedOf(top, file)
			if err := unlessGone(err); err != nil {
				return nil, err
			}
			names = append(names, own...)
		}
	}
	return names, nil
}

func replacedOf(top *os.Root, file string) (names []string, _ error) {
	dir, err := top.OpenRoot(Dir(file))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	s := store{Root: dir}
	drafts, idle, err := s.idle()
	if err != nil {
		return nil, err
	}
	current, err := top.Readlink(file) // only now, since a save's link is first in the store
	if err := unlessGone(err); err != nil {
		return nil, err
	}
	for _, info := range append(drafts, idle...) {
		if name := info.Name(); name != filepath.Base(current) {
			names = append(names, filepath.Join(Dir(file), name))
			_ = s.note(name, true) // or a job's launch does
		}
	}
	return names, nil
}

// Remove removes a name that Replaced has returned.
func Remove(top *os.Root, name string) error { return unlessGone(top.Remove(name)) }

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
