package rank

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
)

// OnStorageVariable lists the environments that have changed since the cache started, and so must not gain the prefix.
const OnStorageVariable = "TREECACHE_ON_STORAGE"

// A relocator puts the prefix before a rank's program, if that lies in one of the job's environments,
// and before its program, script and search paths where --software names them. It reads through the
// prefix wherever it can, since each operation on storage is one for every node.
type relocator struct {
	job.Relocation
	prefix, workDir string
	program         job.Program
	// name is the script's, if the command now begins with its interpreter, and Linux would have named the process after it.
	name string
	// err is a failure of the cache, which must not pass for a missing program.
	err error
}

// relocate returns the command and environment of a rank of the node in dir. If that command would give
// the process another name than the user's command does, it also returns the right one.
func relocate(dir job.Dir, command, environ []string) (_, _ []string, name string, _ error) {
	m := &relocator{prefix: dir.Prefix()}
	relocation, err := os.ReadFile(filepath.Join(m.prefix, job.RankDir, job.RelocationFile))
	if errors.Is(err, fs.ErrNotExist) {
		return command, environ, "", nil
	}
	m.workDir, _ = syscall.Getwd() // unlike os.Getwd, it asks storage nothing
	if err := errors.Join(err, gob.NewDecoder(bytes.NewReader(relocation)).Decode(&m.Relocation)); err != nil {
		return nil, nil, "", err
	}
	if m.SitePrefix && job.WithinAny(m.workDir, m.InPlace) { // it may have been entered before it was covered
		m.err = os.Chdir(m.workDir)
	}
	changed := filepath.SplitList(job.Getenv(environ, OnStorageVariable))
	m.Except, command = append(m.Except, changed...), m.withoutPrefix(command, changed)
	if len(m.Dirs()) > 0 {
		searchPath := "PATH=" + strings.Join(m.plainDirs(job.Getenv(environ, "PATH")), ":")
		m.program = job.Inspect(command, []string{searchPath}, m.workDir, m)
		m.program.File = strings.TrimPrefix(m.program.File, m.prefix)
	}
	if err := m.checkSaved(command, environ); err != nil {
		return nil, nil, "", err
	}
	command, environ = m.command(command), m.environ(environ)
	return command, environ, m.name, m.err
}

// checkSaved refuses a rank that would reach a saved tree by its ordinary path, unless its launcher has seen to that.
func (m *relocator) checkSaved(command, environ []string) error {
	switch {
	case len(m.Saved) == 0:
		return nil
	case m.program.File == "": // so nothing gains the prefix
		if _, err := Find(command[0]); err != nil {
			return cmp.Or(m.err, err)
		}
	case !m.Unchecked:
		return nil
	}
	workDir := job.MarkedFor([]string{m.workDir}, m.prefix)[0]
	return m.CheckSaved(job.MarkedFor(command, m.prefix), job.MarkedFor(environ, m.prefix), m.program, workDir)
}

// withoutPrefix takes the prefix off the words that lead into dirs. An outer rank may have passed on its own sys.executable.
func (m *relocator) withoutPrefix(words, dirs []string) []string {
	words = slices.Clone(words)
	for i, word := range words {
		plain, prefixed := strings.CutPrefix(word, m.prefix)
		if plain = strings.TrimPrefix(plain, job.ScriptsDir); prefixed && job.WithinAny(filepath.Clean(plain), dirs) {
			words[i] = plain
		}
	}
	return words
}

// CanRun is for job.Inspect.
func (m *relocator) CanRun(file string) bool {
	mode := m.mode(m.cached(file))
	return mode.IsRegular() && mode&0o111 != 0
}

// Head is for job.Inspect.
func (m *relocator) Head(file string) string {
	f, err := os.Open(m.cached(file))
	if err != nil {
		return ""
	}
	defer f.Close()
	return job.Head(f)
}

// Readlink is for job.Inspect and job.Locate.
func (m *relocator) Readlink(file string) (string, error) {
	if _, named := job.TreeOf(file, m.Trees); named && !job.WithinAny(file, m.Except) {
		if target, err := os.Readlink(m.prefix + file); !errors.Is(err, fs.ErrNotExist) {
			return strings.TrimPrefix(target, m.prefix), err
		}
	}
	return os.Readlink(file)
}

// cached returns the cheapest way to look at a program. Of an environment, only its own programs are
// known to be unchanged: a later one may have been made inside it, as conda does in its base.
func (m *relocator) cached(file string) string {
	_, named := job.TreeOf(file, m.Trees)
	_, installed := m.EnvironmentOf(job.Program{File: file})
	if (named || installed) && !job.WithinAny(file, m.Except) && !m.denies(file) {
		return m.prefix + file
	}
	return file
}

