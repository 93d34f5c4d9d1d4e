package software

import (
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
)

// This file works out the paths that every node is sure to look up for itself, and what would spare it that.
// journal/own-lookups.md has the counts behind it.

// Lookups are those paths, some of which may not be on storage, and the changes to a launch that avoid them.
type Lookups struct {
	// Paths have, as their reasons, what the user knows them as.
	Paths []Note
	// Flags are for `treecache run`, besides those of Found.Cover, and Settings for the launcher, as NAME=value.
	Flags, Settings []string
	// Command replaces the ranks' own.
	Command []string
}

// Lookups returns those of the ranks that a launcher starts, but for their working directory. MountOf gives the mount point of a path on storage.
// It asks storage about each directory on PATH, so a launch that is too small to care should not call it.
func (found Found) Lookups(byMPI bool, mountOf func(path string) (point string, shared bool)) Lookups {
	f := found.finder
	l := Lookups{Command: slices.Clone(f.typed.Command)}
	var points []string
	written := slices.DeleteFunc(f.mayBeWritten(nil), func(dir string) bool { return f.realPath(dir) == f.WorkDir }) // which will be cached too
	for _, dir := range f.spec.InPlace {
		l.Paths = append(l.Paths, Note{dir, "the directories above what is cached in place"})
		point, shared := mountOf(dir)
		holds := func(path string) bool { return job.Within(f.Layout.Resolve(path), point) }
		if shared && point != dir && !slices.Contains(points, point) && !slices.ContainsFunc(slices.Concat(written, f.spec.Excluded), holds) {
			points, l.Flags = append(points, point), append(l.Flags, "--in-place", point)
		}
	}
	f.lookUpCode(&l)
	python := strings.HasPrefix(filepath.Base(f.program.Runs()), "python")
	if python && !f.program.Installer {
		f.lookUpPython(&l, points)
	}
	if byMPI || !python {
		f.lookUpOpenMPI(&l, byMPI)
	}
	return l
}

// lookUp adds a path, and reports true, if it leads to uncached storage.
func (f *finder) lookUp(l *Lookups, path, what string) bool {
	path = f.Layout.Resolve(path)
	uncached := filepath.IsAbs(path) && f.Shared(path) && !job.WithinAny(path, f.spec.InPlace) // one with the prefix's mark is not absolute
	if uncached {
		l.Paths = append(l.Paths, Note{path, what})
	}
	return uncached
}

// lookUpCode adds the searches for the ranks' program and its libraries, and the code that Cover would cache.
func (f *finder) lookUpCode(l *Lookups) {
	p, m := f.program, f.spec.Relocation()
	if p.File == "" {
		return
	}
	for _, at := range slices.Compact([]int{0, p.At}) { // the first may be a wrapper such as env
		if strings.Contains(f.Command[at], "/") {
			continue
		}
		missed := false
		for _, dir := range f.paths("PATH") {
			file, marked := filepath.Join(dir, f.Command[at]), f.isMarkedEntry("PATH", dir)
			if f.Layout.CanRun(file) {
				if missed && marked {
					l.Command[at] = job.PrefixMark + file
				} else if missed {
					l.Command[at] = file
				}
				break
			}
			missed = !marked && !m.Relocates(dir, p) && f.lookUp(l, file, "directories on PATH") || missed
		}
	}
	for _, n := range f.Left {
		if n.Why != onSearchPath && n.Why != builtIn || slices.Contains(f.paths("LD_LIBRARY_PATH"), n.Dir) {
			f.lookUp(l, n.Dir, "uncached software that can need thousands more")
		}
	}
}

// lookUpPython adds what any Python reads as it starts. With --software, an environment's Settings see to that, unless it is in one of points.
func (f *finder) lookUpPython(l *Lookups, points []string) {
	e, relocated := f.spec.Relocation().EnvironmentOf(f.program)
	redirect := func(variable, path, what string) {
		seenTo, willBe := job.Getenv(e.Settings, variable) != "", relocated && len(f.Named)+len(f.Cover) > 0 && !job.WithinAny(e.Real, points)
		counted := l
		if seenTo {
			counted = new(Lookups)
		}
		if f.lookUp(counted, path, what) && !willBe && !job.WithinAny(f.realPath(path), points) {
			l.Settings = append(l.Settings, variable+"="+job.PrefixMark+path)
		}
	}
	top := filepath.Dir(filepath.Dir(f.program.Runs()))
	if f.typedSetting("PYTHONNOUSERSITE")+f.typedSetting("PYTHONUSERBASE") == "" && f.typedSetting("HOME") != "" && !slices.Contains(f.isolated, top) {
		redirect("PYTHONUSERBASE", f.typedSetting("HOME")+"/.local", "~/.local")
	}
	if conf := top + "/ssl/openssl.cnf"; f.typedSetting("OPENSSL_CONF") == "" && f.serves(filepath.Dir(conf)) {
		redirect("OPENSSL_CONF", conf, "OpenSSL's settings")
	}
}

// lookUpOpenMPI adds the user's settings for Open MPI, if that is the launcher or is loaded from storage.
func (f *finder) lookUpOpenMPI(l *Lookups, byMPI bool) {
	home := f.typedSetting("HOME")
	if home != "" && slices.ContainsFunc(f.paths("PATH"), func(dir string) bool {
		return (byMPI || f.serves(dir)) && slices.ContainsFunc(job.MPIDaemons, func(name string) bool { return f.Layout.CanRun(dir + "/" + name) })
	}) && f.lookUp(l, home+"/.openmpi", "~/.openmpi") {
		f.lookUp(l, home+"/.pmix", "~/.pmix")
		l.Settings = append(l.Settings, "HOME="+job.PrefixMark+home)
	}
}

// typedSetting returns a variable of the ranks', with any mark.
func (f *finder) typedSetting(name string) string {
	return job.Getenv(slices.Concat(f.typed.Environ, f.typed.Command[:f.program.At]), name)
}
