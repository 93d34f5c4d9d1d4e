// Package cmdline finds the program in an srun, mpiexec or flux command line, so
// that each rank can be started through a wrapper.
package cmdline

import (
	"cmp"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"kestrel.example/treecache/internal/job"
)

// ErrNoLauncher means that a command is no launcher that is known here.
var ErrNoLauncher = errors.New("the command is not srun, mpiexec, mpirun or flux run")

// ErrNoProgram means that a launcher's line starts nothing.
var ErrNoProgram = errors.New("no program follows the options")

// ErrOwnPath means that a launcher looks for the program where a wrapper would not.
var ErrOwnPath = errors.New("--path would not reach the ranks' wrapper; give the program's whole path in its place")

// A Line is a command, and what its launcher's options say.
type Line struct {
	words []string
	// Srun and Flux say whose the launcher is, and Detaches that it returns before its ranks end.
	Srun, Flux, Detaches bool
	// optionsAt is the index of the first word after the launcher's name.
	optionsAt int
	// Programs holds the index of each word that names a program to launch.
	Programs []int
	// WorkDir is where the first program starts, or "". It is the end of the word at workDirAt.
	WorkDir   string
	workDirAt int
	// components are the parts of the line between its colons.
	components []component
	// mostNodes is the least of the first program's counts of nodes and ranks, or 0.
	mostNodes int
	// Hosts and HostFiles are those that mpirun's options name.
	Hosts, HostFiles []string
	// RelativeFiles says that srun or flux is given files which its nodes may seek from there, before any wrapper runs.
	RelativeFiles bool
	// files has each of those by the index of the word that it ends.
	files map[int]string
}

// A component has the directory that its own options name, or "", and the index of its program in Programs.
type component struct {
	workDir string
	program int
}

// Parse reads a launcher's line, which may follow a command such as env or timeout. It never guesses: an unknown
// option before a word that may be the program is an error. The Line then has no Programs, and the options before that one.
func Parse(command []string) (Line, error) {
	l := Line{words: command, files: map[int]string{}}
	at := FirstProgram(command)
	if at < 0 {
		return l, ErrNoLauncher
	}
	name := filepath.Base(command[at])
	read, ok := launchers[name]
	if !ok {
		return l, ErrNoLauncher
	}
	l.Srun, l.Flux = name == "srun", name == "flux"
	if l.Flux {
		if at = fluxLauncher(command, at); at < 0 {
			return Line{words: command}, ErrNoLauncher
		} else if command[at] == "bulksubmit" {
			return l, errors.New("the programs of flux bulksubmit cannot be found")
		}
		l.Detaches = command[at] == "submit"
	}
	l.optionsAt = at + 1
	var programs []int
	ownDir := ""
	for at++; at < len(command); at++ {
		if !strings.HasPrefix(command[at], "-") {
			l.components, ownDir = append(l.components, component{ownDir, len(programs)}), ""
			if l.Srun && command[at] == ":" { // this component runs the next one's program
				continue
			}
			programs = append(programs, at)
			colon := slices.Index(command[at:], ":") // which starts another program, with options of its own
			if l.Flux || colon <= 0 || at+colon == len(command)-1 {
				l.Programs = programs
				return l, nil
			}
			at += colon
		} else if command[at] != "--" {
			o, ok := read(command[at], command[min(at+1, len(command)-1)])
			if o.name == "path" && !l.Srun {
				return l, ErrOwnPath
			} else if !ok {
				return l, fmt.Errorf("the program cannot be found or wrapped after the option %q", command[at])
			}
			if at += o.values; at >= len(command) {
				break
			}
			value := o.joined
			if o.values > 0 {
				value = command[at]
			}
			if slices.Contains(workDirOptions, o.name) {
				ownDir = value
			}
			if !l.Srun && !l.Flux {
				l.noteHosts(o.name, value)
			}
			if len(programs) == 0 {
				l.note(o.name, value, at)
			}
		}
	}
	return l, ErrNoProgram
}

// workDirOptions name the directory in which a program starts.
var workDirOptions = []string{"chdir", "cwd", "wd", "wdir"}

// note records what an option, whose last word is at that index, means for the launch.
func (l *Line) note(name, value string, at int) {
	if slices.Contains(workDirOptions, name) {
		l.WorkDir, l.workDirAt = value, at
	}
	switch name {
	case "input", "output", "error", "task-prolog", "task-epilog":
		if (l.Srun || l.Flux) && IsRelativeFile(value) {
			l.RelativeFiles, l.files[at] = true, value
		}
	case "nodes", "ntasks", "n", "np":
		if count, err := strconv.Atoi(value); err == nil && count > 0 {
			l.mostNodes = min(count, cmp.Or(l.mostNodes, count))
		}
	case "async":
		l.Detaches = l.Srun
	case "wait", "watch":
		l.Detaches = l.Detaches && !l.Flux
	}
}

