package submit

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"kestrel.example/treecache/internal/image/save"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/imports"
	"kestrel.example/treecache/internal/storage"
)

// versionAtRest is versionOf, but starts again if the save has met what running programs write without being asked to:
// Python's compiled files, and jobs' output. Those are then left out. Any other change fails it.
func (r Request) versionAtRest(ctx context.Context, s store, record *Record, dir string) (string, error) {
	const mostSaves = 10
	for saves, began := 1, time.Now(); ; saves++ {
		version, err := r.versionOf(ctx, s, dir)
		changed, ok := errors.AsType[save.ChangedError](err)
		if !ok || saves == mostSaves {
			return version, err
		}
		known := len(record.Live)
		record.leaveCompiledSince(dir, began)
		if slices.Contains(record.Code, dir) {
			if err := record.survey(dir, outputsOf(ctx, r.by)); err != nil {
				return "", err
			}
		}
		if !slices.ContainsFunc(record.Live[known:], func(live string) bool { return job.Within(changed.Path, live) || changed.Path == filepath.Dir(live) }) {
			return "", err
		}
	}
}

// leaveCompiledSince leaves out those directories of compiled files that have changed since then.
func (r *Record) leaveCompiledSince(dir string, since time.Time) {
	const skew = 5 * time.Second
	_ = filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error { // the save reports what cannot be read
		switch {
		case err != nil || path == dir || !e.IsDir():
			return nil
		case r.omits(path):
			return fs.SkipDir
		case e.Name() != imports.CacheDir:
			return nil
		}
		if now, _, err := storage.ChangeTime(path); err == nil && now.Sec >= since.Add(-skew).Unix() {
			r.Live = append(r.Live, path)
		}
		return fs.SkipDir
	})
}
