package cmdline

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// These match env's options, which may be joined or cut short.
var (
	envIgnores = regexp.MustCompile(`^-$|^-v*i|^--ignore-e`)
	envUnsets  = regexp.MustCompile(`^(?:-[iv]*u|--u[a-z]*=?)(.*)`)
	envMoves   = regexp.MustCompile(`^(?:-[iv]*C|--c[a-z]*=?)(.*)`)
)

// Surroundings returns what the first program of a command is given, once each env before it has had its way:
// its environment, in which the last setting of a name counts, and the directory that it is moved to, or "".
func Surroundings(command, environ []string) (_ []string, dir string) {
	environ = slices.Clone(environ)
	isEnvs, before := false, "" // options end at the first other word, and an env's last -C counts
	for at, end := 0, FirstProgram(command); at < end; at++ {
		word := command[at]
		if !strings.HasPrefix(word, "-") {
			if strings.Contains(word, "=") {
				environ = append(environ, word)
			}
			isEnvs, before = filepath.Base(word) == "env", dir
		}
		value := func(option *regexp.Regexp) (string, bool) {
			match := option.FindStringSubmatch(word)
			if !isEnvs || match == nil {
				return "", false
			} else if match[1] == "" {
				at++
				return command[at], true
			}
			return match[1], true
		}
		if isEnvs && envIgnores.MatchString(word) {
			environ = nil
		}
		if name, is := value(envUnsets); is {
			environ = slices.DeleteFunc(environ, func(setting string) bool { return strings.HasPrefix(setting, name+"=") })
		} else if next, is := value(envMoves); is {
			dir = From(before, next)
		}
	}
	return environ, dir
}

// From returns where a change to each of dirs in turn leads. An empty one changes nothing. Each ".." stays, since it may follow a symlink.
func From(dirs ...string) (at string) {
	for _, dir := range dirs {
		if at == "" || filepath.IsAbs(dir) {
			at = dir
		} else if dir != "" {
			at = strings.TrimSuffix(at, "/") + "/" + dir
		}
	}
	return at
}
