package software

import (
	"debug/elf"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
)

// follow has add take dir, to which an absolute path in file leads. Ranks would
// follow that out of the prefix, so if dir is the job's, file ties it to its place.
func (f *finder) follow(file, dir string, add func(dir string)) {
	if dir = strings.TrimSpace(dir); !filepath.IsAbs(dir) {
		return
	}
	dir = filepath.Clean(dir)
	add(dir)
	if job.WithinAny(dir, f.Trees) || holds(dir, f.Trees) {
		f.tie(file)
	}
}

// base adds the Python that a venv was made from.
func (f *finder) base(venv string) {
	config := venv + "/pyvenv.cfg"
	for line := range strings.Lines(f.head(config)) {
		if key, bin, _ := strings.Cut(line, "="); strings.TrimSpace(key) == "home" {
			f.follow(config, bin, f.programs)
		}
	}
	for _, name := range []string{"python", "python3"} {
		target := f.Files.Target(filepath.Join(venv, "bin", name)) // it may be a copy
		f.follow(config, filepath.Dir(target), f.programs)
	}
}

var (
	// mapping is where setuptools lists the packages of an editable install.
	mapping = regexp.MustCompile(`(?m)^MAPPING\b.*`)
	quoted  = regexp.MustCompile(`'(/[^']*)'`)
	// needsOwnPaths is a command or module that puts an environment's own path on PATH,
	// or that records the paths of its software for use after the job, when the prefix is gone.
	needsOwnPaths = regexp.MustCompile(`(?m)^[^#\n]*((conda|mamba|source) activate|(-m ?|uv |import )venv|virtualenv |cmake |submitit|cpp_extension)`)
	// hooks are the usual .pth files that hold only code.
	hooks = regexp.MustCompile(`^distutils-precedence\.pth$|-nspkg\.pth$`)
)

// editables adds the directories that an environment's packages have put on Python's path.
func (f *finder) editables(env string) {
	for _, lib := range f.subdirectories(env + "/lib") {
		if !strings.HasPrefix(filepath.Base(lib), "python3") {
			continue
		}
		for _, e := range f.Files.List(lib + "/site-packages") {
			var dirs []string
			name, file := e.Name, filepath.Join(lib, "site-packages", e.Name)
			if strings.HasSuffix(name, ".pth") && !hooks.MatchString(name) {
				dirs = strings.Split(f.head(file), "\n")
			} else if strings.HasPrefix(name, "__editable__") && strings.HasSuffix(name, "_finder.py") {
				for _, match := range quoted.FindAllStringSubmatch(mapping.FindString(f.head(file)), -1) {
					dirs = append(dirs, match[1])
				}
			}
			for _, dir := range dirs {
				f.follow(file, dir, f.sources)
			}
		}
	}
}

// sample looks for absolute paths in a few of the programs or libraries in dir, which
// belongs to top. Those that the command names come first.
func (f *finder) sample(top, dir string) {
	const files = 2
	if !job.WithinAny(dir, f.Trees) {
		return
	}
	var named, others []string
	for _, e := range f.Files.List(dir) {
		switch name := e.Name; {
		case slices.ContainsFunc(f.Command, func(word string) bool { return filepath.Base(word) == name }):
			named = append(named, name)
		case e.Type != syscall.DT_DIR && (strings.Contains(name, ".so") || !strings.HasPrefix(filepath.Base(dir), "lib")):
			others = append(others, name)
		}
	}
	for _, name := range append(named, others[:min(len(others), files)]...) {
		file := filepath.Join(dir, name)
		if resolved := realPath(file); !job.Within(resolved, realPath(top)) { // as in a Spack view
			f.follow(file, filepath.Dir(resolved), f.programs)
		}
		text := f.head(file)
		// The mount has a starter for a script that names only its interpreter.
		if _, body, _ := strings.Cut(text, "\n"); strings.HasPrefix(text, "#!") && slices.ContainsFunc(f.Trees, func(tree string) bool {
			return job.Within(tree, top) && strings.Contains(body, tree)
		}) {
			f.tie(file)
		}
		if strings.HasPrefix(text, elf.ELFMAG) {
			for _, dir := range f.runPaths(file) {
				f.follow(file, dir, f.programs)
			}
		}
	}
}

func (f *finder) runPaths(file string) (dirs []string) {
	content, err := f.Files.Open(file)
	if err != nil {
		return nil
	}
	defer content.Close()
	program, err := elf.NewFile(content)
	if err != nil {
		return nil
	}
	for _, tag := range []elf.DynTag{elf.DT_RPATH, elf.DT_RUNPATH} {
		lists, _ := program.DynString(tag) // a static program has none
		dirs = append(dirs, filepath.SplitList(strings.Join(lists, ":"))...)
	}
	return dirs
}

// head returns the start of a regular file, or "".
func (f *finder) head(file string) string {
	content, err := f.Files.Open(file)
	if err != nil {
		return ""
	}
	defer content.Close()
	text := make([]byte, 16<<10) // most are shorter
	n, _ := content.ReadAt(text, 0)
	return string(text[:n])
}

// scripts looks in the command, and the scripts that it names, for a need of the trees' own paths.
func (f *finder) scripts() {
	names := func(text string) bool {
		return slices.ContainsFunc(f.Trees, func(tree string) bool { return strings.Contains(text, tree+"/") })
	}
	if len(f.Trees) == 0 {
		return
	}
	if needsOwnPaths.MatchString(strings.Join(f.Command, " ")) {
		f.tie("the command")
	}
	for i, word := range f.Command {
		switch ext := filepath.Ext(word); {
		case strings.ContainsAny(word, " \n"): // text for a shell, in which no path gains the prefix
			if names(word) {
				f.tie("the command")
			}
		case ext == ".sh" || ext == ".py" || i == 0 && strings.HasPrefix(word, "./"):
			if text := f.head(f.absolute(word)); names(text) || needsOwnPaths.MatchString(text) {
				f.tie(word)
			}
		}
	}
}
