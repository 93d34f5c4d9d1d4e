package submit

import (
	"context"
	"errors"
	"fmt"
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
	parts, unfrozen, err := survey.Parts(outline.Reach{
		MountOf: func(path string) (string, bool) {
			point, _ := mounts.Shared(path)
			return point, software.Servable(mounts)(path)
		},
		Excluded:  slices.DeleteFunc(slices.Clone(record.Live), record.isCondasOwn),
		MostFiles: mostFiles, MostBytes: mostBytes,
	})
	if err != nil {
		return err
	}
	for _, part := range parts {
		r.Storage.Omits = func(path string) bool {
			return part.Omits(path) || slices.Contains(record.Dirs(), path) || job.WithinAny(path, part.Whole) && record.omits(path)
		}
		if slices.Contains(part.Whole, part.Dir) {
			record.Versions[part.Dir], err = r.versionAtRest(ctx, s, record, part.Dir)
		} else { // which would walk all else there
			record.Versions[part.Dir], err = r.versionOf(ctx, s, part.Dir)
		}
		if errors.As(err, new(save.ChangedError)) {
			return fmt.Errorf("%w. To leave what is there live, name the symlink that leads there with --exclude", err)
		} else if err != nil {
			return err
		}
		if err := survey.Read(ctx, record.Versions[part.Dir]); err != nil {
			return err
		}
		record.Linked = append(record.Linked, part.Linked)
	}
	for _, dir := range unfrozen {
		r.Notify("NOT frozen: %q, which a symlink leads to. If the job runs code from there, add --software %s", dir, shellescape.Quote(dir))
	}
	record.Outline = survey.Outline(activeEnvironment()).Pack()
	return nil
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
