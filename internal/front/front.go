// Package front is the process that owns a node's mount. It holds little state
// and talks to no peer, so that ranks outlive the node's cache process.
package front

import (
	"context"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/client"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount"
	"kestrel.example/treecache/internal/saved"
	"kestrel.example/treecache/internal/view"
)

// Run mounts the job's snapshot on the node's prefix, calls ready when ranks may
// start, and serves them until ctx ends. Ranks that still hold files of the
// mount then get errors once the process exits.
func Run(ctx context.Context, local job.Local, cache *os.File, ready func()) error {
	var counters mount.Counters
	items, err := client.New(local, cache, counters.Report)
	if err != nil {
		return err
	}
	if err := items.AwaitStart(ctx); err != nil {
		return err
	}
	root, err := assemble(ctx, items, local.Spec.Snapshots)
	if err != nil {
		return err
	}
	dir := local.Dir.Mount()
	gone, err := mount.Serve(root, mount.Options{Dir: dir, InPlace: local.Spec.InPlace, Counters: &counters})
	if err != nil {
		return err
	}
	ready()
	select {
	case <-ctx.Done():
		return mount.Detach(dir)
	case <-gone:
		return fmt.Errorf("the mount on %q was unmounted or aborted", dir)
	}
}

// assemble returns the live view with each saved snapshot grafted onto it.
func assemble(ctx context.Context, items view.Items, files []string) (view.Node, error) {
	root, err := view.Live(ctx, items)
	if err != nil {
		return nil, fmt.Errorf("read the root directory: %w", err)
	}
	snapshots := make([]*saved.Snapshot, len(files))
	var opens errgroup.Group
	for i, file := range files {
		opens.Go(func() (err error) {
			snapshots[i], err = saved.Open(ctx, root, file)
			return err
		})
	}
	if err := opens.Wait(); err != nil {
		return nil, err
	}
	// An outer tree goes first, or it would hide the trees inside it.
	slices.SortStableFunc(snapshots, func(a, b *saved.Snapshot) int { return len(a.Dir()) - len(b.Dir()) })
	for _, s := range snapshots {
		if root, err = view.Graft(ctx, root, s.Dir(), s.Root()); err != nil {
			return nil, fmt.Errorf("serve the saved snapshot of %q: %w", s.Dir(), err)
		}
	}
	return root, nil
}
