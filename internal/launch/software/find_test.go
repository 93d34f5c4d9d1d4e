package software

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/testbed/loadertest"
)

// A layout is a job on storage. In each field @ is the top of that storage, and @/sw is a mount point.
type layout struct {
	// A file is NAME, NAME=TEXT, NAME->TARGET, or NAME=elf:RPATH.
	files, environ, command      string
	named, insisted, excluded    string
	steps, prefixOnly, onlyNamed bool
	// saved are directories that have snapshots, and input those of --path.
	saved, input string
	// The rest is what Find must make of it.
	relocated, inPlace, left, cover string
}

const (
	conda   = "conda/conda-meta/history conda/bin/python "
	site    = "conda/lib/python3.12/site-packages/"
	active  = "PATH=@/conda/bin:/usr/bin "
	app     = "app/bin/x app/lib/y app/share/z "
	loaded  = "PATH=@/app/bin:/usr/bin "
	venv    = conda + "v/bin/python v/pyvenv.cfg=home=@/conda/bin "
	project = "work/t.py work/pkg/__init__.py work/figures/x "
	wrapper = "work/go=#!/bin/bash\n "
)

func TestWithNoFlagOnlyTheProgramsEnvironmentIsCached(t *testing.T) {
	check(t, map[string]layout{
		"conda":                     {files: conda + "base/condabin/conda", environ: "PATH=@/conda/bin:@/base/condabin:@/gone", command: "python", relocated: "conda"},
		"by its path":               {files: conda, command: "@/conda/bin/python", relocated: "conda"},
		"by a #! line":              {files: conda + "work/t=#!/usr/bin/env\tpython\n", environ: active, command: "./t", relocated: "conda", left: "work", cover: "work"},
		"excluded":                  {files: conda, environ: active, command: "python", excluded: "@/conda"},
		"not the program's":         {files: conda, environ: active, command: "true", left: "conda/bin", cover: "conda"},
		"behind a wrapper":          {files: conda + wrapper, environ: active, command: "./go python", left: "work conda/bin", cover: "work conda"},
		"for later steps":           {files: conda + wrapper, environ: active, command: "./go", steps: true, relocated: "conda", left: "work", cover: "work"},
		"whatever a script says":    {files: conda + "work/t.py=import\tvenv", environ: active, command: "python t.py --mode eval", relocated: "conda", left: "work", cover: "work"},
		"an installer":              {files: conda, environ: active, command: "python -m venv new"},
		"a venv on a local Python":  {files: "v/bin/python v/pyvenv.cfg=home=/usr/bin", command: "@/v/bin/python", relocated: "v"},
		"a venv on a shared base":   {files: venv, command: "@/v/bin/python", relocated: "v conda"},
		"a venv on a module":        {files: "py/bin/python py/lib/l v/bin/python v/pyvenv.cfg=home=@/py/bin", command: "@/v/bin/python", relocated: "v py/bin py/lib"},
		"a venv that is the work":   {files: "work/bin/python work/lib/l work/pyvenv.cfg=home=/usr/bin", command: "bin/python", relocated: "work/bin work/lib"},
		"R":                         {files: conda + "conda/lib/R/x", environ: active, command: "python", relocated: "conda", left: "conda/lib", cover: "conda"},
		"Rscript":                   {files: conda + "conda/lib/R/x conda/bin/Rscript", environ: active, command: "Rscript", left: "conda", cover: "conda"},
		"Julia":                     {files: conda + "conda/lib/julia/x", environ: active, command: "python", left: "conda", cover: "conda"},
		"a module":                  {files: app, environ: loaded, command: "x", left: "app/bin", cover: "app"},
		"a module beside a thesis":  {files: app + "app/thesis/z", environ: loaded, command: "x", left: "app/bin", cover: "app/bin"},
		"modules on a mount":        {files: "sw/a/bin/x sw/b/lib/y", environ: "PATH=@/sw/a/bin LD_LIBRARY_PATH=@/sw/b/lib", command: "x", left: "sw/a/bin sw/b/lib", cover: "sw"},
		"on a mount with output":    {files: "sw/a/bin/x", environ: "PATH=@/sw/a/bin", command: "x --out=@/sw/out", left: "sw/a/bin", cover: "sw/a"},
		"many modules":              {files: "m/o/a/bin/x m/o/b/bin/x m/o/c/bin/x m/o/d/bin/x", environ: "PATH=@/m/o/a/bin:@/m/o/b/bin:@/m/o/c/bin:@/m/o/d/bin", command: "x", left: "m/o/a/bin m/o/b/bin m/o/c/bin m/o/d/bin", cover: "m/o"},
		"an RPATH":                  {files: "work/x=elf:@/dep/lib dep/lib/y", command: "./x", left: "work dep/lib", cover: "work dep"},
		"source on PYTHONPATH":      {files: conda + "src/p/__init__.py", environ: active, command: "env PYTHONPATH=@/src python", relocated: "conda", left: "src", cover: "src"},
		"pip --user":                {files: conda + "home/.local/lib/python3.12/site-packages/m.py", environ: active + "HOME=@/home", command: "python", relocated: "conda", left: "home/.local/lib", cover: "home/.local/lib"},
		"an editable install":       {files: conda + project + site + "a.pth=@/work", environ: active, command: "python", relocated: "conda", left: "work", cover: "work"},
		"an editable with a finder": {files: conda + site + "__editable___p_finder.py=MAPPING={'p':'@/repo/p'} repo/p/__init__.py", environ: active, command: "python", relocated: "conda", left: "repo/p", cover: "repo/p"},
		"a relative .pth":           {files: conda + project + site + "a.pth=../../../../work", environ: active, command: "python", left: "conda", cover: "work conda"},
		"a symlink to source":       {files: conda + project + site + "pkg->@/work/pkg", environ: active, command: "python", left: "conda", cover: "work conda"},
	})
}

