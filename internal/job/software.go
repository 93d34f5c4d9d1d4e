package job

import (
	"path/filepath"
	"slices"
	"strings"
)

// ScriptsDir is a directory that the mount adds below the prefix. A venv's interpreter is run
// from there, since its own pyvenv.cfg would lead back to storage.
const ScriptsDir = "/.treecache-scripts"

// NoUserInstall keeps pip from taking a read-only environment as a reason to install in ~/.local.
const NoUserInstall = "PIP_USER=0"

// SearchPaths are the variables that list directories of code. --software relocates no others.
var SearchPaths = strings.Fields("PATH LD_LIBRARY_PATH PYTHONPATH PYTHONHOME PYTHONUSERBASE R_LIBS R_LIBS_USER R_LIBS_SITE PERL5LIB CLASSPATH")

// IsRelativeEntry reports whether an entry of a search path starts from the working directory. Its reader expands a ~ or $ORIGIN.
func IsRelativeEntry(entry string) bool {
	return strings.IndexAny(entry, "/~$") != 0 && !strings.HasPrefix(entry, PrefixMark)
}

// PreloadVariable lists libraries, with colons or spaces between them.
const PreloadVariable = "LD_PRELOAD"

// A Tree is a directory that --software names. To relocate it is to put the prefix before
// a rank's program, script and search paths where they lead into it, which needs no namespace.
type Tree struct {
	// Path is the directory as it was named, and Real the same with no symlinks.
	Path, Real string
	Kind       Kind
}

// A Kind says for which ranks a Tree is relocated, when it is not in place.
type Kind uint8

// The kinds of Tree.
const (
	Named      Kind = iota // for all but shell scripts
	MountPoint             // the same. In place it costs storage nothing, so nothing in it needs the prefix
	Project                // for all. The job works in it, or it is a saved tree that storage no longer has
	Fixed                  // for none, since its own path is built into it
)

// An Environment is conda's or a venv. A rank's program that lies in its bin is run
// from under the prefix, even with no flag, and Python finds its packages from there.
type Environment struct {
	// Path is its top as the command or PATH names it, and Real the same with no symlinks.
	Path, Real string
	// Dirs hold its code and that of a venv's base, by all of their names.
	Dirs []string
	// HasBase says that it is a venv whose base Python the job serves too.
	HasBase bool
	// Settings are variables, as NAME=value, for its programs. Values may hold the PrefixMark.
	Settings []string
}

// A Relocation is what a rank must know to give its own command and environment the prefix.
type Relocation struct {
	Trees        []Tree
	Environments []Environment
	// Except are the directories whose paths never gain the prefix.
	Except []string
	// Saved are the trees of saved snapshots that are not in place. Only the prefix leads
	// to what was saved, so every argument and variable that leads there gains it.
	Saved []string
	// FrozenCode is the Spec's.
	FrozenCode []string
	// InPlace are the directories that ranks see in place, with and without symlinks resolved.
	InPlace []string
	// Editable are the Spec's. They go at the end of PYTHONPATH, under the prefix.
	Editable []string
	// Frozen says that a flag has made software read-only, relocated or not.
	Frozen bool
	// SitePrefix is the Spec's. Paths under that prefix work in later jobs too.
	SitePrefix bool
	// Unchecked says that each rank must call CheckSaved, since no launcher has.
	Unchecked bool
}

