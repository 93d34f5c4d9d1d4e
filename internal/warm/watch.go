// Package warm reads files into the page cache just before ranks do.
//
// A rank that reads a tree file by file sleeps through a FUSE request for each.
// When ranks prove to read whole directories, a helper process reads the rest of
// each directory that they enter, and then those below, on other cores. It has
// to be a process of its own, since the front must not touch its own mount.
package warm

import (
	"context"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// An Order has a directory's files read.
type Order struct {
	Dir string
	// Urgent says that a rank is in the directory now.
	Urgent bool
}

// Watch returns tree, which is mounted on dir, and calls warm as ranks read it.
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
		return &directory{Node: child, path: d.path + "/" + name, habit: d.habit}, nil
	case d.Entry().ByName: // too large to list, let alone to warm
		return child, nil
	}
	return file{child, d}, nil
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
	dir *directory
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
	return f.Node.ReadAt(ctx, p, off)
}
