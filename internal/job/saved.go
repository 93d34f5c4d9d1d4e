package job

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// This file finds where a command would read live storage in place of a snapshot that only the prefix serves.

// FromWorkDir matches the start of a word that is plainly a path from the working directory. Any other relative word may be no path.
var FromWorkDir = regexp.MustCompile(`^(\.\.?/)+`)

// Spelled returns the absolute path that a word plainly is, or "".
func Spelled(workDir, word string) string {
	switch {
	case filepath.IsAbs(word):
		return filepath.Clean(word)
	case FromWorkDir.MatchString(word):
		return filepath.Join(workDir, word)
	}
	return ""
}

// MissedBy returns the first path of a rank that leads into one of m.Saved and will not gain the prefix, and that tree.
// It looks at the working directory, the command, whose program is p, and the search paths. Any of them may have the PrefixMark.
func (m Relocation) MissedBy(command, environ []string, p Program, workDir string) (path, tree string) {
	treeAt := func(path string) string {
		if strings.Contains(path, PrefixMark) || !filepath.IsAbs(path) && !filepath.IsAbs(workDir) {
			return ""
		}
		path = Absolute(workDir, path)
		for _, resolved := range []string{ResolvedAsFarAsItExists(filepath.Dir(path)), ResolvedAsFarAsItExists(path)} { // a venv's Python is a link out of it
			if at := slices.IndexFunc(m.Saved, func(dir string) bool { return Within(resolved, dir) }); at >= 0 {
				return m.Saved[at]
			}
		}
		return ""
	}
	paths := []string{workDir}
	unlessRelocated := func(path, asSpelled string) {
		if !m.Relocates(asSpelled, p) {
			paths = append(paths, path)
		}
	}
	_, inEnvironment := m.EnvironmentOf(p)
	if p.Interpreter != "" && !inEnvironment && !p.ByPrefix {
		unlessRelocated(p.Interpreter, p.Interpreter)
	}
	for i, word := range command {
		switch value := word[strings.Index(word, "=")+1:]; {
		case strings.Contains(word, PrefixMark), value == "", i < p.At:
		case p.File != "" && i == p.At:
			if !inEnvironment || p.Interpreter != "" {
				unlessRelocated(p.File, p.File)
			}
		case p.Script > 0 && i == p.Script:
			unlessRelocated(word, filepath.Join("/", Absolute(strings.TrimPrefix(workDir, PrefixMark), word)))
		case WithinAny(Spelled(workDir, value), m.Saved):
			unlessRelocated(value, Spelled(workDir, value))
		default:
			paths = append(paths, value)
		}
	}
	for _, name := range SearchPaths {
		for _, dir := range filepath.SplitList(Getenv(slices.Concat(environ, command[:p.At]), name)) {
			if filepath.IsAbs(dir) {
				unlessRelocated(dir, filepath.Clean(dir))
			}
		}
	}
	for _, path := range paths {
		if tree := treeAt(path); tree != "" {
			return path, tree
		}
	}
	return "", ""
}

// CheckSaved returns what MissedBy finds as an error.
func (m Relocation) CheckSaved(command, environ []string, p Program, workDir string) error {
	if path, tree := m.MissedBy(command, environ, p, workDir); path != "" {
		return fmt.Errorf("%q leads to live storage, since only the prefix serves the snapshot of %q; give its full path with %s before it", path, tree, PrefixMark)
	}
	return nil
}

// MarkedFor undoes Fill.
func MarkedFor(words []string, prefix string) (marked []string) {
	for _, word := range words {
		marked = append(marked, strings.NewReplacer(prefix+ScriptsDir, PrefixMark, prefix, PrefixMark).Replace(word))
	}
	return marked
}
