package view

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path"
	"regexp"
	"slices"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// WithScripts returns root with job.RankDir, job.NamesDir and job.ScriptsDir in it, which are not listed.
//
// A venv names its base by an absolute path, as a script does its interpreter. Those lead out of the prefix, and ranks must see
// those files' exact bytes. So ScriptsDir has the directories that lead to each environment that needs a twin, and in them:
//
//   - the twin, whose names are symlinks to the environment's. But a venv's base has the prefix there, and scripts may be Startable
//   - for what lies around it, symlinks to that, since programs find their project from sys.prefix
//
// A venv's interpreter is run from there. A twin is on PATH only if nothing but the prefix serves its snapshot.
func WithScripts(root Node, prefix string, relocation job.Relocation) Node {
	rankDir := withUnlisted{madeDir{root, relocation.RankFiles()}, map[string]Node{}}
	top := withUnlisted{root, map[string]Node{job.RankDir: rankDir, job.NamesDir: naming{root, job.NamesDir}}}
	m := &mirrored{root: root, prefix: prefix, relocation: relocation, dirs: relocation.Dirs()}
	for _, e := range relocation.Environments {
		if e.HasBase {
			m.venvs = append(m.venvs, e.Path)
		}
		if e.HasBase || relocation.StartsInTwin(e.Path+"/bin") {
			rankDir.dirs[fmt.Sprint("/", len(m.twins))] = shortNames{madeDir{Node: root}, prefix + job.ScriptsDir + e.Path + "/bin"}
			m.twins = append(m.twins, e.Path)
		}
	}
	if len(m.twins) > 0 {
		top.dirs[job.ScriptsDir] = &mirror{root, "/", m}
		rankDir.dirs["/"+path.Base(startersDir)] = starters{&mirror{root, "/", m}}
	} else if relocation.SitePrefix { // an earlier job may have saved the path of its interpreter
		top.dirs[job.ScriptsDir] = (&mirror{root, "/", m}).link("/", true)
	}
	if len(relocation.Saved) > 0 { // a rank may put the prefix before a variable that has gained it
		top.Node = towardPrefix{root, "/", prefix}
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
	root       Node
	prefix     string
	relocation job.Relocation
	// dirs are the relocated trees, twins the environments that have one, and venvs those of them whose base is relocated too.
	dirs, twins, venvs []string
}

func (m *mirrored) isTwinsBin(dir string) bool {
	return path.Base(dir) == "bin" && slices.Contains(m.twins, path.Dir(dir))
}

func (m *mirror) inTwin() bool { return slices.Contains(m.twins, m.path) || m.isTwinsBin(m.path) }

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
	if err != nil && (inTree || job.Holds(file, m.twins...) || !item.IsRefusal(err)) {
		return nil, err
	} else if err != nil {
		return m.link(file, false), nil // storage may have it by now, or be about to
	}
	if m.relocation.StartsInTwin(m.path) {
		if script, err := m.startable(ctx, file, child); script != nil || err != nil {
			return script, err
		}
	}
	switch e := child.Entry(); {
	case e.IsDir() && (job.Holds(file, m.twins...) || m.isTwinsBin(file)):
		return &mirror{child, file, m.mirrored}, nil
	case e.IsFile() && name == "pyvenv.cfg" && slices.Contains(m.venvs, m.path):
		config := make([]byte, min(e.Size, item.ChunkSize))
		if err := child.ReadAt(ctx, config, 0); err != nil {
			return nil, err
		}
		text := homeLine.ReplaceAllLiteralString(string(config), "home = "+m.prefix)
		e.Size, e.Ino = int64(len(text)), ^e.Ino
		return made{child, e, text}, nil
	case isInnerLink(e) && !m.inTwin(): // which may be on the way to one
		if e.Shared {
			e.Target = job.ScriptsDir + e.Target
		}
		return made{Node: child, entry: e}, nil
	}
	return m.link(file, inTree || m.inTwin()), nil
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
