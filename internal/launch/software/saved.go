package software

import (
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
)

// nameSaved adds the other names by which the command and the variables lead into a saved tree that only the prefix can serve.
func (f *finder) nameSaved() {
	if !slices.ContainsFunc(f.spec.SavedDirs, func(dir string) bool { return !job.WithinAny(dir, f.spec.InPlace) || !f.HasNamespaces() }) {
		return
	}
	for _, word := range slices.Concat(f.Command, f.Environ) {
		for path := range strings.FieldsFuncSeq(word, func(r rune) bool { return r == '=' || r == ':' }) {
			if filepath.IsAbs(path) && !job.WithinAny(path, []string{"/proc", "/dev", job.SitePrefix}) {
				f.followToSaved(filepath.Clean(path))
			}
		}
	}
}

// followToSaved adds the first directory on the way to path that lies in a saved tree.
func (f *finder) followToSaved(path string) {
	typed, resolved := "/", "/"
	for name := range strings.SplitSeq(path[1:], "/") {
		typed, resolved = filepath.Join(typed, name), realPath(filepath.Join(resolved, name))
		if job.WithinAny(resolved, f.spec.SavedDirs) {
			if typed != resolved && f.firstVisit("saved", typed) {
				f.spec.SavedNames = append(f.spec.SavedNames, job.Tree{Path: typed, Real: resolved})
				f.spec.Pins = append(f.spec.Pins, typed)
			}
			return
		}
	}
}
