package main

// This file gives a launch what `treecache submit` has frozen for its job.

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/outline"
	"kestrel.example/treecache/internal/launch/submit"
	"kestrel.example/treecache/internal/prefetch/imports"
	"kestrel.example/treecache/internal/sys/symlinks"
)

// mayBeFrozen reports false if this job is known to have no snapshot in which a program could be found.
func mayBeFrozen(ctx context.Context) bool {
	record, err := submit.Find(ctx, time.Minute)
	return err != nil || len(record.Dirs()) > 0
}

// serveFrozen adds the job's record to the flags.
func (f *jobFlags) serveFrozen(ctx context.Context) error {
	r := f.frozen
	dirs := r.Dirs()
	if len(dirs) == 0 {
		return nil
	}
	o, err := r.Outlined(ctx)
	if err != nil {
		return fmt.Errorf("read what was frozen for this job: %w", err)
	}
	snapshots := f.Snapshots
	for _, dir := range dirs {
		f.Snapshots = append(f.Snapshots, r.Versions[dir])
	}
	f.FrozenEnvironment, f.FrozenCode, f.Unfrozen, f.FrozenLinks = r.Environment, r.Code, slices.Clone(r.Live), o.Links
	f.Software = append(f.Software, r.Code...)
	f.layout = outline.Layout{Outline: o, Dirs: dirs}
	// Compiled files that were not saved stay absent, since Python need not check the live ones against the frozen source.
	f.Unfrozen = slices.DeleteFunc(f.Unfrozen, func(path string) bool { return filepath.Base(path) == imports.CacheDir })
	f.Unlisted = r.Unlisted
	inputs := job.Fill(slices.Concat(f.Paths, f.Preloads), "")
	f.serveLinked(inputs, snapshots)
	for _, input := range inputs {
		if err := f.leaveLive(input); err != nil {
			return err
		}
	}
	f.Unfrozen = outermostIn(f.layout.Dirs, f.Unfrozen)
	f.Pins, f.layout.Live = append(f.Pins, f.Unfrozen...), f.Unfrozen
	return nil
}

// outermostIn is job.Outermost for the live paths of frozen dirs. One of those may lie in another's live path.
func outermostIn(dirs, live []string) (kept []string) {
	for _, path := range slices.Sorted(slices.Values(live)) {
		if job.WithinBut(path, dirs, kept) {
			kept = append(kept, path)
		}
	}
	return kept
}

// serveLinked adds the code that frozen symlinks lead to, but for what the job names itself.
func (f *jobFlags) serveLinked(inputs, snapshots []string) {
	if len(f.frozen.Linked) == 0 {
		return
	}
	var named []string
	for _, input := range inputs {
		named = append(named, submit.RealPath(input))
	}
	for _, file := range snapshots {
		if _, info, err := describeSnapshot(file); err == nil { // the job's plan reports a failure
			named = append(named, info.Dir)
		}
	}
	for _, linked := range f.frozen.Linked {
		if job.WithinAny(linked.Dir, named) {
			f.tell("the code that symlinks lead to in %q is not that of the submission, since the job names it as input or by --snapshot", linked.Dir)
			continue
		}
		linked.File, linked.Except = f.frozen.Versions[linked.Dir], named
		linked.Whole = slices.DeleteFunc(slices.Clone(linked.Whole), func(dir string) bool { return job.WithinAny(dir, named) })
		f.Linked, f.Pins, f.layout.Dirs = append(f.Linked, linked), append(f.Pins, linked.File), append(f.layout.Dirs, linked.Whole...)
	}
	f.layout.Files = slices.DeleteFunc(f.layout.Files, func(file outline.File) bool { return file.Linked && job.WithinAny(file.Path, named) })
}

// leaveLive takes input out of what is frozen, with each symlink on the way to it.
func (f *jobFlags) leaveLive(input string) (err error) {
	end := submit.RealPath(input)
	if slices.Contains(f.frozen.Dirs(), end) {
		return fmt.Errorf("%q is named as input, which is never frozen, and was frozen as software; name only the directory of input inside it", end)
	}
	way := []string{end}
	whole, _ := filepath.Abs(input) // the job's plan says if there is no working directory
	whole, _ = job.CutSitePrefix(whole)
	symlinks.Resolve(whole, func(step string) string {
		target, _ := os.Readlink(step) // most are no symlinks
		if was, recorded := f.FrozenLinks[step]; recorded && was != target {
			err = fmt.Errorf("the way to the input %q has the symlink %q, which was frozen and has since been changed; name the input as %q", input, step, end)
		} else if target != "" {
			way = append(way, step)
		}
		return target
	})
	for _, path := range way {
		if job.WithinAny(path, f.layout.Dirs) && !slices.Contains(f.frozen.Dirs(), path) {
			f.Unfrozen = append(f.Unfrozen, path)
		}
	}
	return err
}
