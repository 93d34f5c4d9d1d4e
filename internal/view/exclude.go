package view

import (
	"context"
	"slices"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// WithExclusions returns root with a symlink to storage in place of each directory that
// the user has excluded in or beside software. A program that finds one from its own
// path then reads and writes the real directory.
func WithExclusions(ctx context.Context, root Node, spec *job.Spec) (_ Node, err error) {
	inside := slices.DeleteFunc(job.Outermost(spec.Excluded), func(dir string) bool { return !job.WithinAny(dir, spec.Software) })
	for _, dir := range append(inside, spec.ExcludedBeside...) { // the way to the former may lead through the latter
		// In place, the link would lead to itself.
		if !job.WithinAny(dir, spec.InPlace) {
			link := item.Entry{Volume: madeInode("excluded " + dir), Ino: 1, Mode: syscall.S_IFLNK | 0o777, Nlink: 1, Size: int64(len(dir)), Target: dir}
			if root, err = Graft(ctx, root, dir, made{Node: root, entry: link}); err != nil {
				return nil, err
			}
		}
	}
	return root, nil
}