func TestANamedTreeGoesInPlaceWhereThePrefixIsNotEnough(t *testing.T) {
	check(t, map[string]layout{
		"a module":                {files: app, environ: loaded, command: "x", named: "@/app", relocated: "app"},
		"in a shell":              {files: app, environ: loaded, command: "bash -c x", named: "@/app", inPlace: "app"},
		"behind a wrapper":        {files: app + wrapper, environ: loaded, command: "timeout -s KILL 9 ./go x", named: "@/app @/work", relocated: "work", inPlace: "app"},
		"for unknown steps":       {files: app, environ: loaded, steps: true, named: "@/app", inPlace: "app"},
		"a mount point":           {files: "sw/a/bin/x", environ: "PATH=@/sw/a/bin", command: "x", named: "@/sw", inPlace: "sw"},
		"an environment on it":    {files: "sw/e/conda-meta/h sw/e/bin/python", command: "@/sw/e/bin/python", named: "@/sw", inPlace: "sw"},
		"nothing leads there":     {files: app, command: "true", named: "@/app", inPlace: "app"},
		"an RPATH":                {files: app + "app/bin/x=elf:@/app/lib", environ: loaded, command: "x", named: "@/app", inPlace: "app"},
		"an RPATH in any layout":  {files: "app/py/p/q/ext.so=elf:@/app/deps/x app/deps/x/y", environ: "PYTHONPATH=@/app/py", command: "/bin/true", named: "@/app", inPlace: "app"},
		"an RPATH of the user's":  {files: app + "work/x=elf:@/app/lib", environ: loaded, command: "./x", named: "@/app @/work", relocated: "work", inPlace: "app"},
		"RPATHs to other trees":   {files: app + "app/bin/x=elf:@/b/lib b/lib/libdep.so=elf:@/c/x c/x/y", environ: loaded, command: "x", named: "@/app", relocated: "app", inPlace: "b/lib c/x"},
		"a Spack view":            {files: "view/bin/x->@/opt/a/bin/x opt/a/bin/x", environ: "PATH=@/view/bin", command: "x", named: "@/view", inPlace: "view opt/a/bin"},
		"R":                       {files: conda + "conda/lib/R/x", environ: active, command: "python", named: "@/conda", inPlace: "conda"},
		"an environment":          {files: venv, environ: "PATH=@/v/bin", command: "python", named: "@/v", relocated: "v conda"},
		"a venv takes its base":   {files: venv, environ: "PATH=@/v/bin:/usr/bin", command: "bash", named: "@/v", inPlace: "v conda"},
		"as with --in-place":      {files: venv, environ: "PATH=@/v/bin", command: "python", insisted: "@/v", inPlace: "v conda"},
		"input takes no software": {files: venv + "data/x", environ: "PATH=@/v/bin", command: "python", insisted: "@/data", relocated: "v conda", inPlace: "data"},
		"pip --user":              {files: "home/.local/lib/python3.12/site-packages/m.py", environ: "HOME=@/home", command: "/bin/true", named: "@/home/.local", relocated: "home/.local"},
		"a project":               {files: conda + project, environ: active, command: "python t.py --out=@/work/figures", named: "@/work", relocated: "work conda"},
		"an editable project":     {files: conda + project + site + "a.pth=@/work", environ: active, command: "python", named: "@/work", relocated: "work conda", inPlace: "work/pkg"},
		"on PYTHONPATH too":       {files: conda + project + site + "a.pth=@/work", environ: active + "PYTHONPATH=@/work", command: "python", named: "@/work", relocated: "work conda"},
		"a venv in a project, behind a wrapper": {
			files: wrapper + "work/v/bin/python work/v/pyvenv.cfg=", environ: "PATH=@/work/v/bin", command: "./go python", named: "@/work", relocated: "work", left: "work/v/bin", cover: "work/v",
		},
	})
}

