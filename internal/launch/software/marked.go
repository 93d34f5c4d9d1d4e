package software

import (
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
)

// This file finds what the user has cached by writing job.PrefixMark before it.

// withoutMarks returns s with storage's own paths.
func (s Search) withoutMarks() Search {
	s.Command, s.Environ = job.Fill(s.Command, ""), job.Fill(s.Environ, "")
	return s
}

// isMarkedEntry reports whether a search path leads to dir by the mark.
func (f *finder) isMarkedEntry(variable, dir string) bool {
	return slices.ContainsFunc(f.typed.entriesFor(f.program, variable), func(entry string) bool {
		path, marked := strings.CutPrefix(entry, job.PrefixMark)
		return marked && job.Absolute(f.WorkDir, path) == dir
	})
}

// isMarkedCode reports whether the command leads by the mark to one of the files of f.code.
func (f *finder) isMarkedCode(file string) bool {
	p := f.program
	switch name := f.typed.Command[p.At]; {
	case file == p.Interpreter && p.ByPrefix:
		return true
	case file == p.File && strings.Contains(name, "/"):
		return strings.HasPrefix(name, job.PrefixMark)
	case file == p.File || file == p.Interpreter && !p.Direct:
		return f.isMarkedEntry("PATH", filepath.Dir(file))
	}
	return file != p.Interpreter && strings.HasPrefix(f.typed.Command[p.Script], job.PrefixMark)
}

// unmarkedCode returns the ranks' code and search paths, but for those that have the mark.
func (f *finder) unmarkedCode() []string {
	paths := slices.DeleteFunc(f.code(), f.isMarkedCode)
	for _, variable := range job.SearchPaths {
		paths = append(paths, slices.DeleteFunc(f.paths(variable), func(dir string) bool { return f.isMarkedEntry(variable, dir) })...)
	}
	return paths
}

// isOnlyMarked reports whether the user names t by the prefix, or as input, and no code or search path leads there without it.
func (f *finder) isOnlyMarked(t job.Tree) bool {
	marked := slices.Concat(f.spec.Paths, f.spec.Preloads)
	if f.WorkDirCached {
		marked = append(marked, f.WorkDir)
	}
	for _, word := range slices.Concat(f.typed.Command, f.typed.Environ) {
		if path, whole := strings.CutPrefix(word[strings.Index(word, "=")+1:], job.PrefixMark); whole { // which may have spaces
			marked = append(marked, filepath.Clean(path))
		}
		for _, match := range markedPath.FindAllStringSubmatch(word, -1) {
			marked = append(marked, filepath.Clean(match[1]))
		}
	}
	overlaps := func(path string) bool {
		path = f.Layout.Resolve(path)
		return job.Within(path, t.Real) || job.Within(t.Real, path)
	}
	return slices.ContainsFunc(marked, overlaps) && !f.holdsCode(t, f.unmarkedCode())
}
