package software

// This file keeps frozen binaries from loading a library that has changed on storage.

import (
	"fmt"
	"path/filepath"
	"slices"

	"al.essio.dev/pkg/shellescape"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/outline"
)

// barLoaders keeps ranks from each binary that would load a changed library, so that only a job which uses one fails.
// It leaves the other libraries that are not in place to CheckLibraries.
func (f *finder) barLoaders() {
	f.spec.Barred, f.Installed.Layout.Libraries = map[string]string{}, nil
	for _, l := range f.Layout.Libraries {
		switch {
		case f.isInPlace(l.Path):
		case l.HasChanged():
			for _, binary := range slices.DeleteFunc(slices.Clone(l.Loaders), func(path string) bool { return !f.Layout.IsFrozen(path) }) {
				f.spec.Barred[binary] = f.Installed.changed(l, "this binary").Error()
			}
		default:
			f.Installed.Layout.Libraries = append(f.Installed.Layout.Libraries, l)
		}
	}
}

// CheckLibraries returns an error if a library that a frozen binary loads by its ordinary path has changed since the launch.
func (all Installed) CheckLibraries() error {
	if at := slices.IndexFunc(all.Layout.Libraries, outline.Library.HasChanged); at >= 0 {
		return all.changed(all.Layout.Libraries[at], "a frozen binary that ranks may use")
	}
	return nil
}

func (all Installed) changed(l outline.Library, loader string) error {
	dir := filepath.Dir(all.Layout.Resolve(l.Path))
	if at := slices.IndexFunc(all.Layout.Dirs, func(top string) bool { return job.Within(dir, top) && !slices.Contains(all.FrozenCode, top) }); at >= 0 {
		dir = all.Layout.Dirs[at]
	}
	return fmt.Errorf("%q has changed since the job was submitted, and %s loads it from live storage, as by an RPATH; to freeze that path too, add --in-place %s, which makes it read-only",
		l.Path, loader, shellescape.Quote(dir))
}
