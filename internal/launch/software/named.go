package software

import (
	"cmp"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/outline"
	"kestrel.example/treecache/internal/sys/timed"
)

// This file decides which of the trees that --software names go in place.

// classifyNamed gives each named tree its kind, under the name that the user gave and under its real one.
func (f *finder) classifyNamed() {
	named := f.spec.Trees
	f.spec.Trees = nil
	for _, t := range named {
		f.Named = append(f.Named, t.Path, t.Real)
		if job.Within(f.WorkDir, t.Real) {
			t.Kind = job.Project
		} else if t.Kind == job.Named && f.IsMountPoint(t.Real) {
			t.Kind = job.MountPoint
		}
		f.addTree(t.Path, t.Kind)
	}
}

// addTree records a named directory, or a part of one, in place of any earlier record of it.
func (f *finder) addTree(dir string, kind job.Kind) {
	resolved := f.realPath(dir)
	for i, t := range f.spec.Trees {
		if t.Real == resolved {
			f.spec.Trees[i].Kind = kind
		}
	}
	for _, path := range []string{dir, resolved} {
		if !slices.ContainsFunc(f.spec.Trees, func(t job.Tree) bool { return t.Path == path }) {
			f.spec.Trees = append(f.spec.Trees, job.Tree{Path: path, Real: resolved, Kind: kind})
		}
	}
}

// placeNamed puts in place each named tree for which the prefix is not enough, and what its binaries need.
func (f *finder) placeNamed() {
	var examined []job.Tree
	for _, t := range slices.Clone(f.spec.Trees) {
		switch {
		case t.Path != t.Real || t.Kind == job.Project:
		case t.Kind == job.MountPoint && !f.PrefixOnly:
			f.place(t.Real, "a mount point")
		case f.PrefixOnly && f.isOnlyMarked(t):
		default:
			if why := f.whyInPlace(t); why != "" {
				f.place(t.Real, why)
			}
			// A frozen environment is served wherever one that the launch has found would be.
			if !slices.Contains(f.spec.FrozenEnvironment, t.Real) && (!f.isSaved(t) || f.holdsCode(t, f.unmarkedCode())) {
				examined = append(examined, t)
			}
		}
	}
	const mostWrapperWords = 8 // a wrapper's program is one of its first arguments
	for i, word := range f.Command {
		if after := i - f.program.At; after == 0 || f.program.Shell && after > 0 && after <= mostWrapperWords && !strings.ContainsAny(word, " =") && !strings.HasPrefix(word, "-") {
			f.followBinary(job.Inspect([]string{word}, []string{"PATH=" + strings.Join(f.paths("PATH"), ":")}, f.WorkDir, f).File)
		}
	}
	for _, t := range examined {
		f.examineNamed(t)
	}
}

// whyInPlace returns what the command shows to need a tree at its own path, or "".
func (f *finder) whyInPlace(t job.Tree) string {
	saved, frozen := f.isSaved(t), slices.Contains(f.spec.FrozenEnvironment, t.Real)
	hasShell := slices.ContainsFunc(f.programs, func(p job.Program) bool { return p.Shell })
	switch {
	case frozen && (hasShell || slices.ContainsFunc(f.programs, func(p job.Program) bool { return p.Installer })):
		return "what a shell script or an installer starts would run live code, and not what was frozen"
	case frozen: // the job need not use it
		return ""
	case f.PrefixOnly && f.hasLaterCommands() && f.isEnvironment(t.Real):
		return ""
	case f.PrefixOnly && f.Script: // which may edit a file between two steps
		return "its code would find the files beside it as they were at the start"
	case f.PrefixOnly && len(f.Command) == 0:
		if !saved || f.holdsCode(t, f.unmarkedCode()) {
			return "" // each rank's program and search paths gain the prefix
		}
	case f.program.Shell, saved && hasShell:
		return "the ranks' program is a shell script"
	case len(f.Command) == 0:
		return "a step's program may be a shell script"
	case f.holdsCode(t, slices.Concat(f.code(), f.paths(job.SearchPaths...))), saved && f.isGiven(t), f.PrefixOnly && f.isLinkedTo(t):
		return ""
	}
	return "neither the ranks' program nor a search path leads there"
}

