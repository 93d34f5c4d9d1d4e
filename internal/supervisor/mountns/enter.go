package mountns

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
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
	return !errors.Is(err, fs.ErrNotExist) && Finder([]job.Dir{dir})("/proc/self") < 0
}

// Finder returns a function that tells in which of the nodes' namespaces a process is, given its directory in /proc, or else gives -1.
func Finder(nodes []job.Dir) func(procDir string) int {
	names, owners := make([]string, len(nodes)), make([]string, len(nodes))
	for i, dir := range nodes {
		names[i], _ = os.Readlink(link(dir, "name")) // it may have none
		owners[i], _ = os.Readlink(link(dir, "mnt")) // the namespace process, which is no rank
	}
	return func(procDir string) int {
		its, err := os.Readlink(procDir + "/ns/mnt")
		if err != nil || slices.Contains(owners, procDir+"/ns/mnt") {
			return -1
		}
		return slices.Index(names, its)
	}
}

// Enter runs in the namespace. It finds the working directory again, so that it
// too is seen through the cache, and returns the command's environment.
func Enter(cwd string) (environ []string, err error) {
	for _, setting := range os.Environ() {
		environ = append(environ, strings.TrimPrefix(setting, heldBack))
	}
	return environ, os.Chdir(cwd)
}
