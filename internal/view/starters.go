package view

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// A script's #! line names its interpreter by the ordinary path, which is live storage where only the prefix serves a
// snapshot. So the kernel is led to the script's starter, which differs from it in that line alone. The interpreter
// then opens the name that was executed, and like every other reader gets the script itself.

// A Startable is a script in the bin of a twin.
type Startable struct {
	Node
	// Starter is what execve must find in its place: a symlink.
	Starter Node
}

const (
	// startersDir has the job's tree again, with each such script's starter in its place, and symlinks for all other files.
	startersDir = job.RankDir + "/.starters"
	// longestFirstLines is how much of a script may be needed to find its interpreter.
	longestFirstLines = 8 << 10
	// longestKernelLine is how much of a #! line every release of Linux reads.
	longestKernelLine = 127
)

// startable returns child, which is at file in the bin of a twin, as a Startable. It returns nil if that needs no starter.
func (m *mirror) startable(ctx context.Context, file string, child Node) (Node, error) {
	script, at, err := Approach(ctx, m.root, file)
	if err == nil {
		script, err = m.starterOf(ctx, script)
	}
	switch {
	case item.IsRefusal(err), err == nil && script == nil: // the caller meets any refusal by itself
		return nil, nil
	case err != nil:
		return nil, err
	case !child.Entry().IsFile():
		child = m.link(file, true)
	}
	return Startable{child, m.link(startersDir+at, true)}, nil
}

// starterOf returns the starter of a file, or nil if it is no script of a saved interpreter.
func (m *mirrored) starterOf(ctx context.Context, file Node) (Node, error) {
	e := file.Entry()
	if !e.IsFile() || e.Mode&0o111 == 0 {
		return nil, nil
	}
	head := make([]byte, min(e.Size, longestFirstLines))
	if err := file.ReadAt(ctx, head, 0); err != nil {
		return nil, err
	}
	interpreter, option := job.InterpreterOf(string(head))
	if interpreter == "" {
		return nil, nil
	}
	if !job.WithinAny(interpreter, m.relocation.Saved) { // it may lead there by a symlink
		bin, err := RealPath(ctx, m.root, path.Dir(interpreter))
		if interpreter = path.Join(bin, path.Base(interpreter)); err != nil || !job.WithinAny(interpreter, m.relocation.Saved) {
			return nil, err
		}
	}
	lineFor := func(program string) string { return strings.TrimSpace("#!"+m.prefix+program+" "+option) + "\n" }
	line := lineFor(m.relocation.Entrance(interpreter))
	if twin := slices.Index(m.twins, path.Dir(path.Dir(interpreter))); twin >= 0 && (len(line) > longestKernelLine || strings.ContainsAny(interpreter, " \t")) {
		line = lineFor(path.Join(job.RankDir, strconv.Itoa(twin), path.Base(interpreter)))
	}
	replaced := int64(slices.Index(head, '\n') + 1)
	e.Size, e.Nlink, e.Ino = e.Size-replaced+int64(len(line)), 1, ^e.Ino
	return starter{made{file, e, line}, replaced}, nil
}

// A starter is a script with made's text in place of its first bytes.
type starter struct {
	made
	replaced int64
}

func (s starter) ReadAt(ctx context.Context, p []byte, off int64) error {
	length := int64(len(s.text))
	n := copy(p, s.text[min(off, length):])
	if n == len(p) {
		return nil
	}
	return s.Node.ReadAt(ctx, p[n:], max(off, length)-length+s.replaced)
}

// starters is a directory in startersDir. A caller that may be executing a script finds what lies around it from there.
type starters struct{ *mirror }

func (s starters) Lookup(ctx context.Context, name string) (Node, error) {
	file := path.Join(s.path, name)
	child, err := s.Node.Lookup(ctx, name)
	if err != nil {
		return nil, err
	}
	if child.Entry().IsDir() {
		return starters{&mirror{child, file, s.mirrored}}, nil
	}
	if start, err := s.starterOf(ctx, child); start != nil || err != nil && !item.IsRefusal(err) {
		return start, err
	}
	return s.link(file, true), nil
}

// shortNames is a directory in job.RankDir. Each name in it runs that program of a twin's bin, for a #! line that cannot hold the whole path.
type shortNames struct {
	madeDir
	bin string
}

func (s shortNames) Lookup(ctx context.Context, name string) (Node, error) {
	program := path.Join(s.bin, name)
	s.files = map[string]string{program: fmt.Sprintf("#!/bin/sh\nexec %s \"$@\"\n", shellescape.Quote(program))}
	return s.madeDir.Lookup(ctx, program)
}
