package cmdline

import (
	"path/filepath"
	"slices"
	"strings"
)

// Surroundings returns what the first program of a command is given, once each env before it has had its way:
// its environment, in which the last setting of a name counts, and the directory that it is moved to, or "".
func Surroundings(command, environ []string) (_ []string, dir string) {
	environ = slices.Clone(environ)
	isEnvs := false // options end at the first other word
	for at, end := 0, FirstProgram(command); at < end; at++ {
		word := command[at]
		value := func(short, long string) (string, bool) {
			if word == short || word == long {
				at++
				return command[at], true
			} else if joined, is := strings.CutPrefix(word, short); is {
				return joined, true
			}
			return strings.CutPrefix(word, long+"=")
		}
		if !strings.HasPrefix(word, "-") {
			if strings.Contains(word, "=") {
				environ = append(environ, word)
			}
			isEnvs = filepath.Base(word) == "env"
		} else if !isEnvs {
			continue
		} else if name, is := value("-u", "--unset"); is {
			environ = slices.DeleteFunc(environ, func(setting string) bool { return strings.HasPrefix(setting, name+"=") })
		} else if next, is := value("-C", "--chdir"); is {
			dir = From(dir, next)
		} else if word == "-" || word == "-i" || word == "--ignore-environment" {
			environ = nil
		}
	}
	return environ, dir
}

// From returns where a change to each of dirs in turn leads, going by their text. An empty one changes nothing.
func From(dirs ...string) (at string) {
	for _, dir := range dirs {
		if at = filepath.Join(at, dir); filepath.IsAbs(dir) {
			at = dir
		}
	}
	return at
}
