package guard

import (
	"bytes"
	"encoding/gob"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/procfs"
)

var (
	// searchPaths are the variables that list where a process seeks code.
	searchPaths = strings.Fields(`PATH LD_LIBRARY_PATH LD_PRELOAD PYTHONPATH PYTHONHOME PERL5LIB RUBYLIB R_LIBS R_LIBS_USER
		JULIA_LOAD_PATH NODE_PATH CLASSPATH CPATH LIBRARY_PATH`)
	// codeName matches the paths that are named as code.
	codeName = regexp.MustCompile(`\.(py|pyc|pyz|pth|egg|whl|so(\.\d+)*|pm|rb|lua|jl|R|tcl|jar)$|/(pyvenv\.cfg|s?bin/[^/]+|(site|dist)-packages)$`)
)

// Software says which paths on storage a rank must not go on without.
type Software struct {
	// trees hold software, but for what lies in input.
	trees, input []string
}

// SoftwareOf returns what a job's launch found or was told.
func SoftwareOf(spec *job.Spec) Software {
	trees := slices.Concat(spec.Software, spec.SavedDirs, spec.InPlace)
	preloadedInput := slices.DeleteFunc(slices.Clone(spec.Preloads), func(p string) bool { return job.Holds(p, trees...) })
	return Software{input: slices.Concat(spec.Paths, preloadedInput)}.with(trees)
}

func (s Software) with(trees []string) Software {
	s.trees = slices.DeleteFunc(slices.Concat(s.trees, trees), s.isInput)
	return s
}

func (s Software) isInput(file string) bool { return job.WithinAny(file, s.input) }

// Covers reports whether file lies in one of the trees that hold software.
func (s Software) Covers(file string) bool { return job.WithinAny(file, s.trees) }

// isCode reports whether file is software, or is named as code.
func (s Software) isCode(file string) bool {
	return (s.Covers(file) || codeName.MatchString(file)) && !s.isInput(file)
}

// NeededBy reports whether a process has software in the cache.
func (s Software) NeededBy(e Enrolment) bool {
	return !e.TakesPlainErrors && len(s.with(e.Named).trees) > 0
}

// GobEncode lets s be sent to a watcher.
func (s Software) GobEncode() ([]byte, error) {
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode([2][]string{s.trees, s.input})
	return encoded.Bytes(), err
}

// GobDecode undoes GobEncode.
func (s *Software) GobDecode(encoded []byte) error {
	var lists [2][]string
	err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&lists)
	s.trees, s.input = lists[0], lists[1]
	return err
}

// PlainErrorsVariable is set in the environment of a process that handles every error itself.
//
// Gain: the process survives a failed fetch of code, and its errors do not fail the job. Off because
// most programs swallow errors, and would exit 0 with a wrong result. Set it for a program that only
// copies or checks files, such as a backup. See journal/errors-fail-the-job.md.
const PlainErrorsVariable = "TREECACHE_PLAIN_ERRORS"

// TakesPlainErrors reports whether a process has PlainErrorsVariable set to 1.
func TakesPlainErrors(s procfs.Start) bool { return job.Getenv(s.Environ, PlainErrorsVariable) == "1" }

// namedBy returns the directories that the program's path, its script's path or a search path names by prefix.
func namedBy(s procfs.Start, prefix string) (trees []string) {
	var dirs []string
	for _, name := range searchPaths {
		dirs = append(dirs, strings.Split(job.Getenv(s.Environ, name), ":")...)
	}
	program := job.Inspect(s.Command, []string{"PATH=/"}, "/", byName{})
	for n, i := range []int{program.At, program.Script} {
		if program.File == "" || n > 0 && i == 0 {
			break
		}
		if file := s.Command[i]; path.IsAbs(file) {
			dirs = append(dirs, path.Dir(file))
		} else if n > 0 || strings.Contains(file, "/") { // or else it is sought on PATH
			dirs = append(dirs, path.Join(s.Dir, file, ".."))
		}
	}
	for _, dir := range dirs {
		if tree, cached := strings.CutPrefix(dir, prefix+"/"); cached {
			trees = append(trees, path.Clean("/"+tree))
		}
	}
	return trees
}

// byName takes any word that could name a program for one, since the mount process must not wait for a file.
type byName struct{}

var programName = regexp.MustCompile(`/[a-zA-Z_.][^/]*$`)

func (byName) CanRun(file string) bool         { return programName.MatchString(file) }
func (byName) Head(string) string              { return "" }
func (byName) Readlink(string) (string, error) { return "", syscall.EINVAL }
