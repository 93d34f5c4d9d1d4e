package save

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
)

// A Difference is a path that is not on live storage what it is in a snapshot.
// A directory that was added or removed stands for all that is in it.
type Difference struct {
	Path string
	// How is "added", "removed" or "changed".
	How string
	// What names the things about it that changed.
	What []string
}

// Diff compares a snapshot with its directory as it is now. It reads content only
// where attributes cannot tell. It also returns the paths whose content the snapshot lacks.
func Diff(ctx context.Context, snapshot *image.File, storage Storage, progress *Progress) (_ []Difference, unsaved []string, _ error) {
	if _, err := os.Lstat(snapshot.Dir()); errors.Is(err, fs.ErrNotExist) {
		return []Difference{{Path: snapshot.Dir(), How: "removed"}}, nil, nil
	}
	dir, err := resolve(snapshot.Dir())
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Storage's clock is read by changing a directory on the way to these, which must not be the tree's.
	file, _ := filepath.Abs(snapshot.Summary().File) // it has just been opened
	pins := []string{filepath.Dir(dir), filepath.Dir(file)}
	d := differ{source: newSource(ctx, dir, pins, storage, progress), snapshot: snapshot.Snapshot}
	defer d.Close()
	top, err := d.scan(ctx)
	if err != nil {
		return nil, nil, err
	}
	d.pair(top)
	compare := func(n *node) (Difference, error) {
		if !n.Entry.IsDir() {
			defer progress.Checked.Add(1)
		}
		return d.compare(ctx, n)
	}
	for diff, err := range each(ctx, d.paired, compare) {
		if err != nil {
			return nil, nil, err
		}
		if diff.What != nil {
			d.found = append(d.found, diff)
		}
	}
	slices.SortFunc(d.found, func(a, b Difference) int { return strings.Compare(a.Path, b.Path) })
	return d.found, d.unsaved, d.checkWays(ctx)
}

type differ struct {
	*source
	snapshot *image.Snapshot
	// paired holds the nodes that the snapshot has too.
	paired  []*node
	found   []Difference
	unsaved []string
}

// pair matches the names from n down with the snapshot's, and notes those that
// only one side has.
func (d *differ) pair(n *node) {
	d.paired = append(d.paired, n)
	m := d.snapshot.Manifest()
	was := m.Record(n.previous)
	if was.Denied != 0 {
		d.unsaved = append(d.unsaved, n.path())
	}
	if !n.Entry.IsDir() || !was.Entry.IsDir() || n.Denied|was.Denied != 0 {
		return
	}
	kept := map[int]bool{}
	for _, child := range n.children {
		if number, ok := m.Child(n.previous, child.Name); ok {
			child.previous, kept[number] = number, true
			d.pair(child)
		} else {
			d.found = append(d.found, Difference{Path: child.path(), How: "added"})
		}
	}
	for number, end := m.Children(n.previous); number < end; number++ {
		if !kept[number] {
			d.found = append(d.found, Difference{Path: path.Join(n.path(), m.Record(number).Name), How: "removed"})
		}
	}
}

func (d *differ) compare(ctx context.Context, n *node) (Difference, error) {
	diff := Difference{Path: n.path(), How: "changed"}
	if _, err := d.stat(ctx, n, false); err != nil {
		return diff, err
	}
	was := d.snapshot.Manifest().Record(n.previous)
	diff.What = changes(was, n.Record)
	if diff.What != nil || !n.Entry.IsFile() || was.Denied != 0 || d.snapshot.Holds(was, n.Entry) {
		return diff, nil
	}

	// A new hard link looks just like a rewrite with its time put back.
	for index := range n.Entry.Chunks() {
		now, err := d.chunk(ctx, n, index)
		if errors.Is(err, syscall.EACCES) {
			diff.What = []string{"access"}
			return diff, nil
		}
		if err != nil {
			return diff, err
		}
		then := make([]byte, len(now))
		if err := d.snapshot.ReadExtents(ctx, was.Extents, then, int64(index)*item.ChunkSize); err != nil {
			return diff, err
		}
		if !bytes.Equal(now, then) {
			diff.What = []string{"content"}
			break
		}
	}
	return diff, nil
}

// changes names the attributes that differ. A directory's size and time only
// repeat that its names have changed.
func changes(was, is format.Record) (what []string) {
	a, b, unsaved := was.Entry, is.Entry, was.Denied != 0
	if b.IsFile() {
		was.Denied &^= format.DenyRead // only reading it would tell
	}
	switch {
	case was.Denied != is.Denied:
		return []string{"access"}
	case (a.Mode^b.Mode)&syscall.S_IFMT != 0:
		return []string{"type"}
	}
	note := func(name string, differs bool) {
		if differs {
			what = append(what, name)
		}
	}
	note("size", b.IsFile() && a.Size != b.Size)
	note("time", !b.IsDir() && a.Mtime != b.Mtime)
	note("target", a.Target != b.Target)
	note("mode", a.Mode != b.Mode)
	note("owner", a.UID != b.UID || a.GID != b.GID)
	note("change time", what == nil && unsaved && a.Ctime != b.Ctime) // nothing else can tell
	return what
}
