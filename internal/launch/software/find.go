// Package software finds the trees of shared storage that hold a job's software,
// and whether ranks can reach them by the prefix alone.
package software

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/root/storage"
)

// A Search says where to look.
type Search struct {
	// Command and Environ are what ranks will run with, in the directory WorkDir.
	Command, Environ []string
	WorkDir          string
	// Named are the trees that the user has named. With OnlyNamed, only they and
	// what they lead to are found.
	Named     []string
	OnlyNamed bool
	// ReadOnly are real paths that the user serves in place by name, even if the job works there.
	ReadOnly []string
	// Shared reports whether a real path is on storage that the job can serve.
	Shared func(path string) bool
	// Files is what the search reads through, so that the job need not read it again.
	Files *storage.Planner
}

// Found is the result of a Search.
type Found struct {
	// Trees are spelled as ranks will reach them.
	Trees []string
	// Tie is a file or directory whose absolute paths need Trees to be served in
	// place, or "" if the prefix will do.
	Tie string
}

type finder struct {
	Search
	Found
	// searched are the directories in search paths, and written those that must stay writable.
	searched, written []string
	// mentioned are the other paths in the command and its environment, which may be output.
	mentioned []string
	seen      map[string]bool
}

// Find reads a few directories and small files of each tree.
func Find(s Search) Found {
	f := &finder{Search: s, seen: map[string]bool{}}
	// `env NAME=value srun ...` sets variables too.
	variables := map[string][]string{}
	for _, setting := range slices.Concat(s.Environ, s.Command) {
		if name, value, ok := strings.Cut(setting, "="); ok {
			variables[name] = slices.DeleteFunc(filepath.SplitList(value), func(p string) bool { return !filepath.IsAbs(p) })
		}
	}
	f.noteWritten(variables)
	programs := slices.Concat(variables["PATH"], variables["LD_LIBRARY_PATH"])
	environments := slices.Concat(variables["CONDA_PREFIX"], variables["VIRTUAL_ENV"], variables["PYTHONHOME"])
	for _, word := range s.Command {
		if bin := filepath.Dir(f.absolute(word)); strings.Contains(word, "bin/") && filepath.Base(bin) == "bin" {
			programs = append(programs, bin)
		}
	}
	f.searched = slices.Concat(programs, variables["PYTHONPATH"])

	for _, dir := range s.Named {
		f.named(f.absolute(dir))
	}
	if !s.OnlyNamed {
		for _, dir := range environments {
			f.installation(filepath.Clean(dir), "")
		}
		for _, dir := range programs {
			f.programs(filepath.Clean(dir))
		}
		for _, dir := range variables["PYTHONPATH"] {
			f.sources(filepath.Clean(dir))
		}
	}
	f.Trees = job.Outermost(f.Trees)
	f.scripts()
	return f.Found
}

func (f *finder) absolute(p string) string {
	if filepath.IsAbs(p) {
		return filepath.Clean(p)
	}
	return filepath.Join(f.WorkDir, p)
}

func (f *finder) noteWritten(variables map[string][]string) {
	f.written = []string{f.WorkDir}
	for _, home := range variables["HOME"] {
		f.written = append(f.written, home+"/.cache", home+"/.julia", home+"/.local/share")
	}
	for name, paths := range variables {
		if slices.Contains(job.WrittenVariables, name) && name != "OLDPWD" {
			for _, p := range paths {
				f.written = append(f.written, p, realPath(p))
			}
		} else if !strings.HasSuffix(name, "PATH") && name != "OLDPWD" {
			f.mentioned = append(f.mentioned, paths...)
		}
	}
	for _, word := range f.Command {
		if strings.Contains(word, "/") && !strings.Contains(word, "=") {
			f.mentioned = append(f.mentioned, f.absolute(word))
		}
	}
}

// visit reports whether dir is one of the job's to look at, and is new in that role.
func (f *finder) visit(role, dir string) bool {
	if f.seen[role+dir] {
		return false
	}
	f.seen[role+dir] = true
	resolved, err := filepath.EvalSymlinks(dir + "/.")
	return err == nil && (f.Shared(resolved) || slices.ContainsFunc(f.Named, func(n string) bool { return job.Within(dir, f.absolute(n)) }))
}

// holds reports whether one of paths lies within dir, under either of its names.
func holds(dir string, paths []string) bool {
	resolved := realPath(dir)
	return slices.ContainsFunc(paths, func(p string) bool {
		return job.Within(filepath.Clean(p), dir) || job.Within(filepath.Clean(p), resolved)
	})
}

