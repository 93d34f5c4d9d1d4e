package view

import (
	"context"
	"path"
	"slices"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// WithExclusions returns root with a symlink to storage in place of each directory that
// the user has excluded. A program that finds one from its own
// path then reads and writes the real directory. Serves reports whether the job can serve a directory.
func WithExclusions(ctx context.Context, root Node, spec *job.Spec, serves func(dir string) bool) (_ Node, err error) {
	cached := slices.Concat(spec.Software, spec.Paths, spec.Preloads, spec.InPlace, spec.SavedDirs)
	for _, dir := range job.Outermost(spec.Excluded) {
		isBeside := serves(path.Dir(dir)) && !job.Holds(dir, cached...)
		// In place, the link would lead to itself.
		if (isBeside || job.WithinAny(dir, spec.Software)) && !job.WithinAny(dir, spec.InPlace) {
			link := item.Entry{Volume: madeInode("excluded " + dir), Ino: 1, Mode: syscall.S_IFLNK | 0o777, Nlink: 1, Size: int64(len(dir)), Target: dir}
			if root, err = Graft(ctx, root, dir, made{Node: root, entry: link}); err != nil {
				return nil, err
			}
		}
	}
	return root, nil
}
