package view

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/item"
)

// Graft returns a view that is root with the directory tree at an absolute,
// clean path. Directories on the way that root lacks or refuses are added, with nothing else in them.
func Graft(ctx context.Context, root Node, at string, tree Node) (Node, error) {
	if at == "/" {
		return tree, nil
	}
	return graft(ctx, root, at, grafted{child: tree})
}

// graft completes g with the directory and the name of a path.
func graft(ctx context.Context, root Node, at string, g grafted) (Node, error) {
	dir, name := path.Split(at)
	g.name = name
	steps, _, err := walk(ctx, root, dir)
	if errors.Is(err, syscall.ENOENT) || item.IsRefusal(err) {
		g.Node = bare{path: dir, why: err}
		return Graft(ctx, root, path.Dir(at), &g)
	}
	if err != nil {
		return nil, err
	}
	for _, s := range slices.Backward(steps) {
		parent := g
		parent.Node = s.node
		g = grafted{name: s.name, child: &parent}
	}
	return g.child, nil
}

// Uncover returns a view that is root with what live has at a path, if it has anything there. Unless listed, that is found only by name.
func Uncover(ctx context.Context, root, live Node, at string, listed bool) (Node, error) {
	g := grafted{unlisted: !listed}
	dir, err := Resolve(ctx, live, path.Dir(at))
	if err == nil {
		g.child, err = dir.Lookup(ctx, path.Base(at))
	}
	switch {
	case errors.Is(err, syscall.ENOENT):
		return root, nil
	case item.IsRefusal(err): // which fails only a rank that goes there
		g.refusal, g.row = err, rowOf(ctx, dir, at)
	case err != nil:
		return nil, err
	}
	return graft(ctx, root, at, g)
}

// rowOf returns what a listing is to say of a refused path in the live dir, which may be nil.
func rowOf(ctx context.Context, dir Node, at string) item.Name {
	row := item.Name{Name: path.Base(at), Ino: madeInode("refused " + at), Type: syscall.DT_UNKNOWN}
	if dir != nil {
		names, _ := dir.List(ctx) // or else its type is unknown
		if live, ok := names.Find(row.Name); ok {
			row.Type = live.Type
		}
	}
	return row
}

// A bare directory is empty, and stands for one that a tree was saved below and that has gone, or is not served.
type bare struct {
	Node
	path string
	why  error
}

func (b bare) Entry() item.Entry {
	return item.Entry{Ino: madeInode("gone " + b.path), Mode: syscall.S_IFDIR | 0o555, Nlink: 1}
}
func (b bare) Lookup(context.Context, string) (Node, error) { return nil, b.why }

func (b bare) List(context.Context) (item.Listing, error) {
	if errors.Is(b.why, syscall.ENOENT) {
		return nil, nil
	}
	return nil, b.why
}

// A towardPrefix is a directory on the way to the prefix's own path, where it has an unlisted symlink to the top. Unlike Graft it asks nothing until a rank goes there.
type towardPrefix struct {
	Node
	path, prefix string
}

func (t towardPrefix) Lookup(ctx context.Context, name string) (Node, error) {
	at := path.Join(t.path, name)
	if at == t.prefix {
		return madeLink(t.Node, at, "/"), nil
	}
	child, err := t.Node.Lookup(ctx, name)
	switch {
	case !strings.HasPrefix(t.prefix, at+"/"):
	case errors.Is(err, syscall.ENOENT) || item.IsRefusal(err):
		return towardPrefix{bare{path: at, why: err}, at, t.prefix}, nil
	case err == nil && child.Entry().IsDir():
		return towardPrefix{child, at, t.prefix}, nil
	}
	return child, err
}

// A grafted is a directory with one child replaced or added.
type grafted struct {
	Node
	name  string
	child Node
	// A refusal stands in place of child, and row then lists it.
	refusal  error
	row      item.Name
	unlisted bool
}

func (g *grafted) Lookup(ctx context.Context, name string) (Node, error) {
	if name == g.name {
		return g.child, g.refusal
	}
	return g.Node.Lookup(ctx, name)
}

func (g *grafted) List(ctx context.Context) (item.Listing, error) {
	listing, err := g.Node.List(ctx)
	if err != nil || g.unlisted {
		return listing, err
	}
	name := g.row
	if g.refusal == nil {
		name = item.Name{Name: g.name, Ino: InodeIn(g.Entry(), g.child.Entry()), Type: uint8(g.child.Entry().Mode & syscall.S_IFMT >> 12)}
	}
	i, found := listing.Index(g.name)
	after := listing[i:]
	if found {
		after = after[1:]
	}
	return slices.Concat(listing[:i], item.Listing{name}, after), nil
}
