package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/image/save"
	"kestrel.example/treecache/internal/image/versions"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// saveProgressEvery is slow enough for a batch job's log.
const saveProgressEvery = 2 * time.Second

func snapshotSaveCommand() *cobra.Command {
	var (
		out, group, orderFile string
		public, shrink        bool
		storage               storageFlags
	)
	c := &cobra.Command{
		Use:   "save DIR --out FILE",
		Short: "Pack a directory into a snapshot",
		Long: `Pack a directory into a snapshot, for --snapshot FILE on a launch.

FILE becomes a symlink to the newest version in FILE.versions. Saving again
reads only what may have changed, and writes nothing if it finds no such file.
Jobs that use an earlier version carry on. To put a snapshot elsewhere, cp FILE:
each version is complete in itself.`,
		Example: "  treecache snapshot save /projects/me/env --out /projects/me/env.snap",
		Args:    takes(1),
		RunE: func(c *cobra.Command, args []string) error {
			if out == "" || args[0] == "" {
				return errors.New("name the directory to save, and the snapshot with --out FILE")
			}
			if err := storage.check(c); err != nil {
				return err
			}
			order, err := readSaveOrder(orderFile, out)
			if err != nil {
				return err
			}
			switch {
			case public:
				group = versions.Everyone
			case c.Flags().Changed("public"):
				group = versions.Nobody
			case group == "" && c.Flags().Changed("group"):
				return errors.New("--group is empty: name a group, leave it out to keep the last save's readers, or give --public=false for none")
			}
			debug.SetGCPercent(30) // the heap is mostly the tree, which stays, and login nodes limit memory
			var progress save.Progress
			start := time.Now()
			stop := showSaveProgress(&progress)
			saved, err := save.Save(c.Context(), args[0], out, save.Choices{Group: group, Order: order, Shrink: shrink}, storage.Storage, &progress)
			stop()
			if err != nil {
				return fmt.Errorf("snapshot not saved: %w", err)
			}
			reportSave(c, out, saved, &progress, time.Since(start))
			return nil
		},
	}
	c.Flags().StringVar(&out, "out", "", "the snapshot's `file`, on shared storage and outside DIR")
	c.Flags().StringVar(&group, "group", "", "let this `group` read the snapshot; it must be able to read every file in it (default as in the last save, or only you)")
	c.Flags().BoolVar(&public, "public", false, "let all users read the snapshot; they must be able to read every file in it (--public=false lets only you)")
	c.MarkFlagsMutuallyExclusive("group", "public")
	c.Flags().BoolVar(&shrink, "shrink", false, "replace the snapshot even though DIR has lost most of its files")
	// Gain: importing PyTorch fetches 156 MiB in 372 calls, in place of 271 MiB in 676. Off because
	// it needs a run with --record, and suits only that program. Turn it on for a large tree of which
	// one program uses a small part. See journal/snapshot-frames.md.
	c.Flags().StringVar(&orderFile, "order", "", "lay content out for the launch that --record wrote to this `file` (default as in the last save)")
	storage.register(c)
	return c
}

// storageFlags are the flags of the commands that read a whole tree.
type storageFlags struct{ save.Storage }

func (f *storageFlags) register(c *cobra.Command) {
	c.Flags().IntVar(&f.Ops, "storage-ops", 0, "maximum number of storage operations a second (default no limit)")
	c.Flags().IntVar(&f.Calls, "storage-calls", defaultSaveCalls, "maximum number of fetches from storage at once")
	c.Flags().DurationVar(&f.Skew, "clock-skew", job.DefaultSkew, "how far the clocks of this machine and storage may differ")
}

func (f *storageFlags) check(c *cobra.Command) error {
	if !c.Flags().Changed("storage-calls") { // a centre's default is for launches too, which may make more
		f.Calls = min(f.Calls, save.MaxCalls)
	}
	switch {
	case f.Ops < 0:
		return errors.New("--storage-ops must not be negative")
	case f.Calls < 1 || f.Calls > save.MaxCalls:
		return fmt.Errorf("--storage-calls must be from 1 to %d", save.MaxCalls)
	case f.Skew < 0 || f.Skew > time.Minute:
		return errors.New("--clock-skew must be from 0s to 1m")
	}
	return nil
}

// longestOrder is room for over a million paths.
const longestOrder = 200e6

// readSaveOrder reads the order for a save of the snapshot out.
func readSaveOrder(file, out string) ([]item.Key, error) {
	if file == "" {
		return nil, nil
	}
	f, err := os.Open(file)
	if err != nil {
		return nil, fmt.Errorf("--order: %w", err)
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, longestOrder+1))
	if err != nil {
		return nil, fmt.Errorf("--order: %w", err)
	}
	if len(text) > longestOrder {
		return nil, fmt.Errorf("--order %q is longer than %s", file, bytesInWords(longestOrder))
	}
	order, err := item.ParseOrder(text)
	if err != nil {
		return nil, fmt.Errorf("--order %q: %w", file, err)
	}
	if len(order) == 0 {
		return nil, fmt.Errorf("--order %q is empty", file)
	}
	dir, err := filepath.Abs(versions.Dir(out))
	dir = job.ResolvedAsFarAsItExists(dir)
	if slices.ContainsFunc(order, func(key item.Key) bool { return key.Kind == item.KindChunk && job.Within(key.Path, dir) }) {
		return nil, fmt.Errorf("--order %q lists parts of the snapshot, and not the files in it: record a launch without --snapshot", file)
	}
	return order, err
}

func showSaveProgress(p *save.Progress) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for tick := time.Tick(saveProgressEvery); ; {
			select {
			case <-stopped:
				return
			case <-tick:
				if done, checked := p.Done.Load(), p.Checked.Load(); done == 0 && checked > 0 {
					notify("%d of %d files checked for changes", checked, p.Found.Load())
				} else {
					notify("%d of %d files, %s read", done, p.Found.Load(), bytesInWords(p.Read.Load()))
				}
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}

// reportSave cannot fail, since the snapshot is saved.
func reportSave(c *cobra.Command, out string, saved save.Result, p *save.Progress, took time.Duration) {
	fmt.Fprintf(c.OutOrStdout(), "saved %q as %q in %v: %d files, %s stored in %s (%s read, %s unchanged)\n",
		saved.Dir, out, took.Round(100*time.Millisecond), saved.Files, bytesInWords(saved.Bytes), bytesInWords(saved.StoredBytes),
		bytesInWords(p.Read.Load()), bytesInWords(p.Reused.Load()))
	if saved.Kept {
		notify("nothing has changed since the save %s, so that version stays", saved.Age())
	}
	if saved.Remark != nil {
		notify("%v", saved.Remark)
	}
	reportUnsaved(saved.Unsaved)
	if size, _ := versions.ObsoleteBytes(out); size > 0 {
		notify("%s of earlier versions is kept in %q for running jobs; snapshot prune removes them", bytesInWords(size), versions.Dir(out))
	}
}

func reportUnsaved(paths []string) {
	const shown = 5
	if len(paths) > 0 {
		notify("entries that the saver may not read: %d, such as %q. The snapshot lacks what is in them, so a job that may read that gets it "+
			"from storage, or an error if it has changed since the save", len(paths), paths[:min(len(paths), shown)])
	}
}

// defaultSaveCalls is less than a job may make, since a save has no window that yields.
const defaultSaveCalls = 64
