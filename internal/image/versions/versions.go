// Package versions keeps the files behind a snapshot's name.
//
// The name FILE is a symlink to the present version in FILE.versions. Replacing a
// file, or even linking to it, moves its change time, after which a job may not
// read it. Replacing a symlink leaves the file that running jobs read untouched.
//
// FILE.versions must be the user's own, and is used through a descriptor, since
// others can often write beside it. It holds:
//
//	RANDOM.partial    a draft, which only the user can read
//	NAME.snap         a version, which nobody can write
//	NAME.link         a symlink that a save is about to rename to FILE
//	NAME.replaced     a note, written when FILE last left that version, or later
//	.published        a receipt, which tells the last save's work from changes made by hand
//	snapshot          a symlink back to FILE, if FILE.versions is only a link
package versions

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/sys/owned"
)

const stampLayout = "20060102T150405.000000Z"

// A kind is the ending of a name in FILE.versions.
type kind string

const (
	foreign  kind = ""
	partial  kind = ".partial"
	whole    kind = ".snap"
	pending  kind = ".link"
	replaced kind = ".replaced"
)

var ourNames = regexp.MustCompile(`^(\d+-)?(\d+|[A-Z2-7]{26})\.partial$|^\d{8}T\d{6}\.\d{6}Z-[A-Z2-7]{6}\.(snap|link|replaced)$`)

func kindOf(name string) kind {
	if !ourNames.MatchString(name) {
		return foreign
	}
	return kind(filepath.Ext(name))
}

// beside returns the name of that kind which goes with name.
func (k kind) beside(name string) string {
	return strings.TrimSuffix(name, filepath.Ext(name)) + string(k)
}

// Dir returns the directory that holds the versions of file.
func Dir(file string) string { return file + ".versions" }

// A store is the open directory of a snapshot's versions.
type store struct {
	*os.Root
	file string
}

// list returns the names in s, which puts versions oldest first.
func (s store) list() ([]fs.DirEntry, error) { return fs.ReadDir(s.FS(), ".") }

// newest returns the name of the last version that was saved, or "".
func (s store) newest() (name string, _ error) {
	entries, err := s.list()
	for _, e := range entries {
		if kindOf(e.Name()) == whole {
			name = e.Name()
		}
	}
	return name, err
}

// readlinkAfresh reads a link past this machine's cache of names, since another machine may just have moved it.
func readlinkAfresh(file string) (string, error) {
	for _, name := range []string{filepath.Dir(file), file} {
		_ = unix.Statx(unix.AT_FDCWD, name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, new(unix.Statx_t))
	}
	return os.Readlink(file)
}

// present returns the name of the version that file leads to, or "" if it leads to none.
func present(file string) (string, error) {
	switch target, err := readlinkAfresh(file); {
	case err == nil && kindOf(filepath.Base(target)) == whole: // whose names are unique, so the way there does not matter
		return filepath.Base(target), nil
	case err == nil, errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.EINVAL):
		return "", nil
	default:
		return "", err
	}
}

// open opens a file in s for reading, if it is the user's own.
func (s store) open(name string) (*os.File, error) {
	return ifOwned(s.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0))
}

// ifOwned passes on the result of an open, unless the file is another user's.
func ifOwned(f *os.File, err error) (*os.File, error) {
	if err != nil {
		return nil, err
	}
	if err := owned.File(f); err != nil {
		f.Close()
		return nil, fmt.Errorf("%q: %w", f.Name(), err)
	}
	return f, nil
}

// IsSavedName reports whether file is a link into its own directory of versions, as a save makes it.
func IsSavedName(file string) bool {
	target, _ := os.Readlink(file)
	return filepath.Dir(target) == filepath.Base(Dir(file))
}

// IsAlias reports whether file has no versions of its own, and is a symlink to another name of a snapshot.
func IsAlias(file string) bool {
	target, notLink := os.Readlink(file)
	_, unfit := image.Describe(file)
	_, noStore := os.Lstat(Dir(file))
	return notLink == nil && unfit == nil && noStore != nil && kindOf(filepath.Base(target)) != whole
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
	if IsSavedName(file) {
		return nil
	}
	switch _, err := image.Describe(file); {
	case errors.Is(err, format.ErrForeign), errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission):
		return fmt.Errorf("%q exists and is not a snapshot: remove it or choose another name", file)
	case info.Mode().IsRegular():
		return fmt.Errorf("%q is a copy of a snapshot, and replacing it would fail the jobs that read it: "+
			"remove it or choose another name", file)
	}
	return nil
}