// Whatever is then in place is what the refusal tells the user to give to --in-place.
func TestByThePrefixAloneATreeIsServedOrItsNeedIsNamed(t *testing.T) {
	const module, data = "sw/a/bin/x ", conda + "data/a near->@/data work/here->@/data "
	const onMount, editable = "PATH=@/sw/a/bin LD_LIBRARY_PATH=@/sw/a/lib", conda + project + "work/src/p/__init__.py " + site + "a.pth="
	for name, c := range map[string]layout{
		"a mount point":               {files: module + "sw/a/lib/y", environ: onMount, command: "x", named: "@/sw", relocated: "sw"},
		"with an RPATH":               {files: module + "sw/a/lib/y.so=elf:@/sw/a/lib", environ: onMount, command: "x", named: "@/sw", inPlace: "sw"},
		"behind a wrapper":            {files: app + wrapper, environ: loaded, command: "./go x", named: "@/app", inPlace: "app"},
		"nothing leads there":         {files: app, command: "/bin/true", named: "@/app", inPlace: "app"},
		"only the mark leads there":   {files: app, command: "/bin/sh -c {treecache}@/app/bin/x", named: "@/app"},
		"for later steps":             {files: app, environ: loaded, steps: true, named: "@/app", inPlace: "app"},
		"for a plan":                  {files: app, environ: loaded, named: "@/app", relocated: "app"},
		"an editable beside a script": {files: editable + "@/work", environ: active, command: "python t.py", named: "@/work", relocated: "work conda"},
		"an editable elsewhere":       {files: editable + "@/work/src", environ: active, command: "python t.py", named: "@/work", relocated: "work conda", inPlace: "work/src"},
		"a saved environment":         {files: conda, environ: active, command: "python", saved: "@/conda", relocated: "conda"},
		"for a script":                {files: conda + wrapper, environ: active, command: "./go", steps: true, saved: "@/conda", relocated: "conda"},
		"for a rank's shell":          {files: conda + wrapper, environ: active, command: "./go", saved: "@/conda", inPlace: "conda"},
		"for an installer":            {files: conda, environ: active, command: "python -m pip list", saved: "@/conda", inPlace: "conda"},
		"with R":                      {files: conda + "conda/lib/R/x", environ: active, command: "python", saved: "@/conda", inPlace: "conda"},
		"a saved project":             {files: conda + project, environ: active, command: "python t.py", saved: "@/work", relocated: "conda", inPlace: "work"},
		"input by the mark":           {files: data, command: "/bin/true --in={treecache}@/data/a", saved: "@/data", relocated: "data"},
		"by its full path":            {files: data, command: "/bin/true @/near/a", saved: "@/data", relocated: "data"},
		"by no path":                  {files: data, command: "/bin/true", saved: "@/data", inPlace: "data"},
		"by a bare word":              {files: data, command: "/bin/true here", saved: "@/data", input: "@/data", inPlace: "data"},
		"by a relative symlink":       {files: data, command: "/bin/true ./here/a", saved: "@/data", input: "@/data", inPlace: "data"},
		"by a project's symlink":      {files: data, command: "/bin/true ./here/a", named: "@/work", saved: "@/data", input: "@/data", inPlace: "data"},
		"moved, by its old path":      {files: data, command: "/bin/true @/near/a", saved: "@/near", relocated: "data"},
		"moved, by a bare word":       {files: data, command: "/bin/true here", saved: "@/near", input: "@/near", inPlace: "data"},
		"by a shell's argument":       {files: data + wrapper, command: "./go @/data", saved: "@/data", input: "@/data", inPlace: "data"},
		"for steps, with no --path":   {files: data, steps: true, saved: "@/data", inPlace: "data"},
		"for steps":                   {files: data, steps: true, saved: "@/data", input: "@/data", relocated: "data"},
	} {
		t.Run(name, func(t *testing.T) {
			c.prefixOnly = true
			top := c.install(t)
			spec, found := c.find(t, top)
			assert.ElementsMatch(t, strings.Fields(c.inPlace), below(top, spec.InPlace), "in place")
			if c.inPlace == "" {
				assert.ElementsMatch(t, strings.Fields(c.relocated), below(top, dirsOf(found.Relocated)), "by the prefix")
			}
		})
	}
}

