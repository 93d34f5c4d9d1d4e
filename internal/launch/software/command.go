package software

// This file accepts the commands that are known to load the user's named code through the cache, and refuses the rest.

import (
	"cmp"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/outline"
)

const (
	startInCache = `start ranks in the cache: srun --chdir='` + job.PrefixMark + `'"$PWD" (then give output a full path)`
	// showProgram is the remedy for a wrapper. The mark is wrap.ExecMark.
	showProgram = "Give the launcher the program itself, or have your wrapper run its arguments and write {treecache-exec} before the program, " +
		"as in: srun ./wrapper {treecache-exec} python train.py. Or " + startInCache
)

// CheckShells refuses a rank that is a shell script and starts on storage, in a directory of --software. What that runs would not come through the cache.
func (f Found) CheckShells() error {
	for i, start := range f.finder.typed.starts() {
		p := f.finder.programs[i]
		mark, dir := start.dir()
		dir = f.realPath(dir)
		if tree, _ := job.TreeOf(dir, f.spec.Trees); p.Shell && !f.Script && mark == "" && tree.Kind == job.Project && !f.finder.isInPlace(dir) && !f.spec.Saved(dir) && !f.usesPrefix(start.Command, tree) {
			return fmt.Errorf("--software: %q is a shell or a shell script, so the programs that it starts would load the code in %q from storage. %s. To leave that code on storage, drop the flag",
				start.Command[p.At], tree.Path, showProgram)
		}
	}
	return nil
}

// prefixed matches the prefix in a shell's command, and the path after it, unless the shell is yet to make that.
var prefixed = regexp.MustCompile(`(?:` + regexp.QuoteMeta(job.PrefixMark) + `|` + job.PrefixVariable + `\}?|(?:^|[\s="':])` + job.SitePrefix + `\b)["']*(/[^\s:,;'"$]*)?`)

// usesPrefix reports whether the user has led command to t by the prefix, and not only to input.
func (f Found) usesPrefix(command []string, t job.Tree) bool {
	return slices.ContainsFunc(prefixed.FindAllStringSubmatch(strings.Join(command, " "), -1), func(match []string) bool {
		path := f.Layout.Resolve(match[1])
		return match[1] == "" || (job.Within(path, t.Real) || job.Within(t.Real, path)) && !job.WithinAny(path, slices.Concat(f.spec.Paths, f.spec.Preloads))
	})
}

// A rankCheck is for one program of a launcher's line. Its Search and workDir may have job.PrefixMark.
type rankCheck struct {
	Installed
	search  Search
	program job.Program
	workDir string
}

func (all Installed) checkFrozenCode(s Search, p job.Program, workDir string) error {
	if s.Unwrapped != nil && (len(all.FrozenCode) > 0 || all.Frozen && len(all.Relocation.Saved) > 0 || all.startsInTwin()) {
		return fmt.Errorf("the ranks would run live code, and not what was saved: %w; start them without that, or write {treecache-exec} before their program", s.Unwrapped)
	}
	if len(all.FrozenCode) == 0 {
		return nil
	}
	for i, word := range s.Environ { // which ends with the launcher's options
		if list, joined := strings.CutPrefix(word, "--export="); joined || i > 0 && s.Environ[i-1] == "--export" {
			s.Environ = slices.Concat(s.Environ, strings.Split(list, ","))
		}
	}
	c := rankCheck{all, s, p, all.Layout.RealPath(workDir)}
	return cmp.Or(c.checkPrograms(), c.checkSearchPaths(), c.checkOwnWords())
}

// startsInTwin reports whether only the prefix serves the snapshot of one of the job's environments.
func (all Installed) startsInTwin() bool {
	return slices.ContainsFunc(all.Relocation.Environments, func(e job.Environment) bool { return all.Relocation.StartsInTwin(e.Path + "/bin") })
}

// checkPrograms looks at the ranks' program, and at each that its arguments name, as a profiler's do.
func (c rankCheck) checkPrograms() error {
	command := c.search.Command
	if len(command) == 0 || strings.Contains(c.workDir, job.PrefixMark) { // each step is checked, or all that is relative is cached
		return nil
	}
	if c.program.File == "" && slices.Contains(job.ExecWrappers, filepath.Base(command[0])) {
		return fmt.Errorf("treecache cannot tell what %q runs, so that may load live code and not what was frozen. %s", shellescape.QuoteCommand(command), showProgram)
	}
	if err := c.checkProgram(c.program, command); err != nil || c.program.Script > 0 { // whose arguments are its own
		return err
	}
	var rest []string
	for _, word := range command[c.program.At+1:] {
		if fields := strings.Fields(word[strings.Index(word, "=")+1:]); len(fields) > 1 && !filepath.IsAbs(word) { // as in --run="python -m lab"
			rest = append(rest, fields...)
		} else {
			rest = append(rest, word)
		}
	}
	for i, word := range rest {
		if strings.HasPrefix(word, "-") || strings.Contains(word, "=") || c.isValue(rest, i) {
			continue
		}
		p := job.Inspect(job.Fill(rest[i:], ""), job.Fill(c.search.Environ, ""), c.workDir, c.Layout)
		if head := c.Layout.Head(p.File); p.File == "" || p.At > 0 || !strings.HasPrefix(head, "#!") && !strings.Contains(head, "\x00") { // some storage marks every file as executable
			continue
		}
		err := c.checkProgram(p, rest[i:])
		if p.File == c.pathOf(word) { // and not found on PATH, which has the prefix
			err = cmp.Or(err, c.checkWord(word, never))
		}
		if p.Script > 0 {
			return cmp.Or(err, c.checkWord(rest[i+p.Script], never))
		} else if err != nil {
			return err
		}
	}
	return nil
}

