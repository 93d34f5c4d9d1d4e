package view

import (
	"context"
	"io/fs"
	"path"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/item"
)

// maxLinks is the most symlinks in one path, as in Linux.
const maxLinks = 40

// Resolve returns the node at an absolute path, following symlinks.
func Resolve(ctx context.Context, root Node, path string) (Node, error) {
	node, _, err := Approach(ctx, root, path)
	if err != nil {
		return nil, err
	}
	return node, nil
}

// Approach is Resolve and RealPath, but with an error it returns the last node that it reached.
func Approach(ctx context.Context, root Node, path string) (_ Node, at string, _ error) {
	steps, _, err := walk(ctx, root, path)
	return steps[len(steps)-1].node, pathOf(steps), err
}

// RealPath returns the path, free of symlinks, of what an absolute path names.
func RealPath(ctx context.Context, root Node, p string) (string, error) {
	resolved, _, err := Climb(ctx, root, p)
	return resolved, err
}

// Climb is RealPath, and also reports whether the way there tries to go up from the top.
func Climb(ctx context.Context, root Node, p string) (resolved string, pastTop bool, _ error) {
	steps, pastTop, err := walk(ctx, root, p)
	if err != nil {
		return "/", false, err
	}
	return pathOf(steps), pastTop, nil
}

func pathOf(steps []step) string {
	p := "/"
	for _, s := range steps {
		p = path.Join(p, s.name)
	}
	return p
}

// A step is one component of a path that has no symlinks.
type step struct {
	name string
	node Node
}

// walk returns the steps from root, which is the first, to what p names, or as far as it got.
func walk(ctx context.Context, root Node, p string) (_ []step, pastTop bool, _ error) {
	steps := []step{{node: root}}
	fail := func(err error) ([]step, bool, error) {
		return steps, false, &fs.PathError{Op: "resolve", Path: p, Err: err}
	}
	rest, links := strings.Split(p, "/"), 0
	for len(rest) > 0 {
		name, dir := rest[0], steps[len(steps)-1].node
		rest = rest[1:]
		switch {
		case !dir.Entry().IsDir():
			return fail(&item.Refusal{Errno: syscall.ENOTDIR})
		case name == "" || name == ".":
			continue
		case name == "..":
			steps, pastTop = steps[:max(1, len(steps)-1)], pastTop || len(steps) == 1
			continue
		}
		child, err := dir.Lookup(ctx, name)
		if err != nil {
			return fail(err)
		}
		entry := child.Entry()
		if !entry.IsSymlink() {
			steps = append(steps, step{name, child})
			continue
		}
		links++
		if links > maxLinks {
			return fail(&item.Refusal{Errno: syscall.ELOOP})
		}
		if path.IsAbs(entry.Target) {
			steps = steps[:1]
		}
		rest = append(strings.Split(entry.Target, "/"), rest...)
	}
	return steps, pastTop, nil
}