func TestAStepThatWouldReadASavedTreeLiveIsRefused(t *testing.T) {
	c := layout{files: conda + wrapper + "data/a near->@/data", environ: active, steps: true, saved: "@/conda @/data", input: "@/data", prefixOnly: true}
	top := c.install(t)
	_, found := c.find(t, top)
	for command, missed := range map[string]string{
		"python @/data/a ../data {treecache}@/near/a": "",
		"python @/near/a":              "@/near/a",
		"python --in=../near":          "../near",
		"env PYTHONPATH=@/near python": "@/near",
		"./go":                         "@/conda/bin",

		"python --in=@/data/a,../data/*.txt -I@/data":    "",
		"env A=@/data B=../data SLURM_JOB_NAME=x python": "",
		"python --in=@/data/a,@/near/a":                  "@/near/a",
		"python --set=in=x/../../data/a":                 "x/../../data/a",
		"python @/dat?/*.txt":                            "@/dat?/*.txt",
		"env DATA=@/near/a python":                       "@/near",
		"env DATA=../near python":                        "@/near",
		"env DATA=x/../../data python":                   "x/../../data",
	} {
		err := found.Installed.CheckSaved(Search{Command: words(top, command), Environ: words(top, active), WorkDir: top + "/work"})
		if missed == "" {
			assert.NoError(t, err)
		} else {
			assert.ErrorContains(t, err, words(top, missed)[0]+`" leads to live storage`, command)
		}
	}
}

func TestARelativeEntryOfPYTHONPATHIsLeftOnStorage(t *testing.T) {
	for _, named := range []string{"@/work", ""} {
		c := layout{files: conda + project, environ: active + "PYTHONPATH=pkg", command: "python", named: named}
		top := c.install(t)
		_, found := c.find(t, top)
		assert.Equal(t, []string{"work/pkg"}, below(top, dirsOf(found.Left)))
		assert.Empty(t, found.Cover, "no flag would cache it")
	}
}

