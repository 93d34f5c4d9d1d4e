// Package front is the process that owns a node's mount. It holds little state
// and talks to no peer, so that ranks outlive the node's cache process.
package front

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/client"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount"
	"kestrel.example/treecache/internal/saved"
	"kestrel.example/treecache/internal/view"
	"kestrel.example/treecache/internal/warm"
)

// Run mounts the job's snapshot on the node's prefix, calls ready when ranks may
// start, and serves them for as long as the mount lasts. It never unmounts: when
// the process ends, ranks must get errors and not an empty directory.
func Run(ctx context.Context, local job.Local, cache *os.File, ready func()) error {
	var counters mount.Counters
	items, err := client.New(local, cache, counters.Report)
	if err != nil {
		return err
	}
	if err := items.AwaitStart(ctx); err != nil {
		return err
	}
	// Reading further ahead would push out of the cache what is yet to be read.
	live, err := view.LiveAhead(ctx, items, local.CacheSize/8)
	if err != nil {
		return fmt.Errorf("read the root directory: %w", err)
	}
	root, savedDirs, err := graft(ctx, live, local)
	if err != nil {
		return err
	}
	options := mount.Options{Dir: local.Dir.Mount(), InPlace: local.Spec.InPlace, Counters: &counters}
	gone, err := mount.Serve(root, options)
	if err != nil {
		return err
	}
	for _, dir := range savedDirs {
		tree, err := view.Resolve(ctx, root, dir)
		if err == nil {
			err = mount.Cover(ctx, tree, dir, options)
		}
		if err != nil {
			slog.Debug("FUSE answers the lookups in a saved snapshot", "dir", dir, "because", err)
		}
	}
	ready()
	<-gone
	return fmt.Errorf("the mount on %q was unmounted or aborted", options.Dir)
}

// graft returns live with the job's saved snapshots grafted onto it, and
// their directories.
func graft(ctx context.Context, live view.Node, local job.Local) (root view.Node, dirs []string, err error) {
	files := local.Spec.Snapshots
	snapshots := make([]*saved.Snapshot, len(files))
	var opens errgroup.Group
	for i, file := range files {
		opens.Go(func() (err error) {
			snapshots[i], err = saved.Open(ctx, live, file)
			return err
		})
	}
	if err := opens.Wait(); err != nil {
		return nil, nil, err
	}
	// An outer tree goes first, or it would hide the trees inside it.
	slices.SortStableFunc(snapshots, func(a, b *saved.Snapshot) int { return len(a.Dir()) - len(b.Dir()) })
	// A sweep must not fetch what would be evicted, and so fetched again, before its use.
	helper := warm.Helper()
	root = warm.Watch(live, local.Dir.Mount(), local.CacheSize*int64(len(local.Spec.Nodes))/2, helper)
	for _, s := range snapshots {
		var sweepBytes int64
		if s.Summary().StoredBytes <= local.CacheSize {
			sweepBytes = math.MaxInt64
		}
		tree := warm.Watch(s.Root(), local.Dir.Mount()+s.Dir(), sweepBytes, helper)
		if root, err = view.Graft(ctx, root, s.Dir(), tree); err != nil {
			return nil, nil, fmt.Errorf("serve the saved snapshot of %q: %w", s.Dir(), err)
		}
		dirs = append(dirs, s.Dir())
	}
	return root, dirs, nil
}