// isLinkedTo reports whether t is frozen code that a symlink in another frozen tree leads to. Under the prefix, that stays in the cache.
func (f *finder) isLinkedTo(t job.Tree) bool {
	return slices.Contains(f.spec.FrozenCode, t.Real) && slices.ContainsFunc(f.Layout.Files, func(file outline.File) bool {
		return file.Mode.Type() == fs.ModeSymlink && !job.Within(file.Path, t.Real) && job.Within(f.Layout.Resolve(file.Path), t.Real)
	})
}

// holdsCode reports whether one of paths leads into t, or t has the packages of `pip install --user`.
func (f *finder) holdsCode(t job.Tree, paths []string) bool {
	leadsThere := func(path string) bool {
		holds, _ := timed.Call(memory.Patience(f.spec), func() (bool, error) { // the job may have no need of a path that is stalled
			return job.Within(path, t.Real) || job.Within(f.realPath(filepath.Dir(path)), t.Real) || job.Within(f.realPath(path), t.Real), nil
		})
		return holds
	}
	return slices.ContainsFunc(paths, leadsThere) || leadsThere(f.userBase()+"/lib")
}

// isGiven reports whether an argument or a variable of the user's is a path in the saved tree t, to which a rank will add the prefix.
func (f *finder) isGiven(t job.Tree) bool {
	m := f.spec.Relocation()
	return slices.ContainsFunc(slices.Concat(f.Command, f.Environ), func(word string) bool {
		name, value, _ := strings.Cut(word, "=")
		tree, _ := job.TreeOf(filepath.Join("/", job.Spelled(f.WorkDir, cmp.Or(value, name))), m.Trees)
		return name != "PWD" && name != "OLDPWD" && job.Within(tree.Real, t.Real)
	})
}

// examineNamed looks for a tree's own path in its installations and binaries.
func (f *finder) examineNamed(t job.Tree) {
	dirs := slices.DeleteFunc(f.paths(job.SearchPaths...), func(dir string) bool { return !job.Within(f.realPath(dir), t.Real) })
	for _, sub := range f.subdirectories(t.Real) {
		if isCodeDir(sub) {
			dirs = append(dirs, sub)
		}
	}
	for _, dir := range dirs {
		top := filepath.Dir(dir)
		if isCodeDir(dir) && f.firstVisit("layout", top) && f.hasOwnPath(top) {
			f.needsOwnPath(dir, "its own path is built into R, Julia or Open MPI")
		}
		if !f.isEnvironment(top) { // whose binaries find each other from their own places
			f.sampleBinaries(dir)
		}
	}
	if t.Kind != job.MountPoint && !f.isInPlace(t.Real) && !f.checkBinaries(t.Real) {
		f.needsOwnPath(t.Real, "it is too large to check for binaries that name it")
	}
}

// hasOwnPath reports whether an installation has programs that load their parts by a path which is compiled in.
func (s Search) hasOwnPath(top string) bool { return s.has(top, "lib/R", "lib/julia", "lib/openmpi") }

// needsOwnPath deals with a named directory that ranks will reach by its own path, whatever gains the prefix.
// The whole of its tree goes in place and never gains the prefix, or a library could be loaded twice.
func (f *finder) needsOwnPath(dir, why string) {
	dir = f.realPath(dir)
	if tree, ok := job.TreeOf(dir, f.spec.Trees); ok && !job.Within(f.WorkDir, tree.Real) {
		dir = tree.Real
	}
	if !job.Within(f.WorkDir, dir) {
		f.addTree(dir, job.Fixed)
	}
	f.place(dir, why)
}

// place serves a real directory in place, and reports whether that is all of it. Output must stay
// on storage's own mount, so one that holds the working directory gives only parts.
func (f *finder) place(dir, why string) (whole bool) {
	switch {
	case job.WithinAny(dir, f.spec.InPlace):
	case job.Within(f.WorkDir, dir):
		for _, sub := range f.subdirectories(dir) {
			if isCodeDir(sub) || f.has(sub, "__init__.py") {
				f.place(sub, why)
			}
		}
		if !slices.ContainsFunc(f.Partial, func(n Note) bool { return n.Dir == dir }) {
			f.Partial = append(f.Partial, Note{dir, why})
		}
		return false
	default:
		f.placeWhole(dir, why)
	}
	return true
}

func (f *finder) placeWhole(dir, why string) {
	f.spec.InPlace = job.Outermost(append(f.spec.InPlace, dir))
	f.spec.Software = append(f.spec.Software, dir)
	f.InPlace = append(slices.DeleteFunc(f.InPlace, func(n Note) bool { return job.Within(n.Dir, dir) }), Note{dir, why})
}
