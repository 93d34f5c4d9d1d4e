// Package rank runs a user's command on a node.
package rank

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mountns"
)

// Prepare returns the command line and environment that run command as a rank
// of a node. Each of settings is a further NAME=value.
func Prepare(dir job.Dir, node int, command []string, settings ...string) (args, environ []string, err error) {
	settings = append(settings, job.PrefixVariable+"="+dir.Mount(), "TREECACHE_NODE="+strconv.Itoa(node))
	environ = slices.DeleteFunc(os.Environ(), func(old string) bool {
		name, _, _ := strings.Cut(old, "=")
		return slices.ContainsFunc(settings, func(s string) bool { return strings.HasPrefix(s, name+"=") })
	})
	return mountns.Wrap(dir, command, append(environ, settings...))
}

// A StartError is a command that could not be run.
type StartError struct {
	Command string
	Err     error
}

func (e *StartError) Error() string { return fmt.Sprintf("cannot run %q: %v", e.Command, e.Err) }

// Code returns the exit status that a shell gives for e.
func (e *StartError) Code() int {
	if errors.Is(e.Err, exec.ErrNotFound) || errors.Is(e.Err, fs.ErrNotExist) {
		return 127
	}
	return 126
}

// Find looks for a program as a shell does.
func Find(name string) (string, error) {
	path, err := exec.LookPath(name)
	if err != nil && !errors.Is(err, exec.ErrDot) {
		return "", &StartError{name, errors.Unwrap(err)}
	}
	return path, nil
}

// ignored holds the signals that this program was started to ignore, as by
// nohup, noted before it set handlers of its own.
var ignored = slices.DeleteFunc([]os.Signal{syscall.SIGHUP, syscall.SIGINT}, func(s os.Signal) bool { return !signal.Ignored(s) })

// RespectNohup goes back to ignoring hang-ups, if this program was started so.
func RespectNohup() {
	if slices.Contains(ignored, os.Signal(syscall.SIGHUP)) {
		signal.Ignore(syscall.SIGHUP)
	}
}

// Become replaces this program with a command, and returns only if that fails.
func Become(args, environ []string) error {
	path, err := Find(args[0])
	if err != nil {
		return err
	}
	for _, s := range ignored {
		signal.Ignore(s)
	}
	return &StartError{args[0], syscall.Exec(path, args, environ)}
}
