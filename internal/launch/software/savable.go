package software

import (
	"slices"

	"kestrel.example/treecache/internal/job"
)

// Savable returns the real paths of those live environments of the job that are wanted, and hold only what
// was installed. A saved snapshot of any other would freeze the user's own code, input or output.
func (f Found) Savable(wanted func(dir string) bool) (dirs []string) {
	for _, e := range f.spec.Environments {
		for _, dir := range e.Dirs {
			if wanted(dir) && dir == f.realPath(dir) && !f.spec.Saved(dir) && f.isEnvironment(dir) && !f.holdsOwnWork(dir) {
				dirs = append(dirs, dir)
			}
		}
	}
	return dirs
}

// SavableInput returns the real paths of the live directories that are named as input and wanted. It leaves
// out any that holds the job's software, script or working directory, or that seems to be under development.
func (f Found) SavableInput(wanted func(dir string) bool) (dirs []string) {
	own := slices.Concat(f.spec.Software, f.spec.Snapshots, []string{f.realPath(f.WorkDir)})
	if script := job.Script(f.Command); script != "" {
		own = append(own, f.realPath(job.Absolute(f.WorkDir, script)))
	}
	for _, dir := range slices.Concat(f.spec.Paths, f.spec.Preloads) {
		if dir = f.realPath(dir); wanted(dir) && !f.spec.Saved(dir) && !job.Holds(dir, own...) && !f.has(dir, ".git", "src") && !f.isEnvironment(dir) {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

func (f Found) holdsOwnWork(env string) bool {
	own := slices.Concat(f.spec.Paths, f.spec.Preloads)
	if script := job.Script(f.Command); script != "" {
		own = append(own, job.Absolute(f.WorkDir, script))
	}
	return f.has(env, ".git", "src") || // where pip keeps editable checkouts
		slices.ContainsFunc(own, func(path string) bool {
			path = f.realPath(path)
			return path != env && job.Within(path, env) && !job.WithinAny(path, []string{env + "/bin", env + "/lib"})
		})
}
