// Package versions keeps the files behind a snapshot's name.
//
// The name FILE is a symlink to the newest file in FILE.versions. Replacing a
// file, or even linking to it, moves its change time, after which a job may not
// read it. Replacing a symlink leaves the file that running jobs read untouched.
package versions

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"kestrel.example/treecache/internal/snapshot"
	"kestrel.example/treecache/internal/snapshot/format"
)

const (
	stampLayout = "20060102T150405.000000Z"
	whole       = ".snap"
	partial     = ".partial"
)

// Dir returns the directory that holds the versions of file.
func Dir(file string) string { return file + ".versions" }

// A Draft is a version that is being written.
type Draft struct {
	*os.File
	file string
}

// NewDraft creates the next version of file, empty and private to the user. It
// refuses a file that could not be replaced without harm.
func NewDraft(file string) (*Draft, error) {
	if err := replaceable(file); err != nil {
		return nil, err
	}
	if err := os.Mkdir(Dir(file), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	f, err := os.CreateTemp(Dir(file), "*"+partial)
	if err != nil {
		return nil, err
	}
	return &Draft{f, file}, nil
}

func replaceable(file string) error {
	info, err := os.Lstat(file)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().IsRegular() && info.Size() == 0: // as mktemp leaves it
		return nil
	}
	if target, _ := os.Readlink(file); filepath.Dir(target) == filepath.Base(Dir(file)) {
		return nil
	}
	switch _, err := snapshot.Describe(file); {
	case errors.Is(err, format.ErrForeign), errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission):
		return fmt.Errorf("%q exists and is not a snapshot: remove it or choose another name", file)
	case info.Mode().IsRegular():
		return fmt.Errorf("%q is a copy of a snapshot, and replacing it would fail the jobs that read it: "+
			"remove it or choose another name", file)
	}
	return nil
}

// Publish makes the draft, which must be complete and synced, the version that
// the snapshot's name leads to. Each step is on disk before the next is taken.
func (d *Draft) Publish() error {
	if err := cmp.Or(d.Close(), replaceable(d.file)); err != nil {
		return err
	}
	dir := Dir(d.file)
	name := time.Now().UTC().Format(stampLayout) + "-" + rand.Text()[:6] + whole
	if err := os.Rename(d.Name(), filepath.Join(dir, name)); err != nil {
		return err
	}
	if err := cmp.Or(syncDir(dir), syncDir(filepath.Dir(dir))); err != nil {
		return err
	}
	if err := os.Symlink(filepath.Join(filepath.Base(dir), name), d.Name()); err != nil {
		return err
	}
	if err := os.Rename(d.Name(), d.file); err != nil {
		return err
	}
	return syncDir(filepath.Dir(d.file))
}

// Discard removes what is left of the draft. After Publish, nothing is.
func (d *Draft) Discard() {
	d.Close()
	os.Remove(d.Name())
	os.Remove(Dir(d.file)) // only if it is empty
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}
