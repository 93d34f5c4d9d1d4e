package mount

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/view"
)

// graft returns live with the job's saved snapshots grafted onto it.
func graft(ctx context.Context, live view.Node, spec *job.Spec, room view.Room) (root view.Node, snapshots []*image.Snapshot, err error) {
	snapshots = make([]*image.Snapshot, len(spec.Snapshots))
	var opens errgroup.Group
	for i, file := range spec.Snapshots {
		opens.Go(func() (err error) {
			if spec.SavesInput(file) {
				snapshots[i], err = image.OpenInput(ctx, live, file, room.Job)
			} else {
				snapshots[i], err = image.OpenTree(ctx, live, file)
			}
			return err
		})
	}
	if err := opens.Wait(); err != nil {
		return nil, nil, err
	}
	// An outer tree goes first, or it would hide the trees inside it.
	slices.SortStableFunc(snapshots, func(a, b *image.Snapshot) int { return len(a.Dir()) - len(b.Dir()) })
	mounts, err := storage.ReadMounts()
	if err != nil {
		return nil, nil, err
	}
	root = live
	for _, s := range snapshots {
		s.LeadsToStorage = mounts.LeadsToStorage
		root, err = view.Graft(ctx, root, s.Dir(), s.Root())
		for _, path := range spec.Unfrozen {
			if err == nil && job.Within(path, s.Dir()) {
				root, err = view.Uncover(ctx, root, live, path)
			}
		}
		if err != nil {
			return nil, nil, fmt.Errorf("serve the saved snapshot of %q: %w", s.Dir(), err)
		}
	}
	return root, snapshots, nil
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
