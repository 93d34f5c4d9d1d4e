package job

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// This file finds where a command would read live storage in place of a snapshot that only the prefix serves.

// WithPrefix puts prefix before each plain path in an argument or a variable of p's that leads into one of m.Saved.
// A relative one is made absolute, unless the rank works in that tree. What may be a name beside the tree stays, for MissedBy to find.
func (m Relocation) WithPrefix(word, workDir, prefix string, p Program) string {
	var out strings.Builder
	done := 0
	for _, at := range plainPaths(word, workDir, slices.Concat(m.Saved, m.Except)) {
		path := word[at.start:at.end]
		clean, dots := Spelled(workDir, path), FromWorkDir.FindString(path)
		enters := func(tree string) bool { return Within(clean, tree) && (dots == "" || !Within(workDir, tree)) }
		mayBeBeside := !strings.HasSuffix(path, "/") && !WithinAny(filepath.Dir(clean), m.Saved) && !afterName.MatchString(word[at.end:])
		if !slices.ContainsFunc(m.Saved, enters) || !m.Relocates(clean, p) || mayBeBeside {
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
// One that fits any directory's name, such as */*.jpg, counts only if it does match, and fits a hidden name only with a dot.
func mayMatchIn(pattern, dir string) bool {
	names, depth := strings.Split(pattern, "/"), strings.Count(dir, "/")+1
	if matches, _ := filepath.Match(strings.Join(names[:min(depth, len(names))], "/"), dir); !matches { // a bad pattern matches nothing
		return false
	}
	switch name := names[depth-1]; {
	case strings.Trim(name, ".*") != "":
		return true
	case strings.HasPrefix(filepath.Base(dir), ".") && !strings.HasPrefix(name, "."):
		return false
	}
	found, _ := fs.Glob(os.DirFS(dir), cmp.Or(strings.Join(names[depth:], "/"), "."))
	return len(found) > 0
}

// AddsPrefixItself reports whether p is a shell whose command or script names the PrefixVariable.
func (p Program) AddsPrefixItself(command []string, workDir string) bool {
	if !p.Shell {
		return false
	}
	script := p.File
	if p.Script > 0 {
		script = Absolute(strings.TrimPrefix(workDir, PrefixMark), strings.TrimPrefix(command[p.Script], PrefixMark))
	}
	var text []byte
	if info, err := os.Stat(script); err == nil && info.Mode().IsRegular() && info.Size() < longestScript {
		text, _ = os.ReadFile(script) // or else it is taken not to
	}
	return strings.Contains(strings.Join(command, " ")+string(text), PrefixVariable)
}

const longestScript = 1 << 20

// MissedBy returns the first path of a rank that leads into one of m.Saved and will not gain the prefix, and that tree.
// It looks at the working directory, the command, whose program is p, and the variables. Any of them may have the PrefixMark.
func (m Relocation) MissedBy(command, environ []string, p Program, workDir string) (path, tree string) {
	treeAt := func(path string) string {
		if strings.Contains(path, PrefixMark) || !filepath.IsAbs(path) && !filepath.IsAbs(workDir) {
			return ""
		}
		hasSlash := strings.Contains(path, "/") // a bare * is seldom meant for files
		path = Absolute(workDir, path)
		parent, whole := ResolvedAsFarAsItExists(filepath.Dir(path)), ResolvedAsFarAsItExists(path) // a venv's Python is a link out of it
		leads := func(dir string) bool {
			return Within(parent, dir) || Within(whole, dir) || hasSlash && mayMatchIn(whole, dir)
		}
		if at := slices.IndexFunc(m.Saved, leads); at >= 0 {
			return m.Saved[at]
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
		case p.Shell && worksUnderPrefix(word): // so its relative paths start elsewhere
			paths = append(paths, slices.DeleteFunc(PathsIn(word, workDir, m.Saved), func(path string) bool { return !filepath.IsAbs(path) })...)
		case p.File != "" && i == p.At:
			if !inEnvironment || p.Interpreter != "" {
				unlessRelocated(p.File, p.File)
			}
		case p.Script > 0 && i == p.Script:
			unlessRelocated(word, filepath.Join("/", Absolute(strings.TrimPrefix(workDir, PrefixMark), word)))
		default:
			paths = append(paths, PathsIn(m.WithPrefix(word, workDir, PrefixMark, p), workDir, m.Saved)...)
		}
	}
	environ = slices.Concat(environ, command[:p.At])
	if left := m.leftIn(environ, p, workDir); len(left) > 0 && p.File != "" && !p.AddsPrefixItself(command, workDir) {
		paths = append(paths, left...)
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

// leftIn returns the paths into m.Saved that the user's variables keep for p. Only the launcher follows their symlinks, since they are many.
func (m Relocation) leftIn(environ []string, p Program, workDir string) (paths []string) {
	for _, setting := range UsersSettings(environ) {
		for _, path := range PathsIn(m.WithPrefix(setting, workDir, PrefixMark, p), workDir, m.Saved) {
			if full := SpelledFrom(workDir, path); WithinAny(full, m.Saved) && !WithinAny(full, m.Except) {
				paths = append(paths, path)
			}
		}
	}
	return paths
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
