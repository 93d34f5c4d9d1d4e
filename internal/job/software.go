package job

import (
	"slices"
	"strings"
)

// ScriptsDir is the directory below the prefix that starts the scripts of moved trees.
const ScriptsDir = "/.treecache-scripts"

// WrittenVariables name directories that programs write in, often beside what they read.
var WrittenVariables = strings.Fields(`PWD OLDPWD HOME TMPDIR XDG_CACHE_HOME XDG_DATA_HOME XDG_STATE_HOME JULIA_DEPOT_PATH
	JULIA_PROJECT HF_HOME HF_DATASETS_CACHE HF_HUB_CACHE TORCH_HOME TORCH_EXTENSIONS_DIR TRITON_CACHE_DIR NUMBA_CACHE_DIR
	PYTHONPYCACHEPREFIX MPLCONFIGDIR CONDA_PKGS_DIRS`)

// Moved returns the trees that ranks reach by the prefix with no help from the user:
// the job's software and saved snapshots, unless they are served in place.
func (s *Spec) Moved() []string {
	if len(s.InPlace) > 0 {
		return nil
	}
	return slices.Concat(s.Software, s.SavedDirs, s.Aliases)
}

// Within reports whether path is dir or lies below it. Both must be clean.
func Within(path, dir string) bool {
	return path == dir || strings.HasPrefix(path, strings.TrimSuffix(dir, "/")+"/")
}

// WithinAny reports whether path is within one of dirs.
func WithinAny(path string, dirs []string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return Within(path, dir) })
}

// Outermost returns dirs without repeats, and without those that lie within another.
func Outermost(dirs []string) []string {
	return slices.DeleteFunc(distinct(slices.Clone(dirs)), func(p string) bool {
		return slices.ContainsFunc(dirs, func(outer string) bool { return p != outer && Within(p, outer) })
	})
}
