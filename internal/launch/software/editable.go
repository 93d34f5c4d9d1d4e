package software

import (
	"cmp"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"kestrel.example/treecache/internal/job"
)

// This file deals with editable installs, by which Python imports the user's code from its ordinary path.

// addFrozenEditables deals with those that lead from the frozen environment to frozen code, whichever program the ranks begin with.
func (f *finder) addFrozenEditables() {
	for _, top := range f.spec.FrozenEnvironment {
		for _, lib := range f.pythonLibraries(top) {
			for _, e := range f.list(lib + "/site-packages") {
				file := filepath.Join(lib, "site-packages", e.Name)
				for _, dir := range f.addedPaths(file) {
					if filepath.IsAbs(dir) && job.WithinAny(f.realPath(dir), f.spec.FrozenCode) {
						f.addEditable(dir, file)
					}
				}
			}
		}
	}
	for _, dir := range f.Layout.Hooked { // such a hook may come before all that the prefix can give
		if !f.place(dir, "an editable install's import hook names it") {
			f.unserved = fmt.Errorf("an editable install's import hook would load %q from live storage, since the ranks work there. "+
				"Start them in another directory, or install that package without -e and submit again", dir)
		}
	}
}

// addEditable deals with a path that a file in site-packages names. That is a package or a module, or else a directory of them.
func (f *finder) addEditable(dir, file string) {
	const why = "an editable install"
	isPackage := strings.HasSuffix(file, ".py")
	renamed := isPackage && !strings.Contains(f.Head(file), fmt.Sprintf("'%s': '%s'", filepath.Base(dir), dir))
	if isPackage && !f.serves(dir) && f.has(filepath.Dir(dir), filepath.Base(dir)+".py") {
		dir, isPackage = filepath.Dir(dir), false
	}
	if !f.serves(dir) || !f.firstVisit("editable", dir) {
		return
	}
	searched, resolved := dir, f.realPath(dir)
	if isPackage {
		searched = filepath.Dir(dir)
	}
	mayAdd, hidden := (f.PrefixOnly || job.Within(f.WorkDir, resolved)) && !renamed && f.mayImport(f.realPath(searched)), ""
	if mayAdd {
		hidden = f.namesake(f.realPath(searched), filepath.Dir(file))
	}
	if mayAdd && hidden == "" {
		if !slices.Contains(f.spec.Editable, f.realPath(searched)) {
			f.spec.Editable = append(f.spec.Editable, f.realPath(searched))
		}
		if !f.PrefixOnly { // for a child that is started without the variable
			f.place(resolved, why)
		}
		return
	}
	export := fmt.Sprintf("export PYTHONPATH=%s${PYTHONPATH:+:$PYTHONPATH}", shellescape.Quote(searched))
	if hidden != "" {
		export += fmt.Sprintf(" (your %q would then hide another module of that name; if the job needs that one, rename yours and submit again instead)", hidden)
	}
	switch path, first := f.paths("PYTHONPATH"), f.searchesFirst(searched); {
	case slices.Contains(path, dir) || slices.Contains(path, searched): // Python finds it there first
	case !job.WithinAny(resolved, f.Named):
		f.leave(dir, why)
	case first && f.PrefixOnly && hidden == "":
	case !first && job.Within(f.WorkDir, resolved) && f.Layout.IsFrozen(dir):
		f.unserved = cmp.Or(f.unserved, fmt.Errorf("an editable install would load %q from live storage, since the ranks work there; to have the frozen code, first: %s", dir, export))
	case f.PrefixOnly:
		f.place(resolved, fmt.Sprintf("%s, which the prefix serves only after: %s", why, export))
	default:
		f.place(resolved, why)
	}
}

// ignoresVariables matches the options of Python's that have it ignore PYTHONPATH.
var ignoresVariables = regexp.MustCompile(`^-[bBdiOPqsSuv]*[EI]`)

// mayImport reports whether PYTHONPATH can lead ranks to the frozen dir.
func (f *finder) mayImport(dir string) bool {
	p := f.program
	options := append([]string{p.Option}, f.Command[p.At:max(p.At, p.Script)]...)
	return job.WithinAny(dir, f.spec.FrozenCode) && !f.isInPlace(dir) && !slices.ContainsFunc(options, ignoresVariables.MatchString)
}

// searchesFirst reports whether Python begins by looking in dir under the prefix, as it does beside its script.
func (f *finder) searchesFirst(dir string) bool {
	if p := f.program; p.Script > 0 {
		return filepath.Dir(f.realPath(job.Absolute(f.WorkDir, f.Command[p.Script]))) == f.realPath(dir)
	}
	return f.WorkDirCached && f.program.Module != "" && f.WorkDir == f.realPath(dir) ||
		f.program.Interpreter != "" && !f.program.Shell && filepath.Dir(f.realPath(f.program.File)) == f.realPath(dir)
}
