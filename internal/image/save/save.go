// Package save makes a saved snapshot of a directory, and compares one with
// live storage.
//
// A save lists the whole tree first, which fixes the order of its files. It
// then reads them in that order, many at once, and packs each as it arrives.
// Package storage validates everything unchanged since one instant.
package save

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/image/versions"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
)

// Storage says how shared storage may be read.
type Storage struct {
	// These are as in job.Spec.
	Skew  time.Duration
	Ops   int
	Calls int
	// Omits, if it is set, tells the paths that are to be taken for absent.
	Omits func(path string) bool
}

// MaxCalls is the most calls to storage that can be under way.
const MaxCalls = window

// Progress counts a save's work. It may be read while the save runs.
type Progress struct {
	// Found, Checked and Done count the names that are not directories, in the latest tree. Those that the previous snapshot has are checked first.
	Found, Checked, Done atomic.Int64
	// Read and Reused count content from the tree, and from the previous snapshot.
	Read, Reused atomic.Int64
}

// A Result describes a snapshot that was saved.
type Result struct {
	image.Summary
	// Version is the name, among the snapshot's versions, of the one that holds what this save found. It is "" if that was dropped.
	Version string
	// Kept says that the tree had not changed, so the present version stays.
	Kept bool
	// Unsaved are the paths that were closed to the user, and of which it holds only the names.
	Unsaved []string
	// Remark is nil, or matches versions.ErrSuperseded or versions.ErrUnsynced.
	Remark error
}

// Choices are what the user asks of a save.
type Choices struct {
	// Group may read the snapshot. With none, whoever could read the previous version may.
	Group string
	// Order names chunks to lay out together. With none, those of the previous version's are.
	Order []item.Key
	// Shrink lets a tree that looks purged replace the previous version.
	Shrink bool
	// KeepSuperseded keeps the version even if a later save's has taken the snapshot's name. That one may leave out other paths.
	KeepSuperseded bool
}

// Save packs dir into a new version of the snapshot out. It reads only what
// differs from the version that out leads to now.
// If it fails, or nothing differs, out is as it was.
func Save(ctx context.Context, dir, out string, asked Choices, storage Storage, progress *Progress) (Result, error) {
	dir, out, err := locate(dir, out, storage.Omits)
	if err != nil {
		return Result{}, err
	}
	draft, err := versions.NewDraft(out, asked.Group)
	if err != nil {
		return Result{}, err
	}
	defer draft.Discard()
	old := openPrevious(ctx, draft.Previous)
	nodes, err := fill(ctx, draft, old, dir, asked, storage, progress)
	if errors.Is(err, errCurrent) {
		progress.Reused.Store(old.Summary().Bytes)
		return Result{Summary: old.Summary(), Version: draft.Version(), Kept: true, Unsaved: unsaved(nodes)}, nil
	} else if err != nil {
		return Result{}, err
	}
	written, err := image.Read(draft.File)
	if err := cmp.Or(err, context.Cause(ctx)); err != nil {
		return Result{}, err
	}
	saved := Result{Summary: written.Summary(), Unsaved: unsaved(nodes), Remark: draft.Publish()}
	switch superseded := errors.Is(saved.Remark, versions.ErrSuperseded); {
	case superseded && !asked.KeepSuperseded:
		return saved, nil
	case superseded:
		err = draft.Keep()
	case !errors.Is(saved.Remark, versions.ErrUnsynced):
		err = saved.Remark
	}
	if err != nil {
		return Result{}, err
	}
	saved.Version = draft.Version()
	return saved, nil
}

var errCurrent = errors.New("the present version holds the tree as it is")

