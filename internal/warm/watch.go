package warm

import (
	"context"
	"path"

	"kestrel.example/treecache/internal/imports"
	"kestrel.example/treecache/internal/loader"
	"kestrel.example/treecache/internal/view"
)

// Orders is who does the warming.
type Orders interface {
	// Give does not wait.
	Give(Order)
	// Sweep has a directory warmed after all else, and waits while many others are due.
	Sweep(dir string)
}

// Watch returns tree, whose path on storage is top, and gives helper orders as
// ranks read it, until ctx ends.
func Watch(ctx context.Context, tree view.Node, top string, reach Reach, helper Orders) view.Node {
	s := &sweep{
		tree: tree, top: top, helper: helper, cold: make(chan struct{}, 1), done: map[string]bool{},
		habit: &habit{maxLead: reach.Lead, visits: map[string]*visit{}},
	}
	s.left.Store(reach.Bytes)
	go s.run(ctx)
	return &directory{Node: tree, path: top, sweep: s}
}

type directory struct {
	view.Node
	path  string
	sweep *sweep
}

func (d *directory) Lookup(ctx context.Context, name string) (view.Node, error) {
	child, err := d.Node.Lookup(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case child.Entry().IsDir():
		return &directory{Node: child, path: path.Join(d.path, name), sweep: d.sweep}, nil
	case d.Entry().ByName: // too large to list, let alone to warm
		return child, nil
	}
	return file{child, d, name}, nil
}

type file struct {
	view.Node
	dir  *directory
	name string
}

// ReadAt counts a file as read at its first byte, which the kernel asks for once.
func (f file) ReadAt(ctx context.Context, p []byte, off int64) error {
	s := f.dir.sweep
	s.left.Add(-int64(len(p)))
	if off != 0 {
		return f.Node.ReadAt(ctx, p, off)
	}
	// The listing is at hand since the file's lookup.
	if names, err := f.dir.List(ctx); err == nil && s.habit.fileRead(f.dir.path, names) {
		s.helper.Give(Order{Entered, f.dir.path})
		offer(s.cold, struct{}{})
	}
	err := f.Node.ReadAt(ctx, p, off)
	switch {
	case err != nil:
	case path.Base(f.dir.path) == imports.CacheDir:
		s.helper.Give(Order{Imported, path.Join(f.dir.path, f.name)})
	case loader.Loads(p):
		s.helper.Give(Order{Loaded, path.Join(f.dir.path, f.name)})
	}
	return err
}
