package job

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/symlinks"
)

// Limits on a job's settings.
const (
	MaxNodes = 100_000
	MaxTrees = 64
	// MinDeadline outlasts the choice of a new root.
	MinDeadline = 5 * time.Second
	MaxDeadline = 24 * time.Hour
	mostFetches = 1_000_000_000
	// MaxSkew keeps the wait for the snapshot's instant well inside a read's deadline.
	MaxSkew = 10 * time.Second
)

// A SnapshotOpener returns the version that a saved snapshot's name leads to, and
// the directory that it was saved from.
type SnapshotOpener func(file string) (version, dir string, err error)

// Plan makes the Spec of a new job, with a fresh key, from chosen: its nodes and settings, and the
// paths that flags name, which may be relative. Ranks will run command with environ, so the paths
// in those are pinned. The caller then finds the rest of the software, fixes the instant, and may
// still fill in the nodes' ports, for which see DefaultPort.
func Plan(chosen Spec, command, environ []string, openSnapshot SnapshotOpener) (*Spec, error) {
	s := &chosen
	s.Key = NewKey()
	if err := s.check(); err != nil {
		return nil, err
	}
	cwd, err := os.Getwd()
	if err != nil {
		return nil, fmt.Errorf("find the working directory: %w", err)
	}
	if err := s.makeAbsolute(cwd, openSnapshot); err != nil {
		return nil, err
	}

	pins := slices.Concat([]string{cwd}, s.Pins, s.Paths, s.Preloads, s.InPlace, s.Software)
	if s.Order != "" {
		pins = append(pins, s.Order)
	}
	if err := s.resolve(); err != nil {
		return nil, err
	}
	s.Pins = distinct(slices.Concat(pins, s.Snapshots, impliedPins(cwd, command, environ)))
	s.Hints = distinct(slices.Concat(s.Paths, projectDirs(cwd, command)))
	return s, nil
}

// DefaultPort returns the port of each host's first node, when the user names
// none. It lies below the ephemeral range, and differs from job to job.
func (k Key) DefaultPort() int { return 10000 + int(k.Number("port")%6000) }

// ManyMachines reports whether the job's nodes are on more than one machine.
func (s *Spec) ManyMachines() bool {
	return slices.ContainsFunc(s.Nodes, func(a Address) bool { return a.Host != s.Nodes[0].Host })
}

// check refuses settings that no job can run with.
func (s *Spec) check() error {
	if len(s.Nodes) < 1 || len(s.Nodes) > MaxNodes {
		return fmt.Errorf("a job has 1 to %d nodes, not %d", MaxNodes, len(s.Nodes))
	}
	return s.CheckTuning()
}

// CheckTuning is the part of that which needs no nodes.
func (s *Spec) CheckTuning() error {
	switch {
	case s.FanOut < 1 || s.FanOut > MaxNodes:
		return fmt.Errorf("--fan-out must be from 1 to %d, not %d", MaxNodes, s.FanOut)
	case s.MostTrees < 1 || s.MostTrees > MaxTrees:
		return fmt.Errorf("--stripes must be from 1 to %d, not %d", MaxTrees, s.MostTrees)
	case s.StorageOps < 0:
		return fmt.Errorf("--storage-ops must be 0 (no limit) or more, not %d", s.StorageOps)
	case s.MaxFetches < 1 || s.MaxFetches > mostFetches:
		return fmt.Errorf("--max-fetches must be from 1 to %d, not %d", mostFetches, s.MaxFetches)
	case s.Readers < 0 || s.Readers > MaxReaders:
		return fmt.Errorf("--readers must be from 1 to %d, not %d", MaxReaders, s.Readers)
	case s.SecureAfter < 0:
		return fmt.Errorf("--secure-after must be 0 (never) or more, not %v", s.SecureAfter)
	case s.StorageCalls < 1:
		return fmt.Errorf("--storage-calls must be 1 or more, not %d", s.StorageCalls)
	case s.Deadline < MinDeadline || s.Deadline > MaxDeadline:
		return fmt.Errorf("--deadline must be from %v to %v, not %v", MinDeadline, MaxDeadline, s.Deadline)
	case s.Skew < 0 || s.Skew > MaxSkew:
		return fmt.Errorf("--clock-skew must be from 0s to %v, not %v", MaxSkew, s.Skew)
	}
	return nil
}

