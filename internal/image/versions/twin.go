package versions

// The superuser ignores modes, so the name of its snapshot leads to a copy of the version, which jobs do not read.

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"kestrel.example/treecache/internal/image"
)

// copy gives the file called from a twin, with the same readers.
func (s store) copy(from, to string) error {
	source, err := s.open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	f, err := s.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(f, source)
	if err = cmp.Or(err, f.Chown(-1, int(info.Sys().(*syscall.Stat_t).Gid)), f.Chmod(info.Mode()), f.Sync(), f.Close()); err != nil {
		_ = s.Remove(to)
	}
	return err
}

// original returns the version of which path is still a copy, or else path.
func original(path string) string {
	if kindOf(filepath.Base(path)) != twin {
		return path
	}
	copied, err := image.Describe(path)
	saved, savedErr := image.Describe(whole.beside(path))
	if cmp.Or(err, savedErr) != nil || !copied.Instant.Equal(saved.Instant) {
		return path
	}
	return whole.beside(path)
}