// isValue reports whether an argument is a plain word that only happens to be a program's name. The user's own
// program is taken to start no other by name, and an environment's none that follows an option. An interpreter always counts.
func (c rankCheck) isValue(arguments []string, i int) bool {
	file := c.Layout.Resolve(c.program.File)
	installed := slices.ContainsFunc(c.Relocation.Environments, func(e job.Environment) bool { return job.Within(file, e.Real) })
	isOwn := job.WithinAny(file, c.FrozenCode) && !installed
	afterOption := i > 0 && strings.HasPrefix(arguments[i-1], "-") && arguments[i-1] != "--" && arguments[i-1] != "--args"
	return !strings.Contains(arguments[i], "/") && !job.IsInterpreter(arguments[i]) && (isOwn || afterOption && c.Layout.IsFrozen(file))
}

func (c rankCheck) checkProgram(p job.Program, command []string) error {
	switch {
	case p.RunsUnseenCommands(command):
		return fmt.Errorf("treecache cannot tell what %q runs, so that may load live code and not what was frozen. %s", command[p.At], showProgram)
	case p.ReadsCodeFromWorkDir(job.Fill(command, "")):
		return c.checkSearched(c.workDir)
	}
	return nil
}

// checkSearched refuses ranks that look for code in dir, which they reach by a relative path.
func (c rankCheck) checkSearched(dir string) error {
	if slices.ContainsFunc(c.FrozenCode, func(code string) bool { return job.Within(dir, code) || job.Within(code, dir) }) {
		return fmt.Errorf("the ranks would load code from %q by a relative path, which leads to live files and not to the frozen ones. "+
			"Run a script by its name, with only full paths in its search paths, or %s", dir, startInCache)
	}
	return nil
}

// readers are the programs that obey a search path, if it is only for a language that a profile may set up for every job.
var readers = map[string]func(string) bool{"CLASSPATH": namedOneOf("java scala groovy"), "PERL5LIB": namedOneOf("perl"), "R_LIBS": namedOneOf("R Rscript")}

// reads reports whether the command has a program that obeys a search path.
func (c rankCheck) reads(variable string) bool {
	isReader, known := readers[strings.TrimSuffix(strings.TrimSuffix(variable, "_USER"), "_SITE")]
	return !known || isReader(c.program.Runs()) || slices.ContainsFunc(c.search.Command, isReader)
}

func (c rankCheck) checkSearchPaths() (err error) {
	for _, name := range append([]string{job.PreloadVariable}, job.SearchPaths...) {
		for _, entry := range c.search.entriesFor(c.program, name) {
			switch relative := job.IsRelativeEntry(entry); {
			case name == "PATH", !c.reads(name): // checkOwnWords has the program
			case name == "LD_LIBRARY_PATH" && c.program.File != "" && relative:
				err = cmp.Or(err, c.checkWord(cmp.Or(entry, "."), c.relocates))
			case name != "PYTHONPATH" && entry == "", !relative && !filepath.IsAbs(entry): // most empty entries are slips
			case entry == "" && c.Relocation.RelocatesEmptyEntry(c.workDir, c.program):
			case relative && (name != job.PreloadVariable || strings.Contains(entry, "/")):
				err = cmp.Or(err, c.checkSearched(filepath.Join(c.workDir, entry)))
			case !relative && c.program.File != "": // or else each step is checked
				err = cmp.Or(err, c.checkWord(entry, c.relocates))
			}
		}
	}
	return err
}

// checkOwnWords looks at the names of the ranks' program and script, and at what may be scripts among a program's arguments.
func (c rankCheck) checkOwnWords() (err error) {
	p := c.program
	isMissing := func(path string) bool { _, exists := c.Layout.Mode(path); return !exists }
	for i, word := range c.search.Command {
		switch path := c.pathOf(word); {
		case strings.Contains(word, job.PrefixMark):
		case i == p.At && (strings.Contains(word, "/") || p.File == path || p.File == ""), i == p.Script && i > 0:
			if c.Layout.IsFrozen(path) && isMissing(path) && job.WithinAny(c.Layout.Resolve(path), c.FrozenCode) && (outline.Layout{}).Head(path) != "" {
				return fmt.Errorf("%q was made after the job was submitted, so it would load the live code beside it. "+
					"Make it before you submit, or leave it live beside the frozen code: treecache submit --exclude %s", word, shellescape.Quote(path))
			}
			err = cmp.Or(err, c.checkWord(word, func(path string) bool {
				mode, _ := c.Layout.Mode(path)
				return isMissing(path) || c.relocates(path) && !mode.IsDir()
			}))
		case p.Script == 0 && job.IsScript(word) && i > p.At && !strings.Contains(word, "="): // as for a debugger
			err = cmp.Or(err, c.checkWord(word, isMissing))
		}
	}
	return err
}

func never(string) bool { return false }

func (c rankCheck) relocates(path string) bool { return c.Relocation.Relocates(path, c.program) }

func (c rankCheck) pathOf(word string) string { return job.Locate(c.workDir, word, c.Layout.Readlink) }

// checkWord refuses a word that leads into frozen code by its ordinary path, unless that is harmless.
func (c rankCheck) checkWord(word string, harmless func(path string) bool) error {
	path := c.pathOf(word)
	if strings.Contains(path, job.PrefixMark) {
		return nil
	}
	resolved := c.Layout.Resolve(path)
	if !job.WithinAny(resolved, c.FrozenCode) || job.WithinAny(resolved, c.Relocation.InPlace) || harmless(path) ||
		job.WithinAny(word, c.Relocation.Saved) { // as an environment inside the code is, so that every argument gains the prefix
		return nil
	}
	return fmt.Errorf("%q leads to live code, and not to what was frozen; write %s", word, shellescape.Quote(job.PrefixMark+resolved))
}
