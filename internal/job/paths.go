package job

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// Absolute returns the clean form of a path, which may be relative to dir. It looks at storage only
// to take a ".." as the kernel does, and goes by the text alone if the path leads nowhere.
func Absolute(dir, path string) string {
	if filepath.IsAbs(path) {
		return cmp.Or(Locate(dir, path, os.Readlink), filepath.Clean(path))
	}
	return cmp.Or(Locate(dir, path, os.Readlink), filepath.Join(dir, path))
}

// Locate returns a clean path that leads where path does from dir, which has no symlinks. After a symlink, ".."
// does not lead where the text says, so it calls readlink for the name before each. If that leads nowhere, it returns "".
func Locate(dir, path string, readlink func(file string) (string, error)) string {
	const mostLinks = 40
	at := dir
	if filepath.IsAbs(path) {
		at = "/"
	}
	for links := 0; path != ""; {
		var name string
		if name, path, _ = strings.Cut(path, "/"); name == ".." && !Within(dir, at) {
			target, err := readlink(at)
			if err != nil && !errors.Is(err, syscall.EINVAL) || links == mostLinks {
				return ""
			}
			if err == nil {
				if links, path = links+1, target+"/../"+path; filepath.IsAbs(target) {
					at = "/"
				}
			}
		}
		at = filepath.Join(at, name)
	}
	return at
}

// Within reports whether path is dir or lies below it. Both must be clean.
func Within(path, dir string) bool {
	return path == dir || strings.HasPrefix(path, strings.TrimSuffix(dir, "/")+"/")
}

// WithinAny reports whether path is within one of dirs.
func WithinAny(path string, dirs []string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return Within(path, dir) })
}

// WithinBut reports whether path is within one of dirs, and within none of the exceptions that lie in that one.
func WithinBut(path string, dirs, exceptions []string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool {
		return Within(path, dir) && !slices.ContainsFunc(exceptions, func(e string) bool { return Within(path, e) && Within(e, dir) })
	})
}

// Holds reports whether one of paths is within dir.
func Holds(dir string, paths ...string) bool {
	return slices.ContainsFunc(paths, func(p string) bool { return Within(p, dir) })
}

// Outermost returns dirs without repeats, and without those that lie within another.
func Outermost(dirs []string) []string {
	return slices.DeleteFunc(distinct(slices.Clone(dirs)), func(p string) bool {
		return slices.ContainsFunc(dirs, func(outer string) bool { return p != outer && Within(p, outer) })
	})
}
