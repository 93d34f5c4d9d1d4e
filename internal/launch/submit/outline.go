package submit

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"al.essio.dev/pkg/shellescape"

	"kestrel.example/treecache/internal/image/save"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/outline"
	"kestrel.example/treecache/internal/launch/software"
	"kestrel.example/treecache/internal/storage"
)

// complete saves the code that the symlinks in record's snapshots lead to, and adds the outline of it all.
func (r Request) complete(ctx context.Context, s store, record *Record) error {
	survey := outline.NewSurvey(record.Environment, record.Code, record.Live)
	if err := record.readInto(ctx, survey); err != nil {
		return err
	}
	mounts, err := storage.ReadMounts()
	if err != nil {
		return err
	}
	reach := outline.Reach{
		MountOf: func(path string) (string, bool) {
			point, _ := mounts.Shared(path)
			return point, software.Servable(mounts)(path)
		},
		Excluded: slices.DeleteFunc(slices.Clone(record.Live), record.isCondasOwn),
	}
	for _, part := range survey.Parts(reach) {
		r.Storage.Omits = part.Omits
		version, err := r.versionOf(ctx, s, part.Dir)
		if errors.As(err, new(save.ChangedError)) { // it is then named below
			continue
		} else if err != nil {
			return err
		}
		if err := survey.Read(ctx, version); err != nil {
			return err
		}
		record.Versions[part.Dir], record.Linked = version, append(record.Linked, job.Linked{Dir: part.Dir})
	}
	r.tellOfUnfrozen(survey.Unfrozen(reach))
	record.Outline = survey.Outline(activeEnvironment()).Pack()
	return nil
}

func (r Request) tellOfUnfrozen(dirs []string) {
	const most = 10
	for _, dir := range dirs[:min(most, len(dirs))] {
		r.Notify("NOT frozen: %q, which a symlink leads to. If the job runs code from there, add --software %s", dir, shellescape.Quote(dir))
	}
	if len(dirs) > most {
		r.Notify("NOT frozen: %d more directories that symlinks lead to, up to %q", len(dirs)-most, dirs[len(dirs)-1])
	}
}

// isCondasOwn reports whether path is where conda's base keeps its other environments, or its downloads.
func (r *Record) isCondasOwn(path string) bool {
	return slices.Contains(r.Environment, filepath.Dir(path)) && slices.Contains([]string{"envs", "pkgs"}, filepath.Base(path))
}

func (r *Record) readInto(ctx context.Context, survey *outline.Survey) error {
	for _, dir := range r.Dirs() {
		if err := survey.Read(ctx, r.Versions[dir]); err != nil {
			return err
		}
	}
	return nil
}

// Outlined returns r's outline. An earlier release recorded none, and it is then made from the snapshots.
func (r *Record) Outlined(ctx context.Context) (outline.Outline, error) {
	if r.Outline != "" {
		return r.Outline.Unpack()
	}
	survey := outline.NewSurvey(r.Environment, r.Code, r.Live)
	survey.Brief = true
	if err := r.readInto(ctx, survey); err != nil {
		return outline.Outline{}, err
	}
	return survey.Outline(), nil
}
