package view

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// WithScripts returns root with job.RankDir and job.ScriptsDir in it, which are not listed.
//
// A script such as a conda environment's torchrun names its interpreter by an absolute
// path, and a venv its base. Those lead out of the prefix, and ranks must see the files'
// exact bytes. So ScriptsDir has the same directories as root, with files of our own:
//
//   - a starter for each script whose interpreter lies in a relocated tree
//   - for each venv, another whose base has the prefix, and whose other names are symlinks to the venv's
//   - for what lies around a venv, symlinks to it, since programs find their project from sys.prefix
//
// A rank's program is run from there, and where PATH is relocated it goes before the real directory.
func WithScripts(root Node, prefix string, relocation job.Relocation) Node {
	top := withUnlisted{root, map[string]Node{job.RankDir: madeDir{root, relocation.RankFiles()}}}
	m := &mirrored{prefix: prefix, dirs: relocation.Dirs()}
	for _, e := range relocation.Environments {
		if e.HasBase {
			m.venvs = append(m.venvs, e.Path)
		}
	}
	if len(m.dirs) > 0 {
		top.dirs[job.ScriptsDir] = &mirror{root, "/", m}
	}
	return top
}

// A withUnlisted is the top directory with some more in it, by their paths.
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

// starterText is both a shell script and a Python one, for `python $(which torchrun)`.
// `conda deactivate` takes only the real directory off PATH, and the starter then steps aside.
// Dash would drop exported functions, such as module. With -p, bash passes them on and skips BASH_ENV.
const starterText = `#!/bin/bash -p
''':'
treecache_dir=${0%%/*} treecache_path=:$PATH:
case $treecache_path in
*:'%[1]s'"${treecache_dir#*` + job.ScriptsDir + `}":*) ;;
*:"$treecache_dir":*)
	PATH=${treecache_path%%%%:"$treecache_dir":*}:${treecache_path#*:"$treecache_dir":}
	PATH=${PATH#:}; PATH=${PATH%%:}
	exec "${0##*/}" "$@"
esac
case $0 in
*` + job.ScriptsDir + `/*) exec %[2]s '%[1]s'"${0#*` + job.ScriptsDir + `}" "$@" # by the name of any symlink
esac
exec %[2]s '%[1]s%[3]s' "$@" #'''
import os, runpy, sys
sys.argv[0] = '%[1]s%[3]s'
sys.path[0] = os.path.dirname(sys.argv[0])
runpy.run_path(sys.argv[0], run_name='__main__')
`

// homeLine matches where pyvenv.cfg names the directory of the base's Python.
var homeLine = regexp.MustCompile(`(?m)^[ \t]*home[ \t]*=[ \t]*`)

func (m *mirror) Lookup(ctx context.Context, name string) (Node, error) {
	file := path.Join(m.path, name)
	inTree := job.WithinAny(file, m.dirs)
	child, err := m.Node.Lookup(ctx, name)
	onTheWay := job.Holds(file, m.dirs...) || err == nil && isInnerLink(child.Entry())
	if !inTree && !onTheWay {
		return m.link(file, false), nil
	}
	if err != nil {
		return nil, err
	}
	e := child.Entry()
	isConfig := name == "pyvenv.cfg" && slices.Contains(m.venvs, m.path)
	if e.IsFile() && e.Size > 0 && (e.Mode&0o111 != 0 || isConfig) {
		head := make([]byte, min(e.Size, 4096))
		if err := child.ReadAt(ctx, head, 0); err != nil {
			return nil, err
		}
		text := m.starter(file, string(head))
		if isConfig {
			text = homeLine.ReplaceAllLiteralString(string(head), "home = "+m.prefix)
		}
		if text != "" {
			e.Size, e.Ino = int64(len(text)), ^e.Ino
			return made{child, e, text}, nil
		}
	}
	leaves := e.IsSymlink() && inTree && !job.WithinAny(job.Absolute(m.path, e.Target), m.dirs)
	switch {
	case e.IsDir() && (!m.inVenv() || m.isVenvBin(file)):
		return &mirror{child, file, m.mirrored}, nil
	case m.inVenv(), inTree && path.Base(m.path) != "bin" && (leaves || e.Mode&0o111 == 0):
		return m.link(file, true), nil
	case leaves || !isInnerLink(e): // a search of PATH goes on to the real directory
		return nil, item.ErrMissing
	case e.Shared:
		e.Target = job.ScriptsDir + e.Target
	}
	return made{Node: child, entry: e}, nil
}

// isInnerLink reports whether e is a symlink that stays under the prefix.
func isInnerLink(e item.Entry) bool { return e.IsSymlink() && (e.Shared || !path.IsAbs(e.Target)) }

// link returns a symlink to file, under the prefix if cached, and otherwise on storage.
func (m *mirror) link(file string, cached bool) Node {
	return made{Node: m.Node, entry: item.Entry{
		Ino: madeInode(file), Mode: syscall.S_IFLNK | 0o777, Nlink: 1, Size: int64(len(file)), Target: file, Shared: cached,
	}}
}

// starter returns the text that starts the file which begins with head, or "" if it needs none.
func (m *mirrored) starter(file, head string) string {
	interpreter, option := job.InterpreterOf(head)
	if !job.WithinAny(interpreter, m.dirs) || strings.ContainsAny(m.prefix+file, `'\`) {
		return ""
	}
	if m.isVenvBin(path.Dir(interpreter)) {
		interpreter = job.ScriptsDir + interpreter
	}
	return fmt.Sprintf(starterText, m.prefix, "'"+m.prefix+interpreter+"' "+option, file)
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