// fill writes and checks all of a draft, and returns the tree that it holds. With errCurrent it returns the tree too.
func fill(ctx context.Context, draft *versions.Draft, old *previous, dir string, asked Choices, storage Storage, progress *Progress) ([]*node, error) {
	place, err := draft.Dir()
	if err := cmp.Or(err, checkOutside(place, dir, storage.Omits)); err != nil {
		return nil, err
	}
	writer := pack.NewWriter(draft.File, format.Compress)
	defer writer.Close()
	readers := audience(draft.Readers)

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pins := []string{filepath.Dir(place), dir} // in this order, so that storage's clock is read outside the tree if it can be
	src, top, err := scanAtRest(ctx, func() *source { return newSource(ctx, dir, pins, storage, progress) })
	if err != nil {
		return nil, err
	}
	defer src.Close()
	nodes := top.all()
	dirs := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !n.Entry.IsDir() })
	if err := cmp.Or(checkCount(dir, nodes), readers.checkAncestors(ctx, src, place), readers.checkNodes(ctx, src, dirs)); err != nil {
		return nil, err
	}
	old.match(top)
	leaves, hot := layOut(top, asked.Order)
	marks := format.Marks{Layout: layoutSum(leaves[:hot])}
	if asked.Order == nil {
		leaves, _ = layOut(top, old.order())
	} else if hot == 0 {
		return nil, fmt.Errorf("the order names no file in %q: record a launch that reads it without --snapshot", dir)
	}
	if marks.IgnoresCase, err = ignoresCase(dirs); err != nil {
		return nil, err
	}
	if current, err := old.isCurrent(ctx, src, readers, marks, nodes, leaves); err != nil {
		return nil, err
	} else if current && draft.PreviousServes() {
		return nodes, cmp.Or(src.checkWays(ctx), errCurrent)
	}
	if err := (&copier{source: src, old: old, writer: writer}).copy(ctx, leaves); err != nil {
		return nil, err
	}
	if err := cmp.Or(src.checkWays(ctx), old.checkDenials(nodes), readers.checkNodes(ctx, src, leaves)); err != nil {
		return nil, err
	}
	if err := checkPurged(dir, nodes, draft.Previous, old); err != nil && !asked.Shrink {
		return nil, err
	}
	marks.Clock = src.Clock()
	writer.Marks = marksOf(nodes, marks)
	if slices.ContainsFunc(nodes, func(n *node) bool { return n.Denied != 0 }) { // only the clock will show whether that has changed
		writer.Marks.Clock = src.ProvedClock(writer.Marks.Newest)
	}
	return nodes, writer.Finish(dir, src.instant, recordsOf(nodes))
}

// locate returns the absolute paths of dir and out, with no symlinked
// directories in them.
func locate(dir, out string, omits func(path string) bool) (string, string, error) {
	dir, err := resolve(dir)
	if err != nil {
		return "", "", err
	}
	parent, name := filepath.Split(out)
	if name == "" || name == "." || name == ".." {
		return "", "", fmt.Errorf("%q names a directory, not a file to save to", out)
	}
	if parent, err = resolve(parent); err != nil {
		return "", "", err
	}
	if out = filepath.Join(parent, name); versions.IsAlias(out) {
		return "", "", fmt.Errorf("%q is only a symlink to another name: save to that name, or remove the symlink", out)
	}
	return dir, out, cmp.Or(checkProvable(dir), checkProvable(out), checkOutside(out, dir, omits), checkOutside(versions.Dir(out), dir, omits))
}

// checkProvable refuses a real path on storage that hides changes. A save could validate nothing there, and no job would read a snapshot there.
func checkProvable(name string) error {
	mounts, err := storage.ReadMounts()
	if err != nil {
		return err
	}
	return mounts.CheckProvable(name)
}

// checkCount refuses a tree whose manifest would be too large, before hours have gone into reading it.
func checkCount(dir string, nodes []*node) error {
	const besideName = 64 // bytes in a record
	size := 0
	for _, n := range nodes {
		size += len(n.Name) + besideName
	}
	if size > format.MaxTable {
		return fmt.Errorf("%q has %d names, and a snapshot holds about %d such: save its directories apart", dir, len(nodes), format.MaxTable/(size/len(nodes)))
	}
	return nil
}

func checkOutside(out, dir string, omits func(path string) bool) error {
	if job.Within(out, dir) && (omits == nil || !omits(out)) {
		return fmt.Errorf("%q is inside %q, which must not change while it is saved: save it somewhere else", out, dir)
	}
	return nil
}

// resolve follows links before it applies "..", as the kernel does. It returns storage's own path, without an installation's prefix.
func resolve(dir string) (string, error) {
	name := dir
	if !filepath.IsAbs(dir) {
		cwd, err := filepath.Abs(".")
		if err != nil {
			return "", err
		}
		name = cwd + "/" + dir
	}
	name, _ = job.CutSitePrefix(name)
	storage.Renew(name)
	resolved, err := filepath.EvalSymlinks(name + "/")
	resolved, _ = job.CutSitePrefix(resolved) // where a link may have led
	if e, ok := errors.AsType[*fs.PathError](err); ok {
		err = e.Err
	}
	if err != nil {
		return "", fmt.Errorf("directory %q: %w", dir, err)
	}
	return resolved, nil
}