// denies reports whether the cache cannot give a program that storage may still run, such as one that can only be executed.
func (m *relocator) denies(file string) bool {
	return errors.Is(unix.Access(m.prefix+file, unix.R_OK), unix.EACCES)
}

// mode returns a file's mode, or that of a directory if there is no such file.
func (m *relocator) mode(file string) fs.FileMode {
	info, err := os.Stat(file)
	if err == nil {
		return info.Mode()
	}
	cached := job.WithinAny(file, m.InPlace) || job.Within(file, m.prefix)
	if cached && slices.ContainsFunc([]error{syscall.EIO, syscall.ESTALE, syscall.ENOTCONN}, func(e error) bool { return errors.Is(err, e) }) {
		m.err = err
	}
	return fs.ModeDir
}

func (m *relocator) command(words []string) []string {
	p := m.program
	if p.File == "" {
		return words
	}
	words = slices.Clone(words)
	for i, word := range words {
		if i < p.At { // as in `env PYTHONPATH=/src python`
			words[i] = m.setting(word)
		} else if i > p.At {
			words[i] = m.WithPrefix(word, m.workDir, m.prefix, p)
		}
	}
	if p.Script > 0 {
		words[p.Script] = m.code(words[p.Script])
	}
	e, inEnvironment := m.EnvironmentOf(p)
	if inEnvironment = inEnvironment && m.staysIn(e, p.Runs()); !inEnvironment && !p.ByPrefix && !m.Relocates(p.Runs(), p) || m.denies(p.Runs()) {
		if strings.Contains(words[p.At], "/") || m.Relocates(p.File, p) {
			words[p.At] = m.code(m.asExecuted(words[p.At]))
		}
		return words
	}
	program := []string{m.prefix + p.Runs()}
	if e.HasBase {
		program[0] = m.prefix + job.ScriptsDir + p.Runs()
	}
	if p.Interpreter != "" { // the kernel would take it from storage
		script := m.code(m.asExecuted(words[p.At]))
		// After `python -m venv .`, bin holds the user's own scripts too.
		if isProject := e.Real != "" && job.Within(m.workDir, e.Real); !isProject && job.WithinAny(p.File, e.Dirs) && m.staysIn(e, p.File) {
			script = m.prefix + p.File
		}
		program = slices.Concat(program, strings.Fields(p.Option), []string{script})
		if p.Direct && p.At == 0 {
			m.name = filepath.Base(words[0])
		}
	}
	return slices.Replace(words, p.At, p.At+1, program...)
}

// staysIn reports false for a symlink in e that leads elsewhere in the cache, as to the user's own build.
func (m *relocator) staysIn(e job.Environment, file string) bool {
	resolved, _ := filepath.EvalSymlinks(m.prefix + file) // if that fails, so will the rank
	prefix, _ := filepath.EvalSymlinks(m.prefix)
	resolved, cached := strings.CutPrefix(resolved, prefix)
	return !cached || job.WithinAny(resolved, e.Dirs)
}

// asExecuted returns the program's name as a search of PATH would give it to the kernel.
func (m *relocator) asExecuted(name string) string {
	if strings.Contains(name, "/") {
		return name
	}
	return m.program.File
}

// code relocates the name of a program or script, unless that was made after the job's snapshot.
func (m *relocator) code(name string) string {
	if file := job.Locate(m.workDir, name, m.Readlink); m.Relocates(file, m.program) && m.mode(m.prefix+file).IsRegular() && !m.denies(file) {
		return m.prefix + file
	}
	return name
}

// preloaded matches each absolute path in job.PreloadVariable, as its second group.
var preloaded = regexp.MustCompile(`(^|[: ])(/[^: ]*)`)

