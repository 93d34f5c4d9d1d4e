package software

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
)

// This file works out what ranks get by the prefix, what is left on storage, and the flags that would cover that.

// These are the reasons for leaving a directory that ranks may never look in.
const (
	onSearchPath = "on a search path"
	builtIn      = "only for R or Open MPI, which load their parts by a path that is built in"
)

// leave notes that ranks will read dir from storage.
func (f *finder) leave(dir, why string) {
	if !f.isInPlace(dir) && f.serves(dir) {
		f.Left, f.wanted = append(f.Left, Note{dir, why}), append(f.wanted, dir)
	}
}

func (f *finder) noteWhatIsLeft() {
	m, p := f.spec.Relocation(), f.program
	own, _ := m.EnvironmentOf(p)
	var environments []string
	for _, e := range m.Environments {
		isIn := func(p job.Program) bool { its, ok := m.EnvironmentOf(p); return ok && its.Real == e.Real }
		switch {
		case slices.ContainsFunc(f.programs, isIn):
			f.noteRelocated("the environment of the ranks' program", e.Dirs...)
		case f.Steps:
			f.noteRelocated("for each step whose program is in it, except shell scripts and installers", e.Dirs...)
		default:
			continue
		}
		environments = append(environments, e.Dirs...)
	}
	ranks, where := p, "where the command or a search path leads into it"
	if f.PrefixOnly && f.hasLaterCommands() {
		ranks, where = job.Program{File: "any"}, "where a step's command or search path leads into it, except for shell scripts and installers"
	}
	for _, t := range m.Trees {
		if m.Relocates(t.Path, ranks) {
			f.noteRelocated(where, t.Real)
		}
	}

	for _, file := range f.code() {
		cached := m.Relocates(file, p) || job.WithinAny(file, own.Dirs) || f.isMarkedCode(file) || f.WorkDirCached && job.Within(file, f.WorkDir)
		if !cached && !p.Installer {
			f.leave(filepath.Dir(file), fmt.Sprintf("it holds %q", filepath.Base(file)))
		}
	}
	for _, variable := range job.SearchPaths {
		for _, dir := range f.paths(variable) {
			// A rank finds its program there through the cache, and condabin holds only conda itself.
			found := variable == "PATH" && (job.WithinAny(dir, environments) || filepath.Base(dir) == "condabin") || variable == "PYTHONUSERBASE"
			switch {
			case found || p.Installer || f.OnlyNamed && !job.WithinAny(dir, f.Named):
			case f.isMarkedEntry(variable, dir) || f.holdsOnlySelf(dir):
			case variable == "PYTHONPATH" && f.isRelative(dir) && !job.WithinAny(dir, m.Saved):
				if f.serves(dir) { // no flag would help
					f.Left = append(f.Left, Note{dir, "PYTHONPATH names it by a relative path; --software covers only a full one"})
				}
			case !m.Relocates(dir, ranks):
				f.leave(dir, onSearchPath)
			}
		}
	}
	// Python looks for the module of -m in the working directory, which stays real.
	if top, _, _ := strings.Cut(p.Module, "."); top != "" && !f.WorkDirCached && f.serves(f.WorkDir) {
		f.ImportsWorkDir = f.has(f.WorkDir, top+".py", top+"/__init__.py")
	}
	f.Left = slices.DeleteFunc(f.Left, func(n Note) bool { return f.isInPlace(n.Dir) })
	for _, n := range f.Left {
		if !job.Within(f.realPath(n.Dir), f.WorkDir) || f.isEnvironment(filepath.Dir(n.Dir)) {
			f.LeftOutside = job.Outermost(append(f.LeftOutside, n.Dir))
		}
	}
	f.Cover = f.cover(slices.DeleteFunc(f.wanted, f.isInPlace))
}

// holdsOnlySelf reports whether dir has nothing but treecache, which each node gets a copy of.
func (f *finder) holdsOnlySelf(dir string) bool {
	return f.realPath(dir) == filepath.Dir(f.Self) && f.serves(dir) && len(f.list(dir)) == 1
}

