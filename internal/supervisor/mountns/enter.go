package mountns

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
)

// EnterCommand is the subcommand that must call Enter with its arguments.
const EnterCommand = "enter-in-place"

// heldBack hides the dynamic loader's variables from nsenter, which starts
// outside the namespace and would search shared storage for its libraries.
const heldBack = "TREECACHE_HELD_"

// Wrap returns the command line and environment that run command in the
// namespace of the node in dir, or those that it was given if there is none.
//
// Only a process with one thread can join a user namespace, and no Go program is
// one. So nsenter joins, and then Enter becomes the command. It is one process
// throughout, and keeps its descriptors and CPU binding.
func Wrap(dir job.Dir, command, environ []string) (wrapped, env []string, err error) {
	if !MustEnter(dir) {
		return command, environ, nil
	}
	if err := checkStepMounts(dir); err != nil {
		return nil, nil, fmt.Errorf("this rank was not started: %w", err)
	}
	cwd, err := syscall.Getwd() // unlike os.Getwd, it asks storage nothing
	if err != nil {
		return nil, nil, fmt.Errorf("find the working directory: %w", err)
	}
	wrapped = []string{nsenter, "--mount=" + link(dir, "mnt")}
	if _, err := os.Lstat(link(dir, "user")); err == nil {
		wrapped = append(wrapped, "--user="+link(dir, "user"), "--preserve-credentials")
	}
	for _, setting := range environ {
		if strings.HasPrefix(setting, "LD_") {
			setting = heldBack + setting
		}
		env = append(env, setting)
	}
	return append(append(wrapped, "--", link(dir, "exe"), EnterCommand, cwd), command...), env, nil
}

// MustEnter reports whether the node in dir has a namespace that this process is not in.
func MustEnter(dir job.Dir) bool {
	_, err := os.Lstat(link(dir, "mnt"))
	return !errors.Is(err, fs.ErrNotExist) && !Holds(dir, "/proc/self")
}

// Holds reports whether the process that procDir describes is a rank in the namespace of the
// node in dir. It only reads links, since a caller inside the namespace, such as a script's
// mpirun, may not follow them.
func Holds(dir job.Dir, procDir string) bool {
	name, err := os.Readlink(link(dir, "name"))
	if err != nil {
		return false
	}
	owner, _ := os.Readlink(link(dir, "mnt")) // the namespace process, which is no rank
	its, _ := os.Readlink(procDir + "/ns/mnt")
	return its == name && procDir+"/ns/mnt" != owner
}

// Enter runs in the namespace. It finds the working directory again, so that it
// too is seen through the cache, and returns the command's environment.
func Enter(cwd string) (environ []string, err error) {
	for _, setting := range os.Environ() {
		environ = append(environ, strings.TrimPrefix(setting, heldBack))
	}
	return environ, os.Chdir(cwd)
}
