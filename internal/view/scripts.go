package view

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"path"
	"regexp"
	"slices"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// WithScripts returns root with job.RankDir, job.NamesDir and job.ScriptsDir in it, which are not listed.
//
// A venv names its base by an absolute path, which leads out of the prefix, and ranks must see that
// file's exact bytes. So ScriptsDir has the directories that lead to each such venv, and in them:
//
//   - another venv whose base has the prefix, and whose other names are symlinks to the venv's
//   - for what lies around a venv, symlinks to it, since programs find their project from sys.prefix
//
// A rank's interpreter is run from there. It is never on PATH, where only real files may be found.
func WithScripts(root Node, prefix string, relocation job.Relocation) Node {
	rankDir := withUnlisted{madeDir{root, relocation.RankFiles()}, map[string]Node{}}
	top := withUnlisted{root, map[string]Node{job.RankDir: rankDir, job.NamesDir: naming{root, job.NamesDir}}}
	m := &mirrored{prefix: prefix, dirs: relocation.Dirs()}
	for _, e := range relocation.Environments {
		if e.HasBase {
			m.venvs = append(m.venvs, e.Path)
		}
		if dir := relocation.CommandsDir(e.Path + "/bin"); dir != "" {
			rankDir.dirs["/"+path.Base(dir)] = commands{madeDir{Node: root}, prefix, e}
		}
	}
	if len(m.venvs) > 0 {
		top.dirs[job.ScriptsDir] = &mirror{root, "/", m}
	} else if relocation.SitePrefix { // an earlier job may have saved the path of its interpreter
		top.dirs[job.ScriptsDir] = (&mirror{root, "/", m}).link("/", true)
	}
	return top
}

// A withUnlisted is a directory with some more in it, by their names after a slash.
type withUnlisted struct {
	Node
	dirs map[string]Node
}

func (w withUnlisted) Lookup(ctx context.Context, name string) (Node, error) {
	if dir, ok := w.dirs["/"+name]; ok {
		return dir, nil
	}
	return w.Node.Lookup(ctx, name)
}

// A madeDir has the top directory's attributes, and executable files with the given content.
type madeDir struct {
	Node
	files map[string]string
}

func (madeDir) List(context.Context) (item.Listing, error) { return nil, nil }

func (d madeDir) Lookup(_ context.Context, name string) (Node, error) {
	text, ok := d.files[name]
	if !ok {
		return nil, item.ErrMissing
	}
	return made{d.Node, item.Entry{Mode: syscall.S_IFREG | 0o555, Nlink: 1, Size: int64(len(text)), Ino: madeInode(name)}, text}, nil
}

// A mirror is a directory in ScriptsDir.
type mirror struct {
	Node
	path string
	*mirrored
}

// mirrored is what all mirrors share.
type mirrored struct {
	prefix string
	// dirs are the relocated trees, and venvs those of them whose base is one too.
	dirs, venvs []string
}

func (m *mirrored) isVenvBin(dir string) bool {
	return path.Base(dir) == "bin" && slices.Contains(m.venvs, path.Dir(dir))
}

func (m *mirror) inVenv() bool { return slices.Contains(m.venvs, m.path) || m.isVenvBin(m.path) }

// Entry differs from the real directory's, or uv would take that for a repeat on PATH, and skip it.
func (m *mirror) Entry() item.Entry {
	e := m.Node.Entry()
	e.Ino = ^e.Ino
	return e
}

func (m *mirror) List(ctx context.Context) (item.Listing, error) {
	names, err := m.Node.List(ctx)
	names = slices.Clone(names)
	for i := range names {
		names[i].Type = syscall.DT_UNKNOWN // most have become symlinks
	}
	return names, err
}

// homeLine matches where pyvenv.cfg names the directory of the base's Python.
var homeLine = regexp.MustCompile(`(?m)^[ \t]*home[ \t]*=[ \t]*`)

func (m *mirror) Lookup(ctx context.Context, name string) (Node, error) {
	file := path.Join(m.path, name)
	inTree := job.WithinAny(file, m.dirs)
	child, err := m.Node.Lookup(ctx, name)
	if err != nil && (inTree || job.Holds(file, m.venvs...) || !item.IsRefusal(err)) {
		return nil, err
	} else if err != nil {
		return m.link(file, false), nil // storage may have it by now, or be about to
	}
	switch e := child.Entry(); {
	case e.IsDir() && (job.Holds(file, m.venvs...) || m.isVenvBin(file)):
		return &mirror{child, file, m.mirrored}, nil
	case e.IsFile() && name == "pyvenv.cfg" && slices.Contains(m.venvs, m.path):
		config := make([]byte, min(e.Size, item.ChunkSize))
		if err := child.ReadAt(ctx, config, 0); err != nil {
			return nil, err
		}
		text := homeLine.ReplaceAllLiteralString(string(config), "home = "+m.prefix)
		e.Size, e.Ino = int64(len(text)), ^e.Ino
		return made{child, e, text}, nil
	case isInnerLink(e) && !m.inVenv(): // which may be on the way to one
		if e.Shared {
			e.Target = job.ScriptsDir + e.Target
		}
		return made{Node: child, entry: e}, nil
	}
	return m.link(file, inTree || m.inVenv()), nil
}

// isInnerLink reports whether e is a symlink that stays under the prefix.
func isInnerLink(e item.Entry) bool { return e.IsSymlink() && (e.Shared || !path.IsAbs(e.Target)) }

// link returns a symlink to file, under the prefix if cached, and otherwise on storage.
func (m *mirror) link(file string, cached bool) Node {
	return made{Node: m.Node, entry: item.Entry{
		Ino: madeInode(file), Mode: syscall.S_IFLNK | 0o777, Nlink: 1, Size: int64(len(file)), Target: file, Shared: cached,
	}}
}

// A made node is one that storage does not have.
type made struct {
	Node
	entry item.Entry
	text  string
}

func (m made) Entry() item.Entry                       { return m.entry }
func (made) Prefetch(_, _ int64)                       {}
func (made) Await(_ context.Context, _, _ int64) error { return nil }

func (m made) ReadAt(_ context.Context, p []byte, off int64) error {
	copy(p, m.text[off:])
	return nil
}

// madeInode numbers a made node by its name. Nodes with one number would pass for hard links.
func madeInode(name string) uint64 {
	digest := sha256.Sum256([]byte(name))
	return binary.LittleEndian.Uint64(digest[:])
}
