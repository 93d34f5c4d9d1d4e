package unpack

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/snapshot/format"
)

// Ranks deal files out by their place in a listing, so every node must list them in byte order, as FUSE
// does. A tmpfs lists names in the order in which they were made: on some kernels the oldest first, on
// others the newest. So each directory's names are made one after another, and its listing is then checked.

// makeNames makes the whole tree with no content. A file of several names is first made in spare, a new directory.
func (w *writer) makeNames(ctx context.Context, spare string) error {
	if err := cmp.Or(os.MkdirAll(spare+"/a", 0o700), os.Mkdir(spare+"/b", 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(spare)
	oldestFirst := listsInOrder(unix.AT_FDCWD, spare) == nil
	shared := map[int]string{}
	for i := range w.Records() {
		if first := w.FirstName(i); first != i && shared[first] == "" {
			shared[first] = spare + "/" + strconv.Itoa(first)
			if err := w.makeInode(shared[first], w.Record(first)); err != nil {
				return err
			}
		}
	}
	fill := func(dir int, rec *format.Record) (err error) {
		if !rec.Entry.IsDir() {
			return nil
		}
		first, end := w.Children(dir)
		for n := 0; n < end-first && err == nil; n++ {
			child := end - 1 - n
			if oldestFirst {
				child = first + n
			}
			if inode := shared[w.FirstName(child)]; inode != "" {
				err = unix.Linkat(unix.AT_FDCWD, inode, w.top, w.paths[child], 0)
			} else {
				err = w.makeInode(w.paths[child], w.Record(child))
			}
		}
		return cmp.Or(err, listsInOrder(w.top, w.paths[dir]))
	}
	// Records are in breadth-first order, so the children of a level are the next level.
	for first, end := 0, 1; first < end; {
		if err := w.eachRecord(ctx, first, end, fill); err != nil {
			return err
		}
		next, _ := w.Children(first)
		_, nextEnd := w.Children(end - 1)
		first, end = next, nextEnd
	}
	return nil
}

// makeInode makes what a record describes, at a path from the top.
func (w *writer) makeInode(at string, rec format.Record) error {
	switch e := rec.Entry; {
	case e.IsDir():
		return unix.Mkdirat(w.top, at, 0o700)
	case e.IsSymlink():
		return unix.Symlinkat(e.Target, w.top, at)
	default:
		return unix.Mknodat(w.top, at, e.Mode&unix.S_IFMT|0o600, 0)
	}
}

func listsInOrder(top int, dir string) error {
	fd, err := unix.Openat(top, dir, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	f := os.NewFile(uintptr(fd), dir)
	defer f.Close()
	names, err := f.Readdirnames(0)
	if err == nil && !slices.IsSorted(names) {
		return errors.New("this kernel's tmpfs cannot list names in order")
	}
	return err
}
