package image

import (
	"strings"

	"kestrel.example/treecache/internal/job"
)

// HasFile reports whether s has anything but a directory at a path with no symlinks on the way.
func (s *Snapshot) HasFile(path string) bool {
	at, found := 0, job.Within(path, s.Dir())
	for step := range strings.FieldsFuncSeq(strings.TrimPrefix(path, s.Dir()), func(r rune) bool { return r == '/' }) {
		if found = found && s.manifest.Record(at).Entry.IsDir(); found {
			at, found = s.manifest.Child(at, step)
		}
	}
	return found && !s.manifest.Record(at).Entry.IsDir()
}