// noteHosts records the machines that one of mpirun's options names, each of which may have a count of slots.
func (l *Line) noteHosts(name, value string) {
	switch name {
	case "H", "host":
		for entry := range strings.SplitSeq(value, ",") {
			if host, _, _ := strings.Cut(entry, ":"); strings.Count(entry, ":") <= 1 && strings.IndexAny(host+"+", "+!^") > 0 { // else it is not plainly a name
				l.Hosts = append(l.Hosts, host)
			}
		}
	case "hostfile", "machinefile":
		l.HostFiles = append(l.HostFiles, value)
	}
}

// WorkDirs returns the directories in which the program that has the word at that index may start, with "" for the launcher's own.
// Launchers differ on whether a component that names none inherits an earlier one's, so both count.
func (l Line) WorkDirs(at int) (dirs []string) {
	program, _ := slices.BinarySearch(l.Programs, at+1)
	if program == 0 {
		return []string{l.WorkDir}
	}
	inherited := []string{""}
	for _, c := range l.components {
		switch {
		case c.program != program-1:
		case c.workDir != "":
			dirs = append(dirs, c.workDir)
		default:
			dirs = append(dirs, inherited...)
		}
		inherited = append(inherited, c.workDir)
	}
	slices.Sort(dirs)
	return slices.Compact(dirs)
}

// IsRelativeFile reports whether srun takes a value of --input or the like for a relative path.
func IsRelativeFile(value string) bool {
	return !filepath.IsAbs(value) && value != "all" && value != "none" && strings.Trim(value, "0123456789") != ""
}

// FirstProgram returns the index of the program that command runs, past those such as env that only run the rest of it, or -1.
func FirstProgram(command []string) int {
	for at, word := range command {
		_, isLauncher := launchers[filepath.Base(word)]
		switch {
		case slices.Contains(job.ExecWrappers, filepath.Base(word)):
		case at == 0:
			return at
		case strings.HasPrefix(word, "-"), strings.Contains(word, "="):
		case isLauncher:
			return at
		case strings.HasPrefix(command[at-1], "-"), strings.IndexAny(word, "0123456789") == 0: // an option's value, or a time or mask
			if _, err := exec.LookPath(word); err == nil || errors.Is(err, exec.ErrDot) {
				return at
			}
		default:
			return at
		}
	}
	return -1
}

// Words returns the whole command.
func (l Line) Words() []string { return l.words }

// Split cuts the command before the first program that it launches, or else at its start.
func (l Line) Split() (launcher, ranks []string) {
	if len(l.Programs) == 0 {
		return nil, l.words
	}
	return l.words[:l.Programs[0]], l.words[l.Programs[0]:]
}

// AllProgramsAre reports whether each program that the line launches is that word.
func (l Line) AllProgramsAre(word string) bool {
	return !slices.ContainsFunc(l.Programs, func(at int) bool { return l.words[at] != word })
}

// Wrap returns the command with wrapper before each program that it launches.
func (l Line) Wrap(wrapper []string) []string {
	words := slices.Clone(l.words)
	for _, at := range slices.Backward(l.Programs) {
		words = slices.Insert(words, at, wrapper...)
	}
	return words
}

// In returns the command with dir in place of its WorkDir. If it has none, it gains one.
func (l Line) In(dir string) []string {
	words := slices.Clone(l.words)
	switch {
	case l.WorkDir != "":
		words[l.workDirAt] = strings.TrimSuffix(words[l.workDirAt], l.WorkDir) + dir
		return words
	case l.Flux:
		return slices.Insert(words, l.optionsAt, "--cwd="+dir)
	case l.Srun:
		return slices.Insert(words, l.optionsAt, "--chdir="+dir)
	}
	return slices.Insert(words, l.optionsAt, "-wdir", dir)
}

// WithFilesFrom returns l with the whole path of each of its RelativeFiles, as seen from dir.
func (l Line) WithFilesFrom(dir string) Line {
	l.words, l.RelativeFiles = slices.Clone(l.words), false
	for at, file := range l.files {
		l.words[at] = strings.TrimSuffix(l.words[at], file) + job.Absolute(dir, file)
	}
	return l
}

// Nodes returns the most nodes that the line can use, in a job that has so many.
func (l Line) Nodes(all int) int {
	if l.mostNodes == 0 || len(l.Programs) > 1 {
		return all
	}
	return min(l.mostNodes, all)
}
