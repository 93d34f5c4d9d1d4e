package job

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// This file finds where a command would read live storage in place of a snapshot that only the prefix serves.

// WithPrefix puts prefix before each plain path in a variable that leads into one of m.Saved.
// A relative one is made absolute, unless the rank works in that tree.
func (m Relocation) WithPrefix(word, workDir, prefix string) string {
	return m.withPrefix(word, workDir, prefix, func(path string) bool { return !WithinAny(path, m.Except) })
}

// ArgumentWithPrefix is WithPrefix for an argument of p's.
func (m Relocation) ArgumentWithPrefix(word, workDir, prefix string, p Program) string {
	return m.withPrefix(word, workDir, prefix, func(path string) bool { return m.Relocates(path, p) })
}

func (m Relocation) withPrefix(word, workDir, prefix string, relocates func(path string) bool) string {
	var out strings.Builder
	done := 0
	for _, at := range plainPaths(word, workDir, slices.Concat(m.Saved, m.Except)) {
		path := word[at.start:at.end]
		clean, dots := Spelled(workDir, path), FromWorkDir.FindString(path)
		enters := func(tree string) bool { return Within(clean, tree) && (dots == "" || !Within(workDir, tree)) }
		if !slices.ContainsFunc(m.Saved, enters) || !relocates(clean) {
			continue
		}
		if dots != "" {
			path = strings.TrimSuffix(filepath.Join(workDir, dots), "/") + "/" + path[len(dots):]
		}
		out.WriteString(word[done:at.start] + prefix + m.Entrance(path))
		done = at.end
	}
	return out.String() + word[done:]
}

// mayMatchIn reports whether a clean path is a pattern that dir, or something in it, may match.
func mayMatchIn(pattern, dir string) bool {
	names, depth := strings.Split(pattern, "/"), strings.Count(dir, "/")+1
	matches, _ := filepath.Match(strings.Join(names[:min(depth, len(names))], "/"), dir) // a bad pattern matches nothing
	return matches
}

// MissedBy returns the first path of a rank that leads into one of m.Saved and will not gain the prefix, and that tree.
// It looks at the working directory, the command, whose program is p, and the variables. Any of them may have the PrefixMark.
func (m Relocation) MissedBy(command, environ []string, p Program, workDir string) (path, tree string) {
	treeAt := func(path string) string {
		if strings.Contains(path, PrefixMark) || !filepath.IsAbs(path) && !filepath.IsAbs(workDir) {
			return ""
		}
		hasSlash := strings.Contains(path, "/") // a bare * is seldom meant for files
		path = Absolute(workDir, path)
		for _, resolved := range []string{ResolvedAsFarAsItExists(filepath.Dir(path)), ResolvedAsFarAsItExists(path)} { // a venv's Python is a link out of it
			if at := slices.IndexFunc(m.Saved, func(dir string) bool { return Within(resolved, dir) || hasSlash && mayMatchIn(resolved, dir) }); at >= 0 {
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
		switch {
		case i < p.At, strings.Contains(word, PrefixMark) && (i == p.At || i == p.Script):
		case p.File != "" && i == p.At:
			if !inEnvironment || p.Interpreter != "" {
				unlessRelocated(p.File, p.File)
			}
		case p.Script > 0 && i == p.Script:
			unlessRelocated(word, filepath.Join("/", Absolute(strings.TrimPrefix(workDir, PrefixMark), word)))
		default:
			paths = append(paths, PathsIn(m.ArgumentWithPrefix(word, workDir, PrefixMark, p), workDir, m.Saved)...)
		}
	}
	environ = slices.Concat(environ, command[:p.At])
	for _, setting := range UsersSettings(environ) { // only the launcher follows their symlinks, since they are many
		for _, path := range PathsIn(m.WithPrefix(setting, workDir, PrefixMark), workDir, m.Saved) {
			if full := SpelledFrom(workDir, path); WithinAny(full, m.Saved) && !WithinAny(full, m.Except) {
				paths = append(paths, path)
			}
		}
	}
	for _, name := range SearchPaths {
		for _, dir := range filepath.SplitList(Getenv(environ, name)) {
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
		return MissesSaved(path, tree)
	}
	return nil
}

// MissesSaved returns the error for a path that leads to a saved tree's live files.
func MissesSaved(path, tree string) error {
	return fmt.Errorf("%q leads to live storage, since only the prefix serves the snapshot of %q; give its full path with %s before it", path, tree, PrefixMark)
}

// MarkedFor undoes Fill.
func MarkedFor(words []string, prefix string) (marked []string) {
	for _, word := range words {
		marked = append(marked, strings.NewReplacer(prefix+ScriptsDir, PrefixMark, prefix, PrefixMark).Replace(word))
	}
	return marked
}