// isRelative reports whether PYTHONPATH leads to dir on storage, by way of the working directory.
func (f *finder) isRelative(dir string) bool {
	return !f.WorkDirCached && slices.ContainsFunc(f.entriesFor(f.program, "PYTHONPATH"), func(entry string) bool {
		return entry != "" && !filepath.IsAbs(entry) && job.Absolute(f.WorkDir, entry) == dir
	})
}

func (f *finder) noteRelocated(why string, dirs ...string) {
	for _, dir := range dirs {
		f.Relocated = append(f.Relocated, Note{f.realPath(dir), why})
	}
}

// mayBeWritten returns the paths that a suggested flag must leave writable, given that the job only reads dirs.
func (f *finder) mayBeWritten(dirs []string) []string {
	written := slices.Clone(f.written)
	for i, word := range f.Command { // any other path may be output
		path := word[strings.Index(word, "=")+1:]
		if i > max(f.program.At, f.program.Script) && filepath.IsAbs(path) && !job.WithinAny(path, slices.Concat(dirs, f.spec.Paths, f.spec.Preloads)) {
			written = append(written, filepath.Clean(path))
		}
	}
	return written
}

// cover returns a few directories that hold all of dirs, and nothing that the job is known to write.
func (f *finder) cover(dirs []string) (cover []string) {
	const mostApart = 3
	written := f.mayBeWritten(dirs)
	// Directories are grouped by the highest one above them that the job only reads.
	var ceilings []string
	groups := map[string][]string{}
	for _, dir := range dirs {
		if dir = f.installationOf(dir); job.Within(f.realPath(dir), f.WorkDir) && f.serves(f.WorkDir) && f.WorkDir != "/" && !job.WithinAny(f.WorkDir, f.Named) && !f.isEnvironment(dir) {
			cover = append(cover, f.WorkDir)
			continue
		}
		ceiling := f.realPath(dir)
		for up := filepath.Dir(ceiling); !f.IsMountPoint(ceiling) && f.Shared(up) && !job.Holds(up, written...); up = filepath.Dir(up) {
			ceiling = up
		}
		ceilings, groups[ceiling] = append(ceilings, ceiling), append(groups[ceiling], dir)
	}
	for _, ceiling := range ceilings {
		switch group := job.Outermost(groups[ceiling]); {
		case f.IsMountPoint(ceiling):
			cover = append(cover, ceiling)
		case len(group) <= mostApart:
			cover = append(cover, group...)
		default:
			common := f.realPath(group[0])
			for slices.ContainsFunc(group, func(dir string) bool { return !job.Within(f.realPath(dir), common) }) {
				common = filepath.Dir(common)
			}
			cover = append(cover, common)
		}
	}
	// What lies in the working directory is treated differently when it is named for itself.
	outside := job.Outermost(slices.DeleteFunc(slices.Clone(cover), func(dir string) bool { return job.Within(f.WorkDir, f.realPath(dir)) }))
	cover = slices.Concat(job.Outermost(slices.DeleteFunc(cover, func(dir string) bool { return !job.Within(f.WorkDir, f.realPath(dir)) })), outside)
	return slices.DeleteFunc(cover, func(dir string) bool { return slices.Contains(f.Named, dir) })
}

var isInstalledDir = namedOneOf("bin sbin lib lib64 libexec include share etc man doc docs examples cmake .spack easybuild")

// installationOf returns the installation that a directory of code belongs to, or else that directory.
// A group's directory may have programs too, but beside its members' output.
func (f *finder) installationOf(dir string) string {
	for part := dir; part != "/"; part = filepath.Dir(part) {
		if top := filepath.Dir(part); isCodeDir(part) && f.serves(top) && !job.Holds(top, f.written...) &&
			(f.isEnvironment(top) || !slices.ContainsFunc(f.subdirectories(top), func(sub string) bool { return !isInstalledDir(sub) })) {
			return top
		}
	}
	if mode, exists := f.Layout.Mode(dir); exists && !mode.IsDir() {
		return filepath.Dir(dir)
	}
	return dir
}