// Relocation returns what goes by the prefix. A tree in place does not. An environment inside one still
// does, unless that is a mount point, since the directories on the way to a bind are real storage.
func (s *Spec) Relocation() Relocation {
	m := Relocation{Except: slices.Concat(s.RequiredInPlace, s.Excluded), InPlace: slices.Clone(s.InPlace), Frozen: len(s.Trees)+len(s.SavedDirs) > 0}
	m.FrozenCode = s.FrozenCode
	m.SitePrefix, m.Unchecked = s.SitePrefix, s.File != "" || s.UnknownProgram
	m.Editable = s.Editable
	for _, t := range s.Trees {
		inPlace := WithinAny(t.Real, s.InPlace)
		if inPlace {
			m.InPlace = append(m.InPlace, t.Path)
		}
		if t.Kind == Fixed || t.Kind == MountPoint && inPlace {
			m.Except = append(m.Except, t.Path, t.Real)
		} else if !inPlace {
			m.Trees = append(m.Trees, t)
		}
	}
	for _, dir := range s.SavedWhole() {
		if !WithinAny(dir, s.InPlace) {
			m.Trees, m.Saved = append(m.Trees, Tree{Path: dir, Real: dir}), append(m.Saved, dir)
		}
	}
	for _, name := range s.SavedNames {
		tree, relocated := TreeOf(name.Real, m.Trees)
		name.Kind = tree.Kind
		if WithinAny(name.Real, m.Saved) {
			m.Trees, m.Saved = append(m.Trees, name), append(m.Saved, name.Path)
		} else if relocated && WithinAny(name.Real, s.FrozenCode) && !WithinAny(name.Real, m.Except) {
			m.Trees = append(m.Trees, name)
		}
	}
	m.Environments = slices.DeleteFunc(slices.Clone(s.Environments), func(e Environment) bool { return WithinAny(e.Real, m.Except) })
	return m
}

// EnvironmentOf returns the environment whose programs p is one of, if it may be run from under the prefix.
func (m Relocation) EnvironmentOf(p Program) (e Environment, ok bool) {
	at := slices.IndexFunc(m.Environments, func(e Environment) bool { return e.Path+"/bin" == filepath.Dir(p.Runs()) })
	if at < 0 || p.Shell || p.Installer || WithinAny(p.Runs(), m.Except) {
		return e, false
	}
	return m.Environments[at], true
}

// Relocates reports whether p's code or search paths gain the prefix where they hold a clean path.
func (m Relocation) Relocates(path string, p Program) bool {
	tree, ok := TreeOf(path, m.Trees)
	return ok && !WithinAny(path, m.Except) && (tree.Kind == Project || p.File != "" && !p.Shell && !p.Installer)
}

// StartsInTwin reports whether bin is that of an environment whose snapshot only the prefix serves. Its
// programs are then started from ScriptsDir, where they do not lead back to storage.
func (m Relocation) StartsInTwin(bin string) bool {
	return slices.ContainsFunc(m.Environments, func(e Environment) bool { return e.Path+"/bin" == bin && WithinAny(e.Real+"/bin", m.Saved) })
}

// RelocatesEmptyEntry reports whether an empty entry of PYTHONPATH, as `PYTHONPATH=DIR:$PYTHONPATH` leaves, becomes workDir under the prefix.
func (m Relocation) RelocatesEmptyEntry(workDir string, p Program) bool {
	return WithinAny(workDir, m.FrozenCode) && m.Relocates(workDir, p)
}

// Entrance returns what must follow the prefix in place of an absolute path that is relocated.
func (m Relocation) Entrance(path string) string {
	if clean := filepath.Clean(path); m.StartsInTwin(clean) || m.StartsInTwin(filepath.Dir(clean)) {
		return ScriptsDir + path
	}
	return path
}

// Dirs returns all directories that may be reached by the prefix.
func (m Relocation) Dirs() (dirs []string) {
	for _, t := range m.Trees {
		dirs = append(dirs, t.Path)
	}
	for _, e := range m.Environments {
		dirs = append(dirs, e.Dirs...)
	}
	return dirs
}

// TreeOf returns the innermost of trees that holds a clean path.
func TreeOf(path string, trees []Tree) (inner Tree, ok bool) {
	for _, t := range trees {
		if Within(path, t.Path) && len(t.Path) > len(inner.Path) {
			inner, ok = t, true
		}
	}
	return inner, ok
}
