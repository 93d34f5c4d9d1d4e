// Package rank runs a user's command on a node.
package rank

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/supervisor/mountholder"
	"kestrel.example/treecache/internal/supervisor/mountns"
	"kestrel.example/treecache/internal/sys/procfs"
)

// SpawnAgentVariables have Open MPI 4 and 5 put the ranks' wrapper before all that it starts, as for MPI_Comm_spawn. Ranks do not inherit that.
var SpawnAgentVariables = []string{"OMPI_MCA_orte_fork_agent", "PRTE_MCA_odls_base_exec_agent"}

// Prepare returns the command line and environment that run command as a rank
// of a node. Each of settings is a further NAME=value.
func Prepare(dir job.Dir, node int, command []string, settings ...string) (args, environ []string, err error) {
	prefix := dir.Prefix()
	settings = slices.Concat(settings, job.PrefixSettings(prefix), []string{job.NodeVariable + "=" + strconv.Itoa(node)})
	environ = slices.DeleteFunc(os.Environ(), func(old string) bool {
		name, value, _ := strings.Cut(old, "=")
		return slices.Contains(SpawnAgentVariables, name) && strings.Contains(value, " exec --dir ") ||
			slices.ContainsFunc(settings, func(s string) bool { return strings.HasPrefix(s, name+"=") })
	})
	return mountns.Wrap(dir, job.ToPrefix(command, prefix), append(job.ToPrefix(environ, prefix), settings...))
}

// A StartError is a command that could not be run.
type StartError struct {
	Command string
	Err     error
}

func (e *StartError) Error() string { return fmt.Sprint(cannotRun(e.Command), e.Err) }

func cannotRun(command string) string { return fmt.Sprintf("cannot run %q: ", command) }

// Code returns the exit status that a shell gives for e.
func (e *StartError) Code() int {
	if errors.Is(e.Err, exec.ErrNotFound) || errors.Is(e.Err, fs.ErrNotExist) {
		return 127
	}
	return 126
}

// Failed returns the StartError of a command that the kernel refused with err. The
// kernel blames a script for what is wrong with its first line, so it looks there.
func Failed(command string, err error) *StartError {
	if interpreter := interpreterOf(command); interpreter != "" && errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("its interpreter %q: %w", interpreter, syscall.ENOENT)
		if strings.HasSuffix(interpreter, "\r") {
			err = fmt.Errorf("%w; the script has Windows line endings, which dos2unix removes", err)
		}
	}
	return &StartError{command, err}
}

// firstLine returns the start of a file, or "" if it cannot be read.
func firstLine(path string) string {
	f, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer f.Close()
	line, _ := bufio.NewReader(f).ReadSlice('\n')
	return string(line)
}

// interpreterOf returns the program that a script's #! line names, or "".
func interpreterOf(command string) string {
	path, _ := Find(command)
	rest, isScript := strings.CutPrefix(firstLine(path), "#!")
	if words := strings.FieldsFunc(rest, func(r rune) bool { return strings.ContainsRune(" \t\n", r) }); isScript && len(words) > 0 {
		return words[0]
	}
	return ""
}

// Find looks for a program as a shell does.
func Find(name string) (string, error) {
	if !strings.Contains(name, "/") {
		// LookPath would shorten each ".." in PATH by the text, which after a symlink leads elsewhere.
		for _, dir := range filepath.SplitList(os.Getenv("PATH")) {
			if path, err := exec.LookPath(cmp.Or(dir, ".") + "/" + name); err == nil {
				return path, nil
			}
		}
		return "", &StartError{name, exec.ErrNotFound}
	}
	path, err := exec.LookPath(name)
	if err != nil {
		return "", &StartError{name, errors.Unwrap(err)}
	}
	return path, nil
}

// ExecCommand is the subcommand that must call Become with its arguments.
const ExecCommand = "exec-rank"

