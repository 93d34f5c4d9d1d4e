// Package warm reads files into the page cache just before ranks do.
//
// A rank that reads a tree file by file sleeps through a FUSE request for each.
// When ranks prove to read whole directories, a helper process reads the rest of
// each directory that they enter, and then those below, on other cores. It has
// to be a process of its own, since the front must not touch its own mount.
package warm

import (
	"context"
	"syscall"

	"kestrel.example/treecache/internal/view"
)

// An Order has a directory's files read.
type Order struct {
	Dir string
	// Urgent says that a rank is in the directory now.
	Urgent bool
}

// Watch returns tree, which is mounted on dir, and calls warm as ranks read it.
// Warm must not wait. Directories that no rank has entered are warmed only if
// sweep is set, which at worst brings in the whole tree.
func Watch(tree view.Node, dir string, sweep bool, warm func(Order)) view.Node {
	return &directory{Node: tree, path: dir, habit: &habit{warm: warm, sweep: sweep, visits: map[string]*visit{}}}
}

type directory struct {
	view.Node
	path  string
	habit *habit
}

func (d *directory) Lookup(ctx context.Context, name string) (view.Node, error) {
	child, err := d.Node.Lookup(ctx, name)
	if err != nil || d.Entry().ByName { // what lies there was not saved
		return child, err
	}
	if child.Entry().IsDir() {
		return &directory{Node: child, path: d.path + "/" + name, habit: d.habit}, nil
	}
	return file{child, d}, nil
}

// survey counts d's files and returns its subdirectories. A saved snapshot has
// both in memory. What it refuses to show is not warmed.
func (d *directory) survey() (files int, below []*directory) {
	listing, _ := d.List(context.Background())
	for _, name := range listing {
		switch name.Type {
		case syscall.DT_REG:
			files++
		case syscall.DT_DIR:
			child, _ := d.Lookup(context.Background(), name.Name)
			if dir, ok := child.(*directory); ok {
				below = append(below, dir)
			}
		}
	}
	return files, below
}

type file struct {
	view.Node
	dir *directory
}

// ReadAt counts a file as read at its first byte, which the kernel asks for once.
func (f file) ReadAt(ctx context.Context, p []byte, off int64) error {
	if off == 0 {
		f.dir.habit.fileRead(f.dir)
	}
	return f.Node.ReadAt(ctx, p, off)
}
