package mountns

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/supervisor/resident"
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
	if _, err := os.Lstat(link(dir, "mnt")); errors.Is(err, fs.ErrNotExist) {
		return command, environ, nil
	}
	nsenter, err := exec.LookPath("/usr/bin/nsenter")
	if err != nil {
		return nil, nil, fmt.Errorf("--in-place needs nsenter, from util-linux: %w", err)
	}
	self, err := resident.Executable()
	if err != nil {
		return nil, nil, err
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
	return append(append(wrapped, "--", self, EnterCommand, cwd), command...), env, nil
}

// Enter runs in the namespace. It finds the working directory again, so that it
// too is seen through the cache, and returns the command's environment.
func Enter(cwd string) (environ []string, err error) {
	for _, setting := range os.Environ() {
		environ = append(environ, strings.TrimPrefix(setting, heldBack))
	}
	return environ, os.Chdir(cwd)
}