// Become replaces this program with what Prepare has returned, and returns only if that fails.
// A rank's paths are relocated last, in any namespace, where files look as they will to it.
func Become(args, environ []string) error {
	if slices.Contains(args, mountns.EnterCommand) {
		return Exec(args, environ)
	}
	prefix := job.Getenv(environ, job.PrefixVariable)
	dir, err := nodeAt(prefix)
	if err != nil {
		return err
	}
	if err := enterOwnView(prefix); err != nil {
		return err
	}
	args, environ, name, err := relocate(dir, args, environ)
	if err != nil {
		return err
	}
	if environ, err = withHostShims(prefix, args[0], environ); err != nil {
		return err
	}
	workDir, _ := syscall.Getwd() // unlike os.Getwd, it asks storage nothing
	if err := mountholder.Enrol(dir, procfs.Start{Command: args, Environ: environ, Dir: workDir}); err != nil {
		return err
	}
	if name != "" {
		_ = execAs(prefix, name, args, environ) // Exec explains any failure
	}
	return Exec(args, environ)
}

// enterOwnView is job.ToPrefix for the working directory.
func enterOwnView(prefix string) error {
	workDir, _ := syscall.Getwd() // unlike os.Getwd, it asks storage nothing
	if plain, found := job.CutSitePrefix(workDir); found && prefix != job.SitePrefix {
		return os.Chdir(prefix + plain)
	}
	return nil
}

// nodeAt returns the directory of the node that serves on prefix.
func nodeAt(prefix string) (job.Dir, error) {
	if prefix != job.SitePrefix {
		return job.Dir(filepath.Dir(prefix)), nil
	}
	helper, err := rpc.Ask()
	return job.Dir(helper.Owner), err
}

// asSrunSetting tells Exec, through any namespace, to give the program the path at which it was found as its name.
const asSrunSetting = "TREECACHE_AS_SRUN=1"

// cutAsSrun returns environ without that setting, and reports whether it was there.
func cutAsSrun(environ []string) (rest []string, found bool) {
	rest = slices.DeleteFunc(slices.Clone(environ), func(setting string) bool { return setting == asSrunSetting })
	return rest, len(rest) < len(environ)
}

// AsSrun returns the command and the setting for Prepare that name a program as srun does. A script may rely on that to find its neighbours.
func AsSrun(command []string) (_ []string, setting string) {
	if strings.HasPrefix(command[0], ".") {
		workDir, _ := syscall.Getwd() // unlike os.Getwd, it asks storage nothing
		command = append([]string{workDir + "/" + command[0]}, command[1:]...)
	}
	return command, asSrunSetting
}

// Exec replaces this program with a command, and returns only if that fails. Like
// srun and mpiexec, it looks in the working directory for a program that is not on PATH.
func Exec(args, environ []string) error {
	environ, asSrun := cutAsSrun(environ)
	for _, setting := range environ {
		if name, value, _ := strings.Cut(setting, "="); name == "PATH" {
			_ = os.Setenv(name, value) // for the search
		}
	}
	path, err := Find(args[0])
	if err != nil {
		if here, _ := Find("./" + args[0]); here == "" || filepath.IsAbs(args[0]) {
			return err
		}
		workDir, _ := syscall.Getwd()  // unlike os.Getwd, it asks storage nothing
		path = workDir + "/" + args[0] // a script may rely on that to find its neighbours
	}
	if asSrun {
		args = append([]string{path}, args[1:]...)
	}
	return ExecFile(path, args, environ)
}

// ExecFile is Exec for a program that has been found.
func ExecFile(path string, args, environ []string) error {
	err := syscall.Exec(path, args, environ)
	if errors.Is(err, syscall.ENOEXEC) && !strings.ContainsRune(firstLine(path), 0) {
		// Text with no #! line is a shell script, as it is to execvp.
		err = syscall.Exec("/bin/sh", slices.Concat([]string{"sh", "--", path}, args[1:]), environ)
	}
	if errors.Is(err, syscall.E2BIG) && len(environ) > 0 {
		longest := slices.MaxFunc(environ, func(a, b string) int { return len(a) - len(b) })
		name, _, _ := strings.Cut(longest, "=")
		err = fmt.Errorf("%w: %s has %d bytes; if the prefix has lengthened it, name its software with --in-place", err, name, len(longest))
	}
	return Failed(args[0], err)
}
