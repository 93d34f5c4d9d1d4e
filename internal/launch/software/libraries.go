package software

import (
	"path/filepath"
	"slices"

	"kestrel.example/treecache/internal/job"
)

// liveLibraries returns the frozen libraries that are loaded by ordinary paths which are not in place.
func (f *finder) liveLibraries() (live []job.Library) {
	libraries := f.Layout.Libraries
	if !f.WorkDirCached {
		libraries = f.Layout.LibrariesFrom(f.WorkDir)
	}
	for _, l := range libraries {
		if f.isInPlace(l.Path) {
			continue
		}
		l.Tree = filepath.Dir(f.Layout.Resolve(l.Path))
		if at := slices.IndexFunc(f.Layout.Dirs, func(top string) bool { return job.Within(l.Tree, top) && !slices.Contains(f.spec.FrozenCode, top) }); at >= 0 {
			l.Tree = f.Layout.Dirs[at]
		}
		live = append(live, l)
	}
	return live
}
