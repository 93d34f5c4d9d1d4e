package versions

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// abandonedAfter is how long a draft must go unwritten to be taken for the
// remains of a killed save.
const abandonedAfter = time.Hour

// A Spare is a file among a snapshot's versions that no name leads to.
type Spare struct {
	Path string
	Size int64
	// Since is when it was replaced, or abandoned.
	Since time.Time
}

// Spares lists the replaced versions of file, and its abandoned drafts. A
// version is not spare while any symlink beside file leads to it.
func Spares(file string) ([]Spare, error) {
	entries, err := os.ReadDir(Dir(file))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Lstat(file)
		return nil, err
	}
	if err != nil {
		return nil, err
	}
	named, err := linkedFrom(filepath.Dir(file))
	if err != nil {
		return nil, err
	}

	var spares []Spare
	var successor time.Time
	for i := len(entries) - 1; i >= 0; i-- { // newest first
		name := entries[i].Name()
		info, err := entries[i].Info()
		if err != nil {
			continue // a save or another prune just took it
		}
		spare := Spare{Path: filepath.Join(Dir(file), name), Size: info.Size()}
		stamp, _, _ := strings.Cut(name, "-")
		published, err := time.Parse(stampLayout, stamp)
		switch {
		case strings.HasSuffix(name, partial) && time.Since(info.ModTime()) > abandonedAfter:
			spare.Since = info.ModTime()
			spares = append(spares, spare)
		case strings.HasSuffix(name, whole) && err == nil:
			// The newest is never spare: a save may be about to link to it.
			if !successor.IsZero() && !named[name] {
				spare.Since = successor
				spares = append(spares, spare)
			}
			successor = published
		}
	}
	return spares, nil
}

// linkedFrom returns the base names that the symlinks in dir lead to.
func linkedFrom(dir string) (map[string]bool, error) {
	entries, err := os.ReadDir(dir)
	names := map[string]bool{}
	for _, e := range entries {
		if e.Type() != fs.ModeSymlink {
			continue
		}
		target, err := os.Readlink(filepath.Join(dir, e.Name()))
		if err != nil {
			return nil, err
		}
		names[filepath.Base(target)] = true
	}
	return names, err
}

// Prune removes the files that have been spare for longer than grace. It
// returns them, and those that it kept.
func Prune(file string, grace time.Duration) (removed, kept []Spare, err error) {
	spares, err := Spares(file)
	if err != nil {
		return nil, nil, err
	}
	for _, s := range spares {
		if time.Since(s.Since) < grace && strings.HasSuffix(s.Path, whole) {
			kept = append(kept, s)
			continue
		}
		if err := os.Remove(s.Path); err != nil {
			return removed, kept, err
		}
		removed = append(removed, s)
	}
	return removed, kept, nil
}
