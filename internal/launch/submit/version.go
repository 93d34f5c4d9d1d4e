package submit

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/save"
	"kestrel.example/treecache/internal/image/versions"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/sys/owned"
)

// versionOf returns the path of a version in s that holds dir as it is now. A save alone would write
// a new one whenever stamps cannot vouch for a file, as just after an install, or once conda has linked to it again.
func (r Request) versionOf(ctx context.Context, s store, dir string) (string, error) {
	name := fmt.Sprintf("%s/%.40s-%x.snap", snapshotsDir, filepath.Base(dir), xxh3.HashString(dir))
	path, err := s.realPath(name)
	if err != nil {
		return "", err
	}
	storage.Renew(path)
	if current, err := s.Readlink(name); err == nil && r.matchesStorage(ctx, s, filepath.Join(snapshotsDir, current)) {
		return s.realPath(filepath.Join(snapshotsDir, current))
	}
	saved, err := save.Save(ctx, dir, path, save.Choices{Group: versions.Nobody, Shrink: true, KeepSuperseded: true}, r.Storage, r.Progress)
	if err != nil {
		return "", err
	}
	if len(saved.Unsaved) > 0 {
		r.Notify("not frozen, since you may not read it: %q", saved.Unsaved[0])
	}
	return s.checked(filepath.Join(versions.Dir(name), saved.Version))
}

func (r Request) matchesStorage(ctx context.Context, s store, version string) bool {
	f, err := owned.OpenIn(s.Root, version)
	if err != nil {
		return false
	}
	defer f.Close()
	snapshot, err := image.Read(f)
	if err != nil || !snapshot.Marks().LocksTested {
		return false
	}
	differences, _, err := save.Diff(ctx, &image.File{Snapshot: snapshot, Closer: f}, r.Storage, r.Progress)
	return err == nil && len(differences) == 0 && snapshot.CheckSums(ctx) == nil
}

// checked returns the path of a version, if s has it whole. Jobs read it by that path, which no other user can guess.
func (s store) checked(version string) (string, error) {
	f, err := owned.OpenIn(s.Root, version)
	if err != nil {
		return "", err
	}
	defer f.Close()
	if _, err := image.Label(f); err != nil {
		return "", err
	}
	return s.realPath(version)
}
