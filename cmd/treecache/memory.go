package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/kept"
	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/sys/timed"
)

func init() {
	var forget bool
	var packsDir string
	c := &cobra.Command{
		Use:   "memory [--clear]",
		Short: "List or clear the launch memories that make later launches faster",
		Long: `Each launch stores the software that it read in a launch memory, so that the next
only has to check it. These are kept in $` + memory.Variable + `, or else in treecache under your
cache directory. They take at most $` + memory.SizeVariable + ` (8GiB), and are safe to
clear at any time. So are the packs that this node keeps in --packs-dir.`,
		Args: takes(0),
		RunE: func(*cobra.Command, []string) error { return listMemories(packsDir, forget) },
	}
	c.Flags().BoolVar(&forget, "clear", false, "remove them all")
	packsFlag(c.Flags(), &packsDir)
	rootCommand.AddCommand(c)
}

func listMemories(packsDir string, forget bool) error {
	dir, err := memory.Dir()
	if err != nil {
		return fmt.Errorf("%w; set %s", err, memory.Variable)
	}
	all, err := memory.List(dir)
	verb := "kept in"
	if err == nil && forget {
		verb, err = "cleared from", memory.Clear(dir)
	}
	if err != nil {
		return err
	}
	var total int64
	for _, m := range slices.Backward(all) {
		total += m.Size
		if !forget {
			fmt.Printf("%s, last used %s: %s\n", humanize.IBytes(uint64(m.Size)), humanize.Time(m.Used), m.Label())
		}
	}
	fmt.Printf("%s %s %q\n", humanize.IBytes(uint64(total)), verb, dir)
	if packsDir != "" {
		if total, err = kept.Survey(packsDir, forget); err == nil {
			fmt.Printf("%s of packs %s %q on this node\n", humanize.IBytes(uint64(total)), verb, kept.Dir(packsDir))
		}
	}
	return err
}

// planMemory gives spec its memory, or tells the user why it has none.
func planMemory(spec *job.Spec, command []string, mounts storage.Mounts, files *storage.Planner) (err error) {
	var size sizeFlag
	if text := os.Getenv(memory.SizeVariable); text != "" {
		if err := size.Set(text); err != nil {
			return fmt.Errorf("%s=%q: %w", memory.SizeVariable, text, err)
		}
	}
	if spec.Memory, err = memory.Plan(spec, command, int64(size), files); spec.Memory.Dir != "" {
		spec.Pins = append(spec.Pins, spec.Memory.Dir)
		err = mounts.CheckServed(spec.Memory.Dir, spec.ManyMachines())
	}
	if err != nil {
		notify("every launch will read its software anew, unless %s names a directory on shared storage that you can write: %v", memory.Variable, err)
	}
	spec.Memory.Snapshots = centreSnapshots(spec, mounts)
	spec.Pins = append(spec.Pins, spec.Memory.Snapshots...)
	return nil
}

// planPacks has nodes keep packs for later jobs, if the user or the centre has said where.
func (f *jobFlags) planPacks(m *job.Memory, mounts storage.Mounts) error {
	dir := filepath.Clean(f.packsDir)
	if err := f.checkPacksDir(); err != nil || f.packsDir == "" {
		return err
	}
	if point, shared := mounts.Shared(dir); shared && !mounts.Local(dir) {
		notify("--packs-dir: ignoring %q: it is on the shared storage at %q, and must be each node's own", dir, point)
	} else if f.packsSize > 0 && f.packsSize < kept.PackSize {
		notify("--packs-dir: ignoring %q: no pack fits in a --packs-size of %d bytes; write a unit, as in 8GiB", dir, f.packsSize)
	} else {
		m.Packs, m.PacksSize = dir, cmp.Or(int64(f.packsSize), kept.DefaultSize)
	}
	return nil
}

func (f *jobFlags) checkPacksDir() error {
	if f.packsDir != "" && !filepath.IsAbs(f.packsDir) {
		return fmt.Errorf("--packs-dir: %q is not an absolute path", f.packsDir)
	}
	return nil
}

// centreSnapshots returns those of a centre's snapshots that hold any of the job's software.
// The job can do without them, so one that cannot be used is left out.
func centreSnapshots(spec *job.Spec, mounts storage.Mounts) (versions []string) {
	type description struct {
		version string
		info    image.Info
	}
	files := slices.DeleteFunc(filepath.SplitList(os.Getenv(memory.SnapshotsVariable)), func(file string) bool { return file == "" || len(spec.Memory.Dirs) == 0 })
	described, failures := make([]description, len(files)), make([]error, len(files))
	var all sync.WaitGroup
	for i, file := range files {
		all.Go(func() {
			described[i], failures[i] = timed.Call(memory.Patience(spec), func() (description, error) {
				version, info, err := describeSnapshot(file)
				return description{version, info}, err
			})
		})
	}
	all.Wait()
	for i, file := range files {
		version, info, err := described[i].version, described[i].info, failures[i]
		if err == nil {
			err = mounts.CheckServed(version, spec.ManyMachines())
		}
		switch {
		case err != nil:
			notify("%s: ignoring %q: %v", memory.SnapshotsVariable, file, err)
		case slices.Contains(versions, version), slices.Contains(spec.Snapshots, version): // the job cannot do without its own
		case !job.WithinAny(info.Dir, spec.Memory.Dirs) && !job.Holds(info.Dir, spec.Memory.Dirs...):
		case !info.CanVouch():
			notify("%s: ignoring %q: an earlier release saved it, and may have kept outdated files; save it again", memory.SnapshotsVariable, file)
		case !mounts.StampsLast(info.Dir):
			notify("%s: ignoring %q: the change times in %q do not show whether a file has changed", memory.SnapshotsVariable, file, info.Dir)
		default:
			versions = append(versions, version)
		}
	}
	return versions
}
