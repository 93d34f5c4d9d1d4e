package view

import (
	"context"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// WithExclusions returns root with a symlink to storage in place of each directory that
// the user has excluded from a tree of software. A program that finds one from its own
// path then reads and writes the real directory.
func WithExclusions(ctx context.Context, root Node, spec *job.Spec) (_ Node, err error) {
	for _, dir := range job.Outermost(spec.Excluded) {
		// In place, the link would lead to itself.
		if job.WithinAny(dir, spec.Software) && !job.WithinAny(dir, spec.InPlace) {
			link := item.Entry{Volume: madeInode("excluded " + dir), Ino: 1, Mode: syscall.S_IFLNK | 0o777, Nlink: 1, Size: int64(len(dir)), Target: dir}
			if root, err = Graft(ctx, root, dir, made{Node: root, entry: link}); err != nil {
				return nil, err
			}
		}
	}
	return root, nil
}
