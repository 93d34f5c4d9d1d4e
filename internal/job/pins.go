package job

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// SearchVariables hold directories in which programs look for code.
var SearchVariables = append(strings.Fields("CONDA_PREFIX VIRTUAL_ENV JULIA_DEPOT_PATH HOME"), SearchPaths...)

// maxArgumentPins bounds what a command with a long list of files adds to the start.
const maxArgumentPins = 64

// impliedPins returns the paths that a command and its environment seem to
// name. A wrong guess costs little, since the root skips what is missing.
func impliedPins(cwd string, command, environ []string) []string {
	var paths []string
	if len(command) > 0 {
		if strings.Contains(command[0], "/") { // LookPath would have storage read its symlinks
			paths = append(paths, command[0])
		} else if program, err := exec.LookPath(command[0]); err == nil {
			paths = append(paths, program)
		}
		command = command[1:]
	}
	return absolute(cwd, append(paths, Mentioned(command, environ)...))
}

// Mentioned returns the paths that some arguments and an environment seem to name, as they are written.
func Mentioned(arguments, environ []string) []string {
	paths := distinct(pathWords(arguments))
	paths = paths[:min(len(paths), maxArgumentPins)]
	for _, setting := range environ {
		if name, value, _ := strings.Cut(setting, "="); slices.Contains(SearchVariables, name) {
			paths = append(paths, filepath.SplitList(value)...)
		}
	}
	return paths
}

// IsScript reports whether word names a program that may load code from beside itself.
func IsScript(word string) bool {
	return slices.Contains([]string{".py", ".R", ".jl", ".pl", ".sh"}, filepath.Ext(word))
}

// Script returns the first script that command names, or "".
func Script(command []string) string {
	for _, word := range pathWords(command) {
		if IsScript(word) {
			return word
		}
	}
	return ""
}

// projectDirs returns the working directory and that of the command's script.
// People edit and jobs write below these while a job runs.
func projectDirs(cwd string, command []string) []string {
	dirs := absolute(cwd, []string{cwd, filepath.Dir(Script(command))})
	// Below "/" lie all of the machine's file systems, hung ones too.
	return slices.DeleteFunc(dirs, func(dir string) bool { return dir == "/" })
}

// absolute makes paths absolute and clean, and drops those that are the kernel's.
func absolute(cwd string, paths []string) []string {
	for i, p := range paths {
		paths[i] = Absolute(cwd, p)
	}
	return slices.DeleteFunc(paths, func(p string) bool {
		top, _, _ := strings.Cut(p[1:], "/")
		return top == "dev" || top == "proc" || top == "sys"
	})
}

// pathWords picks out the words that look like paths, also from within
// --flag=value and from the text of a script.
func pathWords(arguments []string) []string {
	unprefix := strings.NewReplacer(`"`, "", "${"+PrefixVariable+"}", "", "$"+PrefixVariable, "")
	var paths []string
	for _, argument := range arguments {
		argument = unprefix.Replace(argument)
		words := strings.FieldsFunc(argument, func(r rune) bool {
			return unicode.IsSpace(r) || strings.ContainsRune(`'=,;&|<>()`, r)
		})
		if filepath.IsAbs(argument) && !strings.Contains(argument, "\n") {
			words = append(words, argument) // a path may hold spaces
		}
		for _, word := range words {
			_, notNumber := strconv.ParseFloat(word, 64)
			if strings.ContainsAny(word, "/.") && !strings.ContainsAny(word, "$*?{[:`") &&
				word[0] != '-' && notNumber != nil && len(word) < 4096 {
				paths = append(paths, word)
			}
		}
	}
	return paths
}
