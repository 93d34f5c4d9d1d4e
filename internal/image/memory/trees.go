package memory

import (
	"slices"

	"kestrel.example/treecache/internal/job"
)

// treesOf returns the trees that name the memory of a job whose live software is in dirs. They are the same whether
// a tree is live or saved, and from whichever project directory it is used, so that all such launches share their traces.
func treesOf(spec *job.Spec, dirs []string) []string {
	all := slices.Sorted(slices.Values(job.Outermost(slices.Concat(dirs, spec.SavedDirs))))
	installed := slices.DeleteFunc(slices.Clone(all), func(dir string) bool {
		return slices.Contains(spec.Trees, job.Tree{Path: dir, Real: dir, Kind: job.Project}) && !spec.Saved(dir) &&
			!slices.ContainsFunc(spec.Environments, func(e job.Environment) bool { return job.Within(e.Real, dir) })
	})
	if len(installed) == 0 {
		return all
	}
	return installed
}
