package software

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
)

// markedPath finds a path after the mark or the prefix's variable.
var markedPath = regexp.MustCompile(`(?:` + regexp.QuoteMeta(job.PrefixMark) + `|` + job.PrefixVariable + `\}?"?)(/[^\s:,;'"]*)`)

// CheckExclusions refuses an --exclude that cannot take effect. That flag only keeps
// Find from choosing a directory: the cache has no holes, so all that is reached through it is cached.
func (f Found) CheckExclusions() error {
	cached := slices.Concat(f.Named, f.spec.Software, f.spec.Paths, f.spec.Preloads, f.spec.InPlace, f.spec.SavedDirs)
	for _, match := range markedPath.FindAllStringSubmatch(strings.Join(slices.Concat(f.finder.typed.Command, f.finder.typed.Environ), " "), -1) {
		cached = append(cached, match[1])
	}
	byPrefix := f.spec.Relocation().Trees
	for _, dir := range f.spec.Excluded {
		name := filepath.Join(f.realPath(filepath.Dir(dir)), filepath.Base(dir)) // which may be a symlink
		for _, other := range cached {
			if resolved := f.realPath(other); job.Within(name, resolved) || job.Within(resolved, name) {
				return fmt.Errorf("--exclude: %q cannot stay uncached, since %q is cached whole; %s", dir, other, insteadOfExcluding)
			}
		}
		switch {
		case f.isEnvironment(dir):
		case len(byPrefix) > 0:
			return fmt.Errorf("--exclude: %q cannot stay uncached, since code in %q would reach it through the cache; %s", dir, byPrefix[0].Path, insteadOfExcluding)
		case f.Script:
			return fmt.Errorf("--exclude: %q cannot stay uncached, since a later step could reach it through the cache; %s", dir, insteadOfExcluding)
		}
	}
	return nil
}

const insteadOfExcluding = "drop --exclude, and have the job write there by a relative or ordinary path, not through __file__ or the prefix"
