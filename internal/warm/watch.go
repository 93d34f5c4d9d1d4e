package warm

import (
	"context"
	"path"

	"kestrel.example/treecache/internal/imports"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/loader"
	"kestrel.example/treecache/internal/view"
)

// Watch returns tree, whose path on storage is dir, and calls warm as ranks read it.
// Warm must not wait. Directories that no rank has entered are warmed only until
// sweepBytes have been read from the tree.
func Watch(tree view.Node, dir string, sweepBytes int64, warm func(Order)) view.Node {
	h := &habit{warm: warm, visits: map[string]*visit{}}
	h.sweepLeft.Store(sweepBytes)
	return &directory{Node: tree, path: dir, habit: h}
}

type directory struct {
	view.Node
	path  string
	habit *habit
}

func (d *directory) Lookup(ctx context.Context, name string) (view.Node, error) {
	child, err := d.Node.Lookup(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case child.Entry().IsDir():
		return &directory{Node: child, path: path.Join(d.path, name), habit: d.habit}, nil
	case d.Entry().ByName: // too large to list, let alone to warm
		return child, nil
	}
	return file{child, d, name}, nil
}

// List is how the habit learns what is below a directory that is being swept.
func (d *directory) List(ctx context.Context) (item.Listing, error) {
	names, err := d.Node.List(ctx)
	if err == nil {
		d.habit.listed(d.path, names)
	}
	return names, err
}

type file struct {
	view.Node
	dir  *directory
	name string
}

// ReadAt counts a file as read at its first byte, which the kernel asks for once.
func (f file) ReadAt(ctx context.Context, p []byte, off int64) error {
	h := f.dir.habit
	h.sweepLeft.Add(-int64(len(p)))
	if off == 0 {
		if names, err := f.dir.Node.List(ctx); err == nil { // at hand since the file's lookup
			h.fileRead(f.dir.path, names)
		}
	}
	err := f.Node.ReadAt(ctx, p, off)
	switch {
	case off != 0 || err != nil:
	case path.Base(f.dir.path) == imports.CacheDir:
		h.warm(Order{Imported, path.Join(f.dir.path, f.name)})
	case loader.Loads(p):
		h.warm(Order{Loaded, path.Join(f.dir.path, f.name)})
	}
	return err
}