// setting relocates NAME=value.
func (m *relocator) setting(setting string) string {
	name, value, ok := strings.Cut(setting, "=")
	switch {
	case !ok || name == "PWD":
		return setting
	case name == job.PreloadVariable:
		return name + "=" + preloaded.ReplaceAllStringFunc(m.WithPrefix(value, m.workDir, m.prefix, m.program), func(match string) string {
			parts := preloaded.FindStringSubmatch(match)
			return parts[1] + m.code(parts[2])
		})
	case !slices.Contains(job.SearchPaths, name):
		return name + "=" + m.WithPrefix(value, m.workDir, m.prefix, m.program)
	}
	var dirs []string
	for _, dir := range m.plainDirs(value) {
		if name == "PYTHONPATH" && value != "" && dir == "" && m.RelocatesEmptyEntry(m.workDir, m.program) {
			dir = m.workDir
		}
		// A relative entry follows each process's own directory, and so stays, unless only the prefix leads to what was saved there.
		if absolute := filepath.IsAbs(dir); absolute || name == "PYTHONPATH" && dir != "" && len(m.Saved) > 0 {
			if full := job.Locate(m.workDir, dir, m.Readlink); m.Relocates(full, m.program) && (absolute || job.WithinAny(full, m.Saved)) {
				dir = m.prefix + m.Entrance(full)
			}
		}
		if name == "LD_LIBRARY_PATH" && value != "" {
			dir = m.libraryDir(dir)
		}
		dirs = append(dirs, dir)
	}
	if name == "PYTHONPATH" {
		return m.pythonPath(dirs)
	}
	return name + "=" + strings.Join(dirs, ":")
}

// libraryDir leads a relative entry of the loader's to frozen code. An empty one means the working directory.
func (m *relocator) libraryDir(dir string) string {
	if len(m.FrozenCode) > 0 && job.IsRelativeEntry(dir) {
		if full := job.Locate(m.workDir, dir, m.Readlink); m.Relocates(full, m.program) {
			return m.prefix + full
		}
	}
	return dir
}

// pythonPath returns the setting of PYTHONPATH that has dirs, and then m.Editable.
func (m *relocator) pythonPath(dirs []string) string {
	if slices.Equal(dirs, []string{""}) { // an empty variable has no entries
		dirs = nil
	}
	for _, dir := range m.Editable {
		if !slices.Contains(dirs, m.prefix+dir) {
			dirs = append(dirs, m.prefix+dir)
		}
	}
	return "PYTHONPATH=" + strings.Join(dirs, ":")
}

// plainDirs splits a search path. An outer rank, such as a script that calls srun, may have
// relocated what this one cannot, so that is undone.
func (m *relocator) plainDirs(searchPath string) (dirs []string) {
	for dir := range strings.SplitSeq(searchPath, ":") {
		plain := strings.TrimPrefix(strings.TrimPrefix(dir, m.prefix), job.ScriptsDir)
		if _, ours := job.TreeOf(filepath.Clean(plain), m.Trees); ours {
			dir = plain
		}
		dirs = append(dirs, dir)
	}
	return dirs
}

func (m *relocator) environ(environ []string) []string {
	e, _ := m.EnvironmentOf(m.program)
	added := slices.DeleteFunc(job.Fill(e.Settings, m.prefix), func(setting string) bool {
		base, is := strings.CutPrefix(setting, "PYTHONUSERBASE="+m.prefix)
		return is && job.WithinAny(base, m.Except)
	})
	if len(m.InPlace) > 0 { // each is a mount, at which git would give up its search for the repository
		added = append(added, "GIT_DISCOVERY_ACROSS_FILESYSTEM=1")
	}
	if len(m.InPlace) > 0 || m.Frozen && !m.program.Installer {
		added = append(added, job.NoUserInstall)
	}
	if base := job.Getenv(environ, "HOME") + "/.local"; m.Relocates(base+"/lib", m.program) { // PYTHONUSERBASE's default
		added = append(added, "PYTHONUSERBASE="+m.prefix+base)
	}
	if len(m.Editable) > 0 {
		added = append(added, m.pythonPath(nil))
	}
	typed := environ
	environ = slices.Clone(environ)
	if m.Frozen || len(m.InPlace) > 0 {
		for i, setting := range environ {
			if environ[i] = m.setting(setting); strings.HasPrefix(setting, "PATH=") && !m.SitePrefix {
				environ[i] = withShims(environ[i], m.prefix+job.RankDir, environ)
			}
		}
	}
	if m.SitePrefix {
		environ = withMoved(typed, environ)
	}
	for _, setting := range added {
		if name, _, _ := strings.Cut(setting, "="); !slices.ContainsFunc(environ, named(name)) {
			list := job.AddedVariable + "=" + job.Getenv(environ, job.AddedVariable) + " " + name
			environ = append(slices.DeleteFunc(environ, named(job.AddedVariable)), setting, list)
		}
	}
	return environ
}

// named matches the settings of a variable.
func named(name string) func(setting string) bool {
	return func(setting string) bool { return strings.HasPrefix(setting, name+"=") }
}
