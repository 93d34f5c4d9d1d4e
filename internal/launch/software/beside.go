package software

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
)

// markedPath finds a path after the mark or the prefix's variable.
var markedPath = regexp.MustCompile(`(?:` + regexp.QuoteMeta(job.PrefixMark) + `|` + job.PrefixVariable + `\}?"?)(/[^\s:,;'"]*)`)

// excludeBeside finds the excluded directories that code in a named tree may reach from its own path.
// A walk of input would pass over their symlinks. So it takes only those whose parent holds such a tree, and none among known input.
func (f *finder) excludeBeside() {
	if len(f.Named) == 0 {
		return
	}
	cached := slices.Concat(f.spec.Software, f.spec.Paths, f.spec.Preloads, f.spec.InPlace, f.spec.SavedDirs)
	for _, match := range markedPath.FindAllStringSubmatch(strings.Join(slices.Concat(f.typed.Command, f.typed.Environ), " "), -1) {
		cached = append(cached, match[1])
	}
	for _, dir := range f.spec.Excluded {
		dir = filepath.Join(realPath(filepath.Dir(dir)), filepath.Base(dir))
		overlaps := func(other string) bool {
			other = realPath(other)
			return job.Within(dir, other) || job.Within(other, dir)
		}
		isBeside := func(tree string) bool { return job.Within(tree, filepath.Dir(dir)) }
		if slices.ContainsFunc(f.Named, isBeside) && !slices.ContainsFunc(cached, overlaps) {
			f.spec.ExcludedBeside = append(f.spec.ExcludedBeside, dir)
		}
	}
	f.spec.ExcludedBeside = job.Outermost(f.spec.ExcludedBeside)
	for _, dir := range f.spec.ExcludedBeside {
		f.spec.Pins = append(f.spec.Pins, filepath.Dir(dir))
	}
}
