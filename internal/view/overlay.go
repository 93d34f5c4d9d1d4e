package view

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// Overlay returns a view that is root with the files of part, which was saved from linked.Dir. The directories on the way to those keep their other names.
func Overlay(ctx context.Context, root, part Node, linked job.Linked) (Node, error) {
	under, err := Resolve(ctx, root, linked.Dir)
	top, err := overlay(under, err, part, linked.Dir, &linked)
	if err != nil {
		return nil, err
	}
	return Graft(ctx, root, linked.Dir, top)
}

// overlay returns what is at a path where part has something, and where the lookup beneath has given under and err.
func overlay(under Node, err error, part Node, at string, linked *job.Linked) (Node, error) {
	switch {
	case !part.Entry().IsDir() || slices.Contains(linked.Whole, at):
		return part, nil
	case item.IsRefusal(err):
		under = bare{path: at, why: err}
	case err != nil:
		return nil, err
	case !under.Entry().IsDir():
		under = bare{path: at, why: item.ErrMissing}
	}
	return &overlaid{under, part, at, linked}, nil
}

// An overlaid directory has the names of part in place of its own.
type overlaid struct {
	Node
	part   Node
	path   string
	linked *job.Linked
}

func (o *overlaid) Lookup(ctx context.Context, name string) (Node, error) {
	at := path.Join(o.path, name)
	saved, err := o.part.Lookup(ctx, name)
	switch {
	case errors.Is(err, syscall.ENOENT) || slices.Contains(o.linked.Except, at):
		return o.Node.Lookup(ctx, name)
	case err != nil || !saved.Entry().IsDir() || slices.Contains(o.linked.Whole, at):
		return saved, err
	}
	under, err := o.Node.Lookup(ctx, name)
	return overlay(under, err, saved, at, o.linked)
}

func (o *overlaid) List(ctx context.Context) (item.Listing, error) {
	saved, err := o.part.List(ctx)
	if err != nil {
		return nil, err
	}
	live, err := o.Node.List(ctx)
	if err != nil {
		return nil, err
	}
	saved = slices.DeleteFunc(slices.Clone(saved), func(n item.Name) bool { return slices.Contains(o.linked.Except, path.Join(o.path, n.Name)) })
	names := slices.Concat(saved, live)
	slices.SortStableFunc(names, func(a, b item.Name) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(names, func(a, b item.Name) bool { return a.Name == b.Name }), nil
}

// GraftLink returns a view that is root with a symlink at a path.
func GraftLink(ctx context.Context, root Node, at, target string) (Node, error) {
	return Graft(ctx, root, at, madeLink(root, at, target))
}

func madeLink(like Node, at, target string) Node {
	return made{Node: like, entry: item.Entry{
		Ino: madeInode(at), Mode: syscall.S_IFLNK | 0o777, Nlink: 1, Size: int64(len(target)), Target: target, Shared: path.IsAbs(target),
	}}
}
