package versions

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/owned"
)

// abandonedAfter is how long a draft must go untouched to be taken for the
// remains of a killed save.
const abandonedAfter = time.Hour

// An Obsolete file is one among a snapshot's versions that no name leads to.
type Obsolete struct {
	Path string
	Size int64
	// Since is when it was abandoned, or the latest that it can have been replaced.
	Since time.Time
}

// Prune removes the abandoned drafts of file, and the versions that were replaced at least grace ago.
// It returns them, and the replaced versions that it kept. A version stays while any symlink
// beside file leads to it.
func Prune(file string, grace time.Duration) (removed, kept []Obsolete, err error) {
	err = withObsolete(file, func(s store, obsolete []Obsolete) error {
		reached, err := s.reached() // which a save does without, since a link may lead to storage that hangs
		if err != nil {
			return err
		}
		defer s.mendNotes(reached)
		for _, old := range obsolete {
			if name := filepath.Base(old.Path); reached[name] {
				continue
			} else if kindOf(name) == whole && time.Since(old.Since) < grace {
				if kept = append(kept, old); s.lacks(replaced.beside(name)) {
					_ = s.note(name, false) // or its week would begin anew at each prune
				}
			} else if err := s.Remove(name); err == nil {
				removed = append(removed, old)
			} else if !errors.Is(err, fs.ErrNotExist) { // another prune may have been quicker
				return err
			}
		}
		return nil
	})
	return removed, kept, err
}

// note records that a version is out of use from now on. With inUse, it withdraws any such record.
func (s store) note(version string, inUse bool) error {
	if !inUse {
		return s.WriteFile(replaced.beside(version), []byte("snapshot prune goes by this file's time\n"), 0o600)
	}
	if err := s.Remove(replaced.beside(version)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// mendNotes removes the notes of versions that have gone, or are in use again.
func (s store) mendNotes(named map[string]bool) {
	entries, _ := s.list() // the next prune or save will try again
	for _, e := range entries {
		if version := whole.beside(e.Name()); kindOf(e.Name()) == replaced && (named[version] || s.lacks(version)) {
			_ = s.note(version, true)
		}
	}
}

func (s store) lacks(name string) bool {
	_, err := s.Lstat(name)
	return errors.Is(err, fs.ErrNotExist)
}

// ObsoleteBytes returns how much Prune could remove, given time.
func ObsoleteBytes(file string) (total int64, err error) {
	err = withObsolete(file, func(_ store, obsolete []Obsolete) error {
		for _, old := range obsolete {
			total += old.Size
		}
		return nil
	})
	return total, err
}

func withObsolete(file string, do func(store, []Obsolete) error) error {
	dir, err := owned.Open(Dir(file))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Lstat(file)
		return err
	}
	if err != nil {
		return err
	}
	defer dir.Close()
	s := store{dir, file}
	if err := s.checkUnshared(); err != nil {
		return err
	}
	obsolete, err := s.obsolete()
	if err != nil {
		return err
	}
	return do(s, obsolete)
}

func (s store) obsolete() (obsolete []Obsolete, _ error) {
	entries, err := s.list()
	if err != nil {
		return nil, err
	}
	// A save's link is first in the store and then beside it, so it is looked for in that order.
	var idle []fs.FileInfo
	newest := true // which stays in any case, since this machine may remember an older link
	for _, e := range slices.Backward(entries) {
		info, name := s.made(e.Name()), e.Name()
		switch {
		case info == nil:
		case kindOf(name) == partial && time.Since(info.ModTime()) > abandonedAfter:
			obsolete = append(obsolete, Obsolete{filepath.Join(Dir(s.file), name), info.Size(), info.ModTime()})
		case kindOf(name) == whole:
			if !newest && s.lacks(pending.beside(name)) {
				idle = append(idle, info)
			}
			newest = false
		}
	}
	current, err := present(s.file)
	if err != nil {
		return nil, err
	}
	named, err := s.namedByOthers()
	if err != nil {
		return nil, err
	}
	parent, err := os.Stat(filepath.Dir(s.file))
	if err != nil {
		return nil, err
	}
	var byHand time.Time
	if link, err := os.Lstat(s.file); err != nil {
		byHand = changeTime(parent)
	} else if s.movedByHand(current) {
		byHand = changeTime(link)
	}
	for _, info := range idle {
		if name := info.Name(); name != current && !named[name] {
			since := time.Now() // with no note, a link anywhere on the way may have left it just now
			if note, err := s.Lstat(replaced.beside(name)); err == nil {
				since = slices.MaxFunc([]time.Time{changeTime(note), byHand}, time.Time.Compare)
			}
			obsolete = append(obsolete, Obsolete{filepath.Join(Dir(s.file), name), info.Size(), since})
		}
	}
	return obsolete, nil
}

// made describes name if it is a version or a draft that a save of the user's has made and let go
// of, and else returns nil.
func (s store) made(name string) fs.FileInfo {
	if k := kindOf(name); k != whole && k != partial {
		return nil
	}
	info, err := s.Lstat(name)
	if err != nil || !info.Mode().IsRegular() {
		return nil
	}
	f, err := s.open(name)
	if err != nil {
		return nil
	}
	defer f.Close()
	if kindOf(name) == partial && errors.Is(unix.Flock(int(f.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK) {
		return nil
	}
	// A draft has zeros for a label until it is complete.
	label, err := io.ReadAll(io.LimitReader(f, format.HeaderSize))
	if _, bad := format.ParseHeader(label, info.Size()); err != nil || errors.Is(bad, format.ErrForeign) && slices.ContainsFunc(label, func(b byte) bool { return b != 0 }) {
		return nil
	}
	return info
}

func changeTime(info fs.FileInfo) time.Time {
	return time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix())
}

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
			path, err := endOf(link)
			ends[i] <- end{path, err}
		}()
		defer time.AfterFunc(followLimit, func() { ends[i] <- end{err: fmt.Errorf("%q leads to storage that does not answer", link)} }).Stop()
	}
	for i, link := range links {
		switch end := <-ends[i]; {
		case end.err == nil:
			names[filepath.Base(end.path)] = true
		case s.mayNameSnapshot(link):
			return nil, fmt.Errorf("cannot tell whether a symlink leads to a version: %w", end.err)
		default:
			slog.Warn("a symlink cannot be followed, and is not named like a snapshot, so it keeps no version", "err", end.err)
		}
	}
	return names, nil
}

// followLimit is how long storage has to say where a link ends.
const followLimit = 10 * time.Second

// endOf returns the real path of a link, or "" if it leads nowhere.
func endOf(link string) (path string, _ error) {
	deadEnds := []error{fs.ErrNotExist, fs.ErrPermission, syscall.ELOOP, syscall.ENOTDIR, syscall.ENAMETOOLONG}
	_, err := os.Stat(link) // which names a loop, as EvalSymlinks does not
	if err == nil {
		path, err = filepath.EvalSymlinks(link)
	}
	if slices.ContainsFunc(deadEnds, func(end error) bool { return errors.Is(err, end) }) {
		return "", nil
	}
	return path, err
}

// mayNameSnapshot reports whether a link holds the name of a version, or it or what it holds ends as the snapshot's own name does.
func (s store) mayNameSnapshot(link string) bool {
	target, err := os.Readlink(link)
	ending := filepath.Ext(s.file)
	return err != nil || strings.HasSuffix(link, ending) || strings.HasSuffix(target, ending) || kindOf(filepath.Base(target)) == whole
}
