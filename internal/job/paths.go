package job

import (
	"path/filepath"
	"slices"
	"strings"
)

// Absolute returns the clean form of a path, which may be relative to dir.
func Absolute(dir, path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(dir, path)
}

// Within reports whether path is dir or lies below it. Both must be clean.
func Within(path, dir string) bool {
	return path == dir || strings.HasPrefix(path, strings.TrimSuffix(dir, "/")+"/")
}

// WithinAny reports whether path is within one of dirs.
func WithinAny(path string, dirs []string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return Within(path, dir) })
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
