package versions

// This file finds the versions that the symlinks beside a snapshot keep.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// links returns the paths of the symlinks in the snapshot's directory, its own included.
func (s store) links() (links []string, _ error) {
	dir := filepath.Dir(s.file)
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if e.Type() == fs.ModeSymlink {
			links = append(links, filepath.Join(dir, e.Name()))
		}
	}
	return links, err
}

// namedByOthers returns the base names that the symlinks beside the snapshot's own lead to.
func (s store) namedByOthers() (map[string]bool, error) {
	links, err := s.links()
	names := map[string]bool{}
	for _, link := range links {
		if filepath.Base(link) == filepath.Base(s.file) {
			continue
		}
		target, err := os.Readlink(link)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		names[filepath.Base(target)] = true
	}
	return names, err
}

// reached is namedByOthers, with the base names at which any link there ends, as a launch would follow it.
func (s store) reached() (map[string]bool, error) {
	names, err := s.namedByOthers()
	links, listErr := s.links()
	if err := cmp.Or(err, listErr); err != nil {
		return nil, err
	}
	type end struct {
		path string
		err  error
	}
	ends := make([]chan end, len(links))
	for i, link := range links {
		ends[i] = make(chan end, 2)
		go func() {
			path, err := s.endOf(link)
			ends[i] <- end{path, err}
		}()
		defer time.AfterFunc(followLimit, func() { ends[i] <- end{err: fmt.Errorf("%q leads to storage that does not answer", link)} }).Stop()
	}
	for i, link := range links {
		if end := <-ends[i]; end.err == nil {
			names[filepath.Base(end.path)] = true
		} else if s.mayKeepVersion(link) {
			return nil, fmt.Errorf("cannot tell whether a symlink leads to a version, so nothing is removed: %w; "+
				"prune when and where %q can be followed, or move it to another directory", end.err, link)
		}
	}
	return names, nil
}

// followLimit is how long storage has to say where a link ends.
const followLimit = 10 * time.Second

// endOf returns the path at which a link ends, or "" if it is sure to lead nowhere. A name that is missing
// anywhere but beside the snapshot is an error, since it may be on storage that is not mounted here.
func (s store) endOf(link string) (string, error) {
	_, err := os.Stat(link) // which names a loop, as EvalSymlinks does not
	switch {
	case err == nil:
		return filepath.EvalSymlinks(link)
	case errors.Is(err, syscall.ELOOP), errors.Is(err, syscall.ENOTDIR), errors.Is(err, syscall.ENAMETOOLONG):
		return "", nil
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission):
		chain := followAfresh(link)
		last := chain[len(chain)-1].name
		if dir, name := filepath.Split(last); kindOf(name) == whole || sameFile(dir+".", filepath.Dir(s.file)) {
			return last, nil
		}
	}
	return "", err
}

// mayKeepVersion reports whether a link that cannot be followed counts. Another user's, which this one may be unable
// to remove, counts only if it holds the name of a version, or if it or what it holds ends as the snapshot's own name does.
func (s store) mayKeepVersion(link string) bool {
	info, statErr := os.Lstat(link)
	own, ownErr := s.Stat(".")
	target, err := os.Readlink(link)
	ending := filepath.Ext(s.file)
	return cmp.Or(statErr, ownErr, err) != nil || owner(info) == owner(own) ||
		strings.HasSuffix(link, ending) || strings.HasSuffix(target, ending) || kindOf(filepath.Base(target)) == whole
}
