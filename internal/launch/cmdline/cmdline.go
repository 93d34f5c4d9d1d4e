// Package cmdline finds the program in an srun or mpiexec command line, so
// that each rank can be started through a wrapper.
package cmdline

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// ErrNoLauncher means that a command is neither srun nor mpiexec.
var ErrNoLauncher = errors.New("the command is not srun, mpiexec or mpirun")

// ErrNoProgram means that a launcher's line starts nothing.
var ErrNoProgram = errors.New("no program follows the options")

// Wrap returns command with wrapper put before each program that it launches.
// It never guesses: an unknown option before a word that may be the program is an error.
func Wrap(command, wrapper []string) ([]string, error) {
	name, _, _ := strings.Cut(filepath.Base(command[0]), ".") // as in mpiexec.hydra
	values, ok := launchers[name]
	if !ok {
		return nil, ErrNoLauncher
	}
	wrapped := []string{command[0]}
	for rest := command[1:]; ; {
		at, err := program(rest, values)
		if err != nil {
			return nil, err
		}
		// A colon starts another program, with options of its own.
		end := len(rest)
		if colon := slices.Index(rest[at:], ":"); colon > 0 {
			end = at + colon + 1
		}
		wrapped = slices.Concat(wrapped, rest[:at], wrapper, rest[at:end])
		rest = rest[end:]
		if len(rest) == 0 {
			return wrapped, nil
		}
	}
}

// Split cuts command before the first program that it launches, or else at its start.
func Split(command []string) (launcher, ranks []string) {
	for i := range command {
		const mark = "\x00" // which no argument can hold
		if wrapped, err := Wrap(command[i:], []string{mark}); err == nil {
			at := i + slices.Index(wrapped, mark)
			return command[:at], command[at:]
		}
	}
	return nil, command
}

// Detaches reports whether command is an srun that returns before its ranks end.
func Detaches(command []string) bool {
	launcher, _ := Split(command)
	isSrun := func(word string) bool { return filepath.Base(word) == "srun" }
	isAsync := func(word string) bool { return strings.HasPrefix(word, "--as") } // options may be cut short, and no other begins so
	at := slices.IndexFunc(launcher, isSrun)
	return at >= 0 && slices.ContainsFunc(launcher[at:], isAsync)
}

// WorkDir returns the directory in which a launcher's options start the ranks, or "".
func WorkDir(launcher []string) (dir string) {
	for i, word := range launcher {
		option, value, joined := strings.Cut(word, "=")
		if slices.Contains(strings.Fields("D chdir wd wdir"), strings.TrimLeft(option, "-")) && option[0] == '-' {
			dir = value
			if !joined && i+1 < len(launcher) {
				dir = launcher[i+1]
			}
		}
	}
	return dir
}

// program returns the index of the first word that is no option or option's value.
func program(words []string, values grammar) (int, error) {
	for i := 0; i < len(words); i++ {
		if !strings.HasPrefix(words[i], "-") {
			return i, nil
		}
		if words[i] == "--" {
			continue
		}
		n, ok := values(words[i], words[min(i+1, len(words)-1)])
		if !ok {
			return 0, fmt.Errorf("the program cannot be found or wrapped after the option %q", words[i])
		}
		i += n
	}
	return 0, ErrNoProgram
}
