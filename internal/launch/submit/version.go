package submit

import (
	"context"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/save"
	"kestrel.example/treecache/internal/image/versions"
)

// versionOf returns a version of the snapshot called name that holds dir as it is now. A save alone would write
// a new one whenever stamps cannot vouch for a file, as just after an install, or once conda has linked to it again.
func (r Request) versionOf(ctx context.Context, dir, name string) (string, error) {
	if version, err := versions.Resolve(name); err == nil && r.matchesStorage(ctx, version) {
		return version, nil
	}
	saved, err := save.Save(ctx, dir, name, save.Choices{Shrink: true}, r.Storage, r.Progress)
	if err != nil {
		return "", err
	}
	if len(saved.Unsaved) > 0 {
		r.Notify("not frozen, since you may not read it: %q", saved.Unsaved[0])
	}
	return versions.Resolve(name)
}

func (r Request) matchesStorage(ctx context.Context, version string) bool {
	snapshot, err := image.OpenFile(version)
	if err != nil {
		return false
	}
	defer snapshot.Close()
	differences, _, err := save.Diff(ctx, snapshot, r.Storage, r.Progress)
	return err == nil && len(differences) == 0 && snapshot.CheckSums(ctx) == nil
}
