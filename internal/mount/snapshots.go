package mount

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/view"
)

// A layer is a snapshot in the job's view. Linked is set if it has only a part of its directory.
type layer struct {
	*image.Snapshot
	linked *job.Linked
}

// layers are all of a job's. An outer one comes first, or it would hide those inside it.
type layers []layer

// graft returns live with the job's saved snapshots grafted onto it.
func graft(ctx context.Context, live view.Node, spec *job.Spec, room view.Room) (root view.Node, all layers, err error) {
	if all, err = openLayers(ctx, live, spec, room); err != nil {
		return nil, nil, err
	}
	mounts, err := storage.ReadMounts()
	if err != nil {
		return nil, nil, err
	}
	root = live
	for _, link := range slices.Sorted(maps.Keys(spec.FrozenLinks)) {
		if root, err = view.GraftLink(ctx, root, link, spec.FrozenLinks[link]); err != nil {
			return nil, nil, fmt.Errorf("serve the frozen symlink %q: %w", link, err)
		}
	}
	for _, s := range all {
		s.LeadsToStorage = mounts.LeadsToStorage
		whole := []string{s.Dir()}
		if s.linked == nil {
			root, err = view.Graft(ctx, root, s.Dir(), s.Root())
		} else {
			whole = s.linked.Whole
			root, err = view.Overlay(ctx, root, s.Root(), *s.linked)
		}
		for _, path := range spec.Unfrozen {
			if err == nil && job.WithinAny(path, whole) {
				root, err = view.Uncover(ctx, root, live, path, !slices.Contains(spec.Unlisted, path))
			}
		}
		if err != nil {
			return nil, nil, fmt.Errorf("serve the saved snapshot of %q: %w", s.Dir(), err)
		}
	}
	return root, all, nil
}

func openLayers(ctx context.Context, live view.Node, spec *job.Spec, room view.Room) (layers, error) {
	all := make(layers, len(spec.Snapshots)+len(spec.Linked))
	var opens errgroup.Group
	for i, file := range spec.Snapshots {
		opens.Go(func() (err error) {
			if spec.SavesInput(file) {
				all[i].Snapshot, err = image.OpenInput(ctx, live, file, room.Job)
			} else {
				all[i].Snapshot, err = image.OpenTree(ctx, live, file)
			}
			return err
		})
	}
	for i, linked := range spec.Linked {
		l := &all[len(spec.Snapshots)+i]
		l.linked = &linked
		opens.Go(func() (err error) {
			l.Snapshot, err = image.OpenTree(ctx, live, linked.File)
			return err
		})
	}
	if err := opens.Wait(); err != nil {
		return nil, err
	}
	slices.SortStableFunc(all, func(a, b layer) int { return len(a.Dir()) - len(b.Dir()) })
	return all, nil
}

// whole returns the snapshots that have all of their directories.
func (all layers) whole() (snapshots []*image.Snapshot) {
	for _, s := range all {
		if s.linked == nil {
			snapshots = append(snapshots, s.Snapshot)
		}
	}
	return snapshots
}

// isFrozen reports whether a real path comes from a snapshot that `treecache submit` saved.
func (all layers) isFrozen(spec *job.Spec, path string) bool {
	return job.WithinBut(path, slices.Concat(spec.FrozenEnvironment, spec.FrozenCode), spec.Unfrozen) || slices.ContainsFunc(all, func(s layer) bool {
		return s.linked != nil && !job.WithinAny(path, s.linked.Except) && (job.WithinBut(path, s.linked.Whole, spec.Unfrozen) || s.HasFile(path))
	})
}

// isSaved reports whether a file's bytes come from one of graft's snapshots. Its save has tested the file's lock.
func isSaved(snapshots []*image.Snapshot, file string) bool {
	for _, s := range slices.Backward(snapshots) {
		if job.Within(file, s.Dir()) {
			return !s.LeavesOut(file)
		}
	}
	return false
}

// warnOfSize warns of snapshots that do not fit the job's caches.
func warnOfSize(local job.Local, snapshots []*image.Snapshot, room view.Room) {
	for _, s := range snapshots {
		if info := s.Summary(); info.StoredBytes > room.Job && local.Node == 0 {
			slog.Warn(fmt.Sprintf("snapshot %q takes %s, but this job's caches can keep about %s. If ranks read most of it, raise --cache-size or use more nodes",
				info.File, humanize.IBytes(uint64(info.StoredBytes)), humanize.IBytes(uint64(room.Job))))
		}
	}
}

// sizeOfSoftware returns how many bytes the snapshots of software take on storage.
func sizeOfSoftware(spec *job.Spec, snapshots []*image.Snapshot) (stored int64) {
	for _, s := range snapshots {
		if !slices.Contains(spec.SavedInput, s.Dir()) {
			stored += s.Summary().StoredBytes
		}
	}
	return stored
}