func TestAStepLearnsOfPackagesThatWereInstalledSinceTheStart(t *testing.T) {
	c := layout{files: venv + site + "old.py", environ: "PATH=@/v/bin", steps: true}
	top := c.install(t)
	time.Sleep(20 * time.Millisecond) // for the clock that stamps files
	_, found := c.find(t, top)
	assert.Empty(t, found.Installed.Changed())
	for env, want := range map[string]string{"/v": "", "/conda": top + "/conda"} {
		assert.Equal(t, want, found.Installed.Unknown(Search{Command: []string{top + env + "/bin/python"}, Shared: found.Shared}))
	}
	require.NoError(t, os.Mkdir(top+"/"+site+"new-1.dist-info", 0o755))
	assert.Equal(t, []string{top + "/v"}, found.Installed.Changed())
}

func TestAStepLearnsOfTheUsersPackagesBesideAnEnvironmentInPlace(t *testing.T) {
	c := layout{files: conda + "home/x", environ: active + "HOME=@/home", named: "@/conda", steps: true}
	top := c.install(t)
	_, found := c.find(t, top)
	assert.Empty(t, found.Installed.Changed())
	require.NoError(t, os.MkdirAll(top+"/home/.local/lib/python3.12", 0o755))
	assert.Equal(t, []string{top + "/home/.local"}, found.Installed.Changed())
}

func TestASavedTreeGainsThePrefixByEachNameThatRanksAreGiven(t *testing.T) {
	top := layout{files: "p/data/a/x p/out/y scratch->@/p near->@/p/data/a"}.install(t)
	files := storage.NewPlanner(storage.Config{})
	defer files.Close()
	spec := &job.Spec{SavedDirs: words(top, "@/p/data @/p/gone")}
	Find(spec, Search{
		Files: files, Command: words(top, "true --in=@/near/x @/scratch/out"), Environ: words(top, "PYTHONPATH=/x:@/scratch/gone/lib"),
		Shared: func(string) bool { return false }, IsScript: func(bool) bool { return false },
	})
	assert.Equal(t, words(top, "@/p/data @/p/gone @/near @/scratch/gone"), spec.Relocation().Saved)
}

func TestAProjectsDirectoryThatHasAPackagesNameIsPinned(t *testing.T) {
	c := layout{files: conda + project + site + "wandb/__init__.py work/wandb/log", environ: active, command: "python t.py", named: "@/work"}
	top := c.install(t)
	for _, c.onlyNamed = range []bool{false, true} { // an array's task leaves its environment on storage
		spec, _ := c.find(t, top)
		assert.Contains(t, spec.Pins, top+"/work/wandb", "only what is named: %v", c.onlyNamed)
		assert.NotContains(t, spec.Pins, top+"/work/figures")
	}
}

func TestAnExclusionThatCannotTakeEffectIsRefused(t *testing.T) {
	const whole, reached = "is cached whole", "would reach it through the cache"
	const files = "work/out/x work/linked->@/elsewhere elsewhere/x shortcut->@/work data/new/x out/run1/x "
	for name, c := range map[string]struct {
		layout
		want string
	}{
		"in a project":            {layout{command: "python", named: "@/work", excluded: "@/work/out"}, whole},
		"a symlink in a project":  {layout{command: "python", named: "@/work", excluded: "@/shortcut/linked"}, whole},
		"around a project":        {layout{command: "python", named: "@/work", excluded: "@"}, whole},
		"in a tree in place":      {layout{command: "python", insisted: "@/data", excluded: "@/data/new"}, whole},
		"among marked input":      {layout{command: "python {treecache}@/data", excluded: "@/data/new"}, whole},
		"an environment":          {layout{command: "python", excluded: "@/conda"}, ""},
		"a part of one":           {layout{command: "python", excluded: "@/conda/conda-meta"}, whole},
		"beside a project":        {layout{command: "python", named: "@/work", excluded: "@/out"}, reached},
		"below a sibling":         {layout{command: "python", named: "@/work", excluded: "@/out/run1"}, reached},
		"a project's environment": {layout{command: "python", named: "@/work", excluded: "@/conda"}, ""},
		"apart from all code":     {layout{command: "python", excluded: "@/out"}, ""},
		"before unknown steps":    {layout{steps: true, excluded: "@/out"}, "a later step could reach it"},
		"the steps' environment":  {layout{steps: true, excluded: "@/conda"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			c.files, c.environ = files+conda, active
			_, found := c.find(t, c.install(t))
			if c.want == "" {
				assert.NoError(t, found.CheckExclusions())
			} else {
				assert.ErrorContains(t, found.CheckExclusions(), c.want)
			}
		})
	}
}