// makeAbsolute replaces the paths that the user named, and opens the snapshots. Each path must exist, but input may do so only in a snapshot.
func (s *Spec) makeAbsolute(cwd string, openSnapshot SnapshotOpener) (err error) {
	var problems []error
	resolve := func(flag string, paths []string, saved ...string) []string {
		var resolved []string
		for _, p := range paths {
			p, err := existing(cwd, p, saved)
			if err != nil {
				problems = append(problems, fmt.Errorf("%s: %w", flag, err))
			}
			resolved = append(resolved, p)
		}
		return distinct(resolved)
	}
	s.Snapshots = resolve("--snapshot", s.Snapshots)
	if len(problems) == 0 {
		s.SavedDirs = make([]string, len(s.Snapshots))
		for i, file := range s.Snapshots {
			if s.Snapshots[i], s.SavedDirs[i], err = openSnapshot(file); err != nil {
				return err
			}
		}
	}
	s.Paths = resolve("--path", s.Paths, s.SavedDirs...)
	s.Preloads = resolve("--preload", s.Preloads, s.SavedDirs...)
	s.Software = resolve("--software", s.Software, s.FrozenCode...)
	s.InPlace = resolve("--in-place", s.InPlace)
	s.Excluded = resolve("--exclude", s.Excluded)
	if s.Order != "" {
		s.Order = resolve("--order", []string{s.Order})[0]
	}
	return errors.Join(problems...)
}

// existing returns p as a clean absolute path, if there is such a file or it is in a saved directory. If that is a symlink, it stays one.
func existing(cwd, p string, saved []string) (string, error) {
	if p == "" {
		return "", errors.New("the path is empty")
	}
	p = strings.TrimPrefix(Marked([]string{p})[0], PrefixMark) // as in --path {treecache}/data, which can mean only one thing
	if !filepath.IsAbs(p) {
		p = cwd + "/" + p
	}
	return symlinks.Steadily(p, func() (string, error) { return existingOnce(p, saved) })
}

func existingOnce(p string, saved []string) (string, error) {
	_, err := os.Stat(p)
	if errors.Is(err, unix.ENOENT) {
		if resolved := ResolvedAsFarAsItExists(p); WithinAny(resolved, saved) {
			return resolved, nil
		}
	}
	if bad, ok := errors.AsType[*os.PathError](err); ok {
		return "", fmt.Errorf("%q: %w", bad.Path, bad.Err)
	}
	return Absolute("/", p), err // cwd may have symlinks
}

// ResolvedAsFarAsItExists follows the symlinks of an absolute path, whose end may be missing. It returns any other path as it is.
func ResolvedAsFarAsItExists(p string) string {
	if !filepath.IsAbs(p) || p == "/" {
		return p
	}
	if resolved, err := filepath.EvalSymlinks(p); err == nil {
		return resolved
	}
	p = filepath.Clean(p)
	return filepath.Join(ResolvedAsFarAsItExists(filepath.Dir(p)), filepath.Base(p))
}

// resolve finds the real paths of the trees that the user named, since the cache is
// mounted at those, and not within one another.
func (s *Spec) resolve() (err error) {
	resolve := func(flag string, dirs []string) (points []string) {
		for _, dir := range dirs {
			point, bad := filepath.EvalSymlinks(dir + "/.")
			switch {
			case bad != nil && slices.Contains(s.FrozenCode, dir) && flag == "--software": // its snapshot still has it
				point = dir
			case bad != nil:
				err = fmt.Errorf("%s: %q: %w", flag, dir, bad)
			case point == "/":
				err = fmt.Errorf(`%s: "/" is the whole machine; name the directories that hold software or input`, flag)
			}
			points = append(points, point)
		}
		return points
	}
	named := resolve("--software", s.Software)
	for i, dir := range s.Software {
		s.Trees = append(s.Trees, Tree{Path: dir, Real: named[i]})
	}
	s.Software, s.RequiredInPlace = Outermost(named), Outermost(resolve("--in-place", s.InPlace))
	s.Excluded = distinct(slices.Concat(s.Excluded, resolve("--exclude", s.Excluded)))
	// A bind needs a directory. A saved tree that storage no longer has is served by the prefix.
	gone := func(dir string) bool { return errors.Is(unix.Access(dir, unix.F_OK), unix.ENOENT) }
	s.InPlace = Outermost(slices.Concat(s.RequiredInPlace, slices.DeleteFunc(s.SavedWhole(), gone)))
	for _, dir := range s.SavedWhole() {
		if !WithinAny(dir, s.InPlace) {
			s.Trees = append(s.Trees, Tree{Path: dir, Real: dir, Kind: Project})
		}
	}
	return err
}

// distinct drops repeats and keeps the order.
func distinct(paths []string) []string {
	seen := make(map[string]bool, len(paths))
	return slices.DeleteFunc(paths, func(p string) bool {
		repeat := seen[p]
		seen[p] = true
		return repeat
	})
}
