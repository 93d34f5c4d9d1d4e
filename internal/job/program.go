package job

import (
	"cmp"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// ExecWrappers are the programs that run the rest of their command line.
var ExecWrappers = strings.Fields("env timeout time nice ionice nohup setsid stdbuf taskset numactl prlimit")

const shells = `(ba|da|a|k|mk|z|c|tc|fi)?sh`

var (
	shell = regexp.MustCompile(`(^|/)` + shells + `$`)
	// installer matches the programs, and the modules of `python -m`, that write to an environment or record its path.
	installer = regexp.MustCompile(`(^|/)(pip|pipx|ensurepip|uv|uvx|conda|mamba|micromamba|poetry|pdm|pixi|venv|virtualenv|cmake|meson)[\d.]*$`)
	// shellLine is the first line of a shell script.
	shellLine = regexp.MustCompile(`^#!.*[/ ]` + shells + `\s`)
	// interpreterLine matches a script's interpreter and its one argument. Where the path might
	// be too long for the kernel, or has a space, pip and conda have the shell start it.
	interpreterLine = regexp.MustCompile(`^#!(?:/bin/sh\n'''exec')?[ \t]*(?:["'](/[^"'\\\n]+)["']|(/[^\s"'\\]+))(?:[ \t]+([\w.-]+))?[ \t]*(?:"\$0" "\$@".*)?\n`)
	// sbangLine matches how Spack starts a script whose #! line is too long. That line comes second, as a comment of the script's language.
	sbangLine = regexp.MustCompile(`^#![^\n]*[/ ]sbang\n(?:#|--|//)!`)
	// skipsToOwnLine matches the interpreters that obey a first line which does not name them, unless they are given -x.
	skipsToOwnLine = regexp.MustCompile(`/(perl|ruby)[\d.]*$`)
)

// A Program is what a rank's command line, and its program's #! line, say about what it runs.
// The launcher and each rank work it out in the same way.
type Program struct {
	// At is the index of the word that names the program, and File is its absolute path.
	// File is "" if the program cannot be told, and then so is all the rest.
	At   int
	File string
	// Interpreter is the absolute path that File's #! line leads to, and Option what that line gives it.
	Interpreter, Option string
	// ByPrefix says that the line names Interpreter under an installation's prefix.
	ByPrefix bool
	// Direct says that the kernel starts Interpreter itself, with no env or shell in between.
	Direct bool
	// Script is the index of the word that the program interprets, or 0. Module is that of `python -m`.
	Script int
	Module string
	// Shell says that it is a shell or a shell script. Those edit search paths, as by
	// `module unload`, and would not recognize an entry that has the prefix.
	Shell bool
	// Installer says that it must see its environment as it is on storage.
	Installer bool
}

// Files is how Inspect looks at absolute paths.
type Files interface {
	// CanRun reports whether file is a regular file that can be executed.
	CanRun(file string) bool
	// Head returns the start of a file, or "".
	Head(file string) string
	// Readlink is as os.Readlink.
	Readlink(file string) (string, error)
}

// Inspect describes a command that starts in workDir.
func Inspect(command, environ []string, workDir string, files Files) Program {
	// The program is the first word or, after a wrapper such as env, the first other one that can be run.
	search, wrapper := programSearch{files, workDir, Getenv(environ, "PATH")}, ""
	for at, word := range command {
		switch searchPath, setsPath := strings.CutPrefix(word, "PATH="); {
		case slices.Contains(ExecWrappers, filepath.Base(word)):
			wrapper = filepath.Base(word)
		case at == 0: // srun and mpiexec also look in the working directory
			file := search.find(word)
			if file == "" && !strings.Contains(word, "/") {
				file = search.find("./" + word)
			}
			return search.describe(command, 0, file)
		case setsPath:
			search.path = searchPath
		case wrapper == "env" && strings.HasPrefix(word, "-") && !unsetsOther(command[at:]):
			return Program{} // names may then mean other files
		case !strings.HasPrefix(word, "-") && !strings.Contains(word, "="):
			if file := search.find(word); file != "" {
				return search.describe(command, at, file)
			}
		}
	}
	return Program{}
}

// unsetsOther reports whether env's next option does no more than unset a variable other than PATH.
func unsetsOther(options []string) bool {
	name, ok := strings.CutPrefix(options[0], "--unset=")
	if options[0] == "-u" && len(options) > 1 {
		name, ok = options[1], true
	}
	return ok && name != "PATH"
}

// A programSearch finds programs as execvp does.
type programSearch struct {
	Files
	workDir, path string
}

func (s programSearch) find(name string) string {
	dirs := []string{"."}
	if !strings.Contains(name, "/") {
		dirs = filepath.SplitList(s.path)
	}
	for _, dir := range dirs {
		file := name
		if !filepath.IsAbs(name) {
			file = cmp.Or(dir, ".") + "/" + name
		}
		if file = Locate(s.workDir, file, s.Readlink); file != "" && s.CanRun(file) {
			return file
		}
	}
	return ""
}

func (s programSearch) describe(command []string, at int, file string) Program {
	if file == "" {
		return Program{}
	}
	p, head := Program{At: at, File: file}, s.Head(file)
	if p.Interpreter, p.Option = InterpreterOf(head); filepath.Base(p.Interpreter) == "env" {
		p.Interpreter, p.Option = s.find(p.Option), ""
	} else {
		p.Direct = p.Interpreter != "" && !shellLine.MatchString(head)
		p.Interpreter, p.ByPrefix = CutSitePrefix(p.Interpreter)
	}
	// The shell also runs text that has no #! line.
	bareText := head != "" && !strings.HasPrefix(head, "#!") && !strings.ContainsRune(head, 0)
	p.Shell = bareText || shell.MatchString(file) || shell.MatchString(p.Interpreter) || p.Interpreter == "" && shellLine.MatchString(head)
	script, module := operand(command[at:])
	if script > 0 {
		p.Script = at + script
	}
	p.Module, p.Installer = module, installer.MatchString(file) || installer.MatchString(module)
	return p
}

// Runs returns the file that the kernel starts for p.
func (p Program) Runs() string { return cmp.Or(p.Interpreter, p.File) }

// InterpreterOf returns what the #! line at the head of a script names, or "".
func InterpreterOf(head string) (path, argument string) {
	if first := sbangLine.FindString(head); first != "" {
		if path, argument = InterpreterOf("#!" + head[len(first):]); skipsToOwnLine.MatchString(path) {
			argument = "-x"
		}
		return path, argument
	}
	if line := interpreterLine.FindStringSubmatch(head); line != nil {
		return line[1] + line[2], line[3]
	}
	return "", ""
}

// Head returns the start of a file: enough for a #! line, a pyvenv.cfg or a .pth file.
func Head(file io.ReaderAt) string {
	text := make([]byte, 64<<10)
	n, _ := file.ReadAt(text, 0) // most are shorter
	return string(text[:n])
}

// Getenv returns the value that the last of settings for name gives it.
func Getenv(settings []string, name string) (value string) {
	for _, setting := range settings {
		if rest, ok := strings.CutPrefix(setting, name+"="); ok {
			value = rest
		}
	}
	return value
}
