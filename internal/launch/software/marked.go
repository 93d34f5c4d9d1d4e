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
