package submit

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"kestrel.example/treecache/internal/image/versions"
)

// doubtLasts is how long a record is kept that has no job, as after a submission was killed.
const doubtLasts = 3 * 24 * time.Hour

// prune removes those records in dir whose jobs have gone, and then the replaced versions that no record of any cluster names.
// It lists those versions before it reads the records. A later record can name none of them, however long this is paused.
func (s store) prune(ctx context.Context, by scheduler, dir string) error {
	if err := s.pruneRecords(ctx, by, dir); err != nil {
		return err
	}
	replaced, err := versions.Replaced(s.Root, snapshotsDir)
	if err != nil {
		return err
	}
	return s.removeUnneeded(replaced)
}

// pruneRecords lists the directory before it asks the scheduler. So a record that has a symlink had its job before this answer.
func (s store) pruneRecords(ctx context.Context, by scheduler, dir string) error {
	entries, err := s.list(dir)
	if err != nil {
		return err
	}
	links := map[string][]string{}
	for _, e := range entries {
		file := filepath.Join(dir, e.Name())
		if e.Type() == fs.ModeSymlink {
			if file = s.recordAt(file); file != "" {
				links[file] = append(links[file], e.Name())
			}
		} else if _, seen := links[file]; !seen && e.Type().IsRegular() && recordName.MatchString(e.Name()) {
			links[file] = nil
		}
	}
	jobs, err := by.jobs(ctx)
	if err != nil {
		return err
	}
	for file, names := range links {
		if strings.Contains(jobs, filepath.Base(file)) {
			continue
		}
		best := nameless
		for _, name := range names {
			best = max(best, by.fateOf(ctx, jobs, name))
		}
		if best == ended || best == nameless && s.isOld(file) {
			s.remove(file, names...)
		}
	}
	return nil
}

func (s store) isOld(file string) bool {
	info, err := s.Lstat(file)
	return errors.Is(err, fs.ErrNotExist) || err == nil && time.Since(info.ModTime()) > doubtLasts
}

// removeUnneeded removes those of replaced that no record names.
func (s store) removeUnneeded(replaced []string) error {
	if len(replaced) == 0 {
		return nil
	}
	needed, err := s.needed()
	if _, saving := errors.AsType[*json.SyntaxError](err); saving { // and so it may need any version
		return nil
	} else if err != nil {
		return err
	}
	for _, version := range replaced {
		if !needed[version] {
			err = errors.Join(err, versions.Remove(s.Root, version))
		}
	}
	return err
}

// needed returns the versions that the records of all clusters name.
func (s store) needed() (map[string]bool, error) {
	needed := map[string]bool{}
	clusters, err := s.list(".")
	if err != nil {
		return nil, err
	}
	for _, dir := range clusters {
		if !clusterDir.MatchString(dir.Name()) {
			continue
		}
		entries, err := s.list(dir.Name())
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if !recordName.MatchString(e.Name()) {
				continue
			}
			r, err := s.read(filepath.Join(dir.Name(), e.Name()))
			if err != nil && !errors.Is(err, fs.ErrNotExist) { // or another submission has removed it
				return nil, err
			}
			for _, version := range r.Versions {
				needed[versionName(version)] = true
			}
		}
	}
	return needed, nil
}