// check also requires that the flags which a launch suggests leave nothing on storage.
func check(t *testing.T, layouts map[string]layout) {
	for name, c := range layouts {
		t.Run(name, func(t *testing.T) {
			top := c.install(t)
			spec, found := c.find(t, top)
			assert.ElementsMatch(t, strings.Fields(c.relocated), below(top, dirsOf(found.Relocated)), "by the prefix")
			assert.ElementsMatch(t, strings.Fields(c.inPlace), below(top, spec.InPlace), "in place")
			assert.ElementsMatch(t, strings.Fields(c.left), below(top, dirsOf(found.Left)), "left on storage")
			assert.ElementsMatch(t, strings.Fields(c.cover), below(top, found.Cover), "suggested")
			c.named += " " + strings.Join(found.Cover, " ")
			_, found = c.find(t, top)
			assert.Empty(t, found.Left, "left with those flags")
		})
	}
}

func (c layout) install(t *testing.T) (top string) {
	top, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(top+"/work", 0o755))
	for _, file := range words(top, c.files) {
		name, content, hasContent := strings.Cut(file, "=")
		name, target, isLink := strings.Cut(name, "->")
		name = filepath.Join(top, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(name), 0o755))
		if rpath, ok := strings.CutPrefix(content, "elf:"); ok {
			content = string(loadertest.Library(rpath, []string{"libdep.so"}))
		} else if !hasContent {
			content = "\x00"
		}
		if isLink {
			require.NoError(t, os.Symlink(target, name))
		} else {
			require.NoError(t, os.WriteFile(name, []byte(content), 0o755))
		}
	}
	return top
}

func (c layout) find(t *testing.T, top string) (*job.Spec, Found) {
	files := storage.NewPlanner(storage.Config{})
	defer files.Close()
	spec, err := job.Plan(job.Spec{
		Software: words(top, c.named), InPlace: words(top, c.insisted), Excluded: words(top, c.excluded),
		Nodes: make([]job.Address, 1), FanOut: 1, MostTrees: 1, MaxFetches: 1, StorageCalls: 1, Deadline: job.DefaultDeadline,
		Snapshots: words(top, c.saved), Paths: words(top, c.input),
	}, nil, nil, func(dir string) (string, string, error) { return dir + ".snap", dir, nil })
	require.NoError(t, err)
	return spec, Find(spec, Search{
		Files: files, Command: words(top, c.command), Environ: words(top, c.environ), WorkDir: top + "/work", Steps: c.steps,
		OnlyNamed:    c.onlyNamed,
		Shared:       func(p string) bool { return job.Within(p, top) },
		IsMountPoint: func(p string) bool { return p == top+"/sw" },
		IsScript:     func(isShell bool) bool { return c.steps && (isShell || c.command == "") },
		MayPlace:     func(bool) bool { return !c.prefixOnly },
	})
}

func words(top, text string) []string {
	return strings.FieldsFunc(strings.ReplaceAll(text, "@", top), func(r rune) bool { return r == ' ' })
}

func dirsOf(notes []Note) (dirs []string) {
	for _, n := range notes {
		dirs = append(dirs, n.Dir)
	}
	return job.Outermost(dirs)
}

func below(top string, paths []string) (relative []string) {
	for _, p := range paths {
		relative = append(relative, strings.TrimPrefix(p, top+"/"))
	}
	return relative
}
