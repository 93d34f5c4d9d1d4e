package software

// This file is for the software that `treecache submit` freezes.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
)

// Installation returns the real directories that a launch would cache for the environment at top: its own, and those of a venv's base.
func Installation(top string) ([]string, error) {
	mounts, err := storage.ReadMounts()
	if err != nil {
		return nil, err
	}
	files := storage.NewPlanner(storage.Config{Skew: job.DefaultSkew, MaxFetches: job.DefaultMaxFetches})
	defer files.Close()
	workDir, _ := os.Getwd() // with none, nothing is written there
	top, _ = job.CutSitePrefix(top)
	f := &finder{written: []string{realPath(workDir), os.Getenv("HOME")}}
	f.spec, f.Files, f.Shared = new(job.Spec), files, Servable(mounts)
	if !f.isEnvironment(top) {
		return nil, fmt.Errorf("the active environment %q is no conda environment or venv", top)
	}
	dirs := f.codeDirs(realPath(top), true)
	_, bases := f.venvConfig(top)
	for _, base := range bases {
		dirs = append(dirs, f.codeDirs(realPath(base), f.isEnvironment(base))...)
	}
	return job.Outermost(dirs), nil
}

// Servable returns a Search's Shared. Where "/" itself is shared, the system's own directories are left alone.
func Servable(mounts storage.Mounts) func(path string) bool {
	return func(path string) bool {
		point, shared := mounts.Shared(path)
		return shared && point != "/" && mounts.CheckServed(path, true) == nil
	}
}

// CheckWorkDir refuses ranks that would get the user's frozen code from their working directory, which is live.
func (f Found) CheckWorkDir() error {
	if f.WorkDirCached {
		return nil
	}
	return f.Installed.checkWorkDir(f.finder.typed, f.finder.program, f.WorkDir)
}

func (all Installed) checkWorkDir(s Search, p job.Program, workDir string) error {
	var searched []string
	if p.ReadsCodeFromWorkDir() {
		searched = []string{workDir}
	}
	for _, entry := range s.entriesFor(p, "PYTHONPATH") {
		if !filepath.IsAbs(job.Fill([]string{entry}, "")[0]) {
			searched = append(searched, filepath.Join(workDir, entry))
		}
	}
	for _, dir := range searched {
		if slices.ContainsFunc(all.FrozenCode, func(code string) bool { return job.Within(dir, code) || job.Within(code, dir) }) {
			return fmt.Errorf(`the ranks would load code from %q by a relative path, which leads to live files and not to the frozen ones. `+
				`Run a script by its name, with only full paths in PYTHONPATH, or start ranks in the cache: srun --chdir='%s'"$PWD" (then give output a full path)`, dir, job.PrefixMark)
		}
	}
	return nil
}

// Unfrozen returns a Python or an environment that ranks will run and that is not frozen, or "".
func (f Found) Unfrozen() string {
	var used []string
	if runs := f.finder.program.Runs(); strings.HasPrefix(filepath.Base(runs), "python") || runs != "" && EnvironmentOf(runs) != "" {
		used = []string{realPath(filepath.Dir(runs))}
	}
	for _, e := range f.spec.Environments {
		used = append(used, e.Real+"/bin")
	}
	for _, bin := range used {
		if !f.spec.Saved(bin) {
			return filepath.Dir(bin)
		}
	}
	return ""
}
