package world

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/testbed/seeded"
	"kestrel.example/treecache/testbed/standin"
)

// A Group is a directory of "live" that ranks read and that may be changed once.
// Beside it is a twin that ranks do not read, with the same names, sizes and
// modification times but other bytes, ready to be swapped in.
type Group struct {
	Dir   string
	Files []seeded.File
	// Absent is a missing path in Dir that a change may bring into being.
	Absent string
	// Alias is a symlink to Dir, beside it. In Dir, Symlink leads to the second file
	// and Dangling to Absent, and HardLink is another name of the first file.
	Alias, Symlink, Dangling, HardLink string
}

const twinSuffix = ".twin"

// Group returns group number g.
func (w *World) Group(g int) Group {
	dir := fmt.Sprintf("live/%d/pkg", g)
	sizes := []int64{100, 5_000, 70_000}
	if g%4 == 0 {
		sizes[2] = standin.MaxRead + 70_000 // so that a change can fall between two reads
	}
	group := Group{
		Dir: dir, Absent: dir + "/absent", Alias: path.Dir(dir) + "/current",
		Symlink: dir + "/symlink", Dangling: dir + "/dangling", HardLink: dir + "/hardlink",
	}
	for i, size := range sizes {
		group.Files = append(group.Files, w.liveFile(fmt.Sprintf("%s/file%d", dir, i), size))
	}
	return group
}

func (w *World) liveFile(p string, size int64) seeded.File {
	return seeded.File{Path: p, Content: seeded.Content{ID: xxh3.HashStringSeed(p, w.Seed), Size: size}}
}

func (w *World) liveFiles() (files []seeded.File) {
	for g := range w.Groups {
		group := w.Group(g)
		files = append(files, group.Files...)
		for _, f := range slices.Concat(group.Files, []seeded.File{w.liveFile(group.Absent, 1)}) {
			files = append(files, w.liveFile(path.Join(group.Dir+twinSuffix, path.Base(f.Path)), f.Size))
		}
	}
	return files
}

// Build writes "live" into top, which must not have one.
func (w *World) Build(top string) error {
	if err := os.MkdirAll(top, 0o755); err != nil {
		return err
	}
	if err := os.Mkdir(filepath.Join(top, "live"), 0o755); err != nil {
		return err
	}
	for _, f := range w.liveFiles() {
		if err := os.MkdirAll(filepath.Join(top, path.Dir(f.Path)), 0o755); err != nil {
			return err
		}
		if err := write(top, f); err != nil {
			return err
		}
	}
	for _, l := range w.liveLinks() {
		if err := l.make(top); err != nil {
			return err
		}
	}
	return nil
}

// write fills a file in place, never changing its size, and backdates it.
func write(top string, f seeded.File) error {
	name, data := filepath.Join(top, f.Path), make([]byte, f.Size)
	_, _ = f.ReadAt(data, 0) // fails only past the end
	out, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer out.Close()
	if err := out.Chmod(0o644); err != nil { // whatever the umask
		return err
	}
	if _, err := out.Write(data); err != nil {
		return err
	}
	return os.Chtimes(name, standin.SeededTime, standin.SeededTime)
}

// A Change is something that happens to a group.
type Change string

// The changes.
const (
	// Rewrite gives a file other bytes of the same size, and puts its modification time back.
	Rewrite Change = "rewrite"
	// Delete removes a file.
	Delete Change = "delete"
	// Create adds the group's absent path.
	Create Change = "create"
	// Swap exchanges the group's directory with its twin.
	Swap Change = "swap"
)

// Apply changes group g under top, and returns the path that it changed.
func (w *World) Apply(top string, c Change, g int) (string, error) {
	if g < 0 || g >= w.Groups {
		return "", fmt.Errorf("no group %d: there are %d", g, w.Groups)
	}
	group := w.Group(g)
	f := group.victim(g)
	switch c {
	case Rewrite:
		f.ID++
		return f.Path, write(top, f)
	case Delete:
		return f.Path, os.Remove(filepath.Join(top, f.Path))
	case Create:
		return group.Absent, write(top, w.liveFile(group.Absent, 1))
	case Swap:
		dir := filepath.Join(top, group.Dir)
		return group.Dir, unix.Renameat2(unix.AT_FDCWD, dir, unix.AT_FDCWD, dir+twinSuffix, unix.RENAME_EXCHANGE)
	}
	return "", fmt.Errorf("unknown change %q: use rewrite, delete, create or swap", c)
}

// Undo puts back what Apply changed, but for a Delete, and returns the path.
func (w *World) Undo(top string, c Change, g int) (string, error) {
	switch group := w.Group(g); c {
	case Rewrite:
		return group.victim(g).Path, write(top, group.victim(g))
	case Create:
		return group.Absent, os.Remove(filepath.Join(top, group.Absent))
	case Swap:
		return w.Apply(top, c, g)
	}
	return "", fmt.Errorf("cannot undo %q", c)
}

// victim is the file of group number n that changes: the large one, where there is one.
func (g Group) victim(n int) seeded.File { return g.Files[(2+n%4)%len(g.Files)] }