func realPath(p string) string {
	if resolved, err := filepath.EvalSymlinks(p); err == nil {
		return resolved
	}
	return p
}

// take adds dir, or if that must stay writable, those of its subdirectories that are code.
func (f *finder) take(dir string, whole bool, code func(dir string) bool) (tookWhole bool) {
	if whole && (!holds(dir, f.written) || job.WithinAny(realPath(dir), f.ReadOnly)) {
		f.Trees = append(f.Trees, dir)
		return true
	}
	for _, sub := range f.subdirectories(dir) {
		if code(sub) {
			f.take(sub, true, code)
		}
	}
	return false
}

func (f *finder) subdirectories(dir string) (dirs []string) {
	for _, e := range f.Files.List(dir) {
		if e.Type == syscall.DT_DIR {
			dirs = append(dirs, filepath.Join(dir, e.Name))
		}
	}
	return dirs
}

func (f *finder) tie(cause string) {
	if f.Tie == "" {
		f.Tie = cause
	}
}

func exists(p string) bool {
	_, err := os.Lstat(p)
	return err == nil
}

func calledOneOf(names string) func(string) bool {
	return func(p string) bool { return slices.Contains(strings.Fields(names), filepath.Base(p)) }
}

var (
	isCodeDir      = calledOneOf("bin sbin lib lib64 libexec")
	isInstalledDir = calledOneOf("bin sbin lib lib64 libexec include share etc man doc docs examples cmake .spack easybuild")
	isOutputDir    = calledOneOf("out output outputs log logs runs results checkpoints wandb build cache tmp data")
)

func isPackage(dir string) bool { return exists(dir + "/__init__.py") }

// named adds a tree that the user has called software.
func (f *finder) named(dir string) {
	if !holds(dir, f.searched) {
		f.tie(dir) // only its own path can lead ranks there
	}
	if !f.take(dir, true, func(sub string) bool { return !isOutputDir(sub) || isPackage(sub) }) {
		f.tie(dir)
	}
	f.installation(dir, "")
}

// programs adds a directory of programs or libraries, and the installation that it is part of.
func (f *finder) programs(dir string) {
	if !f.visit("programs", dir) || job.WithinAny(dir, f.Trees) && !isCodeDir(dir) {
		return
	}
	if top := filepath.Dir(dir); isCodeDir(dir) && f.installation(top, dir) {
		return
	}
	if f.take(dir, true, isCodeDir) {
		f.sample(dir, dir)
	}
}

// installation adds an environment, or what `make install` leaves, and reports whether
// top is one. If part is set, nothing but that directory in it says so.
func (f *finder) installation(top, part string) bool {
	if !f.visit("installation", top) {
		return job.WithinAny(part, f.Trees)
	}
	// Most packages find their files from where they are. These have their paths compiled
	// in or, as Julia does, compile everything again for a new one.
	for _, fixed := range []string{top + "/lib/R", top + "/lib/openmpi", top + "/lib/julia"} {
		if exists(fixed) {
			f.tie(fixed)
		}
	}
	switch {
	case exists(top + "/pyvenv.cfg"):
		f.take(top, true, isCodeDir)
		f.base(top)
	case exists(top + "/conda-meta"):
		f.take(top, true, isCodeDir)
	default:
		// A project's directory has bin and lib too, beside its output.
		subs := f.subdirectories(top)
		plain := len(subs) > 1 && !slices.ContainsFunc(subs, func(sub string) bool { return !isInstalledDir(sub) }) &&
			!slices.ContainsFunc(f.mentioned, func(p string) bool { return holds(top, []string{p}) && !exists(p) })
		f.take(top, plain, isCodeDir)
		for _, code := range []string{"bin", "lib", "lib64"} {
			f.sample(top, filepath.Join(top, code))
		}
	}
	f.editables(top)
	return job.WithinAny(part, f.Trees)
}

// sources adds a directory on Python's path. In a project that also holds output,
// that is only its packages, and so its own path must lead to them.
func (f *finder) sources(dir string) {
	if !f.visit("sources", dir) || job.WithinAny(dir, f.Trees) {
		return
	}
	output := slices.ContainsFunc(f.subdirectories(dir), func(sub string) bool { return isOutputDir(sub) && !isPackage(sub) }) ||
		slices.ContainsFunc(f.mentioned, func(p string) bool {
			if !holds(dir, []string{p}) {
				return false
			}
			info, err := os.Stat(p)
			return err != nil || info.IsDir()
		})
	before := len(f.Trees)
	if !f.take(dir, !output || isPackage(dir), isPackage) && len(f.Trees) > before {
		f.tie(dir)
	}
}
