package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch"
	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/launch/software"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/storage"
)

// softwareVariable is a list of directories that adds to --software, as a modulefile may.
// It gains and costs what that flag does.
const softwareVariable = "TREECACHE_SOFTWARE"

// searchFor says where to look for the software of the ranks that command starts.
func searchFor(command []string, mounts storage.Mounts) software.Search {
	line, unwrapped := cmdline.Parse(command)
	if errors.Is(unwrapped, cmdline.ErrNoLauncher) || errors.Is(unwrapped, cmdline.ErrNoProgram) || slices.Contains(command, wrap.ExecMark) {
		unwrapped = nil // the command is the ranks' own, or has none, or the mark shows where theirs begins
	}
	launcher, ranks := line.Split()
	if at := slices.Index(command, wrap.ExecMark); at >= 0 {
		launcher, ranks = command[:at], command[at+1:]
	}
	workDir, cached := strings.CutPrefix(line.WorkDir, job.PrefixMark)
	self, _ := os.Executable() // the launch says if there is none
	return software.Search{
		Command: ranks, Others: otherStarts(line, len(launcher)), Self: self, WorkDir: workDir, WorkDirCached: cached,
		Environ: slices.Concat(os.Environ(), launcher), // which may begin with `env NAME=value`
		Steps:   len(launcher) == 0, Unwrapped: unwrapped,
		IsMountPoint: func(dir string) bool {
			mounted, _ := mountinfo.Mounted(dir) // what cannot be looked at is none
			return mounted
		},
		Shared: software.Servable(mounts),
	}
}

// otherStarts returns a Search's Others, for a line whose ranks' command begins at the index first.
func otherStarts(line cmdline.Line, first int) (others []software.Start) {
	command, previous := line.Words(), first
	for at := first; at < len(command); at++ {
		if at > first && !slices.Contains(line.Programs, at) && command[at-1] != wrap.ExecMark {
			continue
		}
		var options []string
		if colon := slices.Index(command[previous:at], ":"); colon >= 0 {
			options = command[previous+colon+1 : at]
		}
		if command[at] != wrap.ExecMark { // or else the program that follows has the same options
			previous = at
		}
		for _, dir := range startDirs(line, at) {
			if at > first || dir != line.WorkDir {
				others = append(others, software.Start{Command: command[at:], Options: options, WorkDir: dir})
			}
		}
	}
	return others
}

// startDirs is line.WorkDirs, and also where those lead after `env -C`, or by srun's variables, unless that is into a cache.
func startDirs(line cmdline.Line, at int) []string {
	dirs := line.WorkDirs(at)
	if at == 0 { // there is no launcher
		return dirs
	}
	environ, moved := cmdline.Surroundings(line.Words(), os.Environ())
	for _, dir := range dirs {
		if line.Srun && dir == "" {
			dir = wrap.SrunsDir(environ)
		}
		dir = cmdline.From(moved, dir)
		if !strings.Contains(dir, job.PrefixMark) && !job.Within(dir, job.SitePrefix) && !slices.Contains(dirs, dir) {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// dryRunFlag is for the commands that plan a job in the foreground.
func (f *jobFlags) dryRunFlag(c *cobra.Command) {
	c.Flags().BoolVar(&f.dryRun, "dry-run", false, "print what would be cached and what would not; start nothing")
}

// announce says what will be cached and how, and what is left on storage.
func (f *jobFlags) announce(spec *job.Spec, command []string, mounts storage.Mounts, say func(format string, args ...any)) {
	for _, r := range byReason(f.found.Relocated) {
		say("cached: %s (%s)", firstFew(r.dirs), r.why)
	}
	for _, r := range byReason(f.found.InPlace) {
		say("cached in place, at its own path: %s (%s)", firstFew(r.dirs), r.why)
	}
	for _, dir := range spec.SavedWhole() {
		if f.found.PrefixOnly && !slices.Contains(spec.FrozenEnvironment, dir) { // checkFrozen has told of that one
			say("only the prefix serves the snapshot of %q: its ordinary path stays live storage, for any program that spells it out", dir)
		}
	}
	if len(f.found.InPlace) > 0 && launch.SitePrefixIsFree() {
		say("that is read-only for the whole job, until this cache ends")
	} else if len(f.found.InPlace) > 0 {
		say("for that, ranks run in a user namespace, where copies of files can lose their group")
	}
	// A client asks again about each directory every 3 s.
	if ops := walkCost(mounts, spec.InPlace...) * machines(spec) / 3; ops > 0 && (ops >= manyOperations || f.dryRun) {
		say("the directories above %s are not cached. While ranks use those paths, the job's nodes keep asking storage about them: "+
			"about %d operations a second. If ranks write nothing below its mount point, naming that avoids this", firstFew(spec.InPlace), ops)
	}
	if env := f.found.Unshared; env != "" && (f.dryRun || spec.ManyMachines()) {
		say("not cached: %q (the program's environment is not on shared storage that treecache can serve)", env)
	}
	for _, r := range byReason(f.found.Left) {
		say("left on storage: %s (%s)", firstFew(r.dirs), r.why)
	}
	for _, n := range f.found.Partial {
		say("left on storage: what %q holds outside its packages and directories such as lib, where that is reached by its ordinary path (%s); ranks work there, so it cannot be in place", n.Dir, n.Why)
	}
	if f.found.ImportsWorkDir {
		say("left on storage: what `python -m` finds in the working directory; --software covers it only with `srun --chdir %s$PWD`", job.PrefixMark)
	}
	if advice := f.adviceOnLookups(spec, command, mounts); advice != "" { // its line has those flags too
		say("%s", advice)
	} else if len(f.found.Cover) > 0 {
		say("each node reads that for itself. To cache it too, read-only:%s", change("add the flags", f.coveringFlags()...))
	}
	if len(f.coverInPlace) > 0 {
		say("--in-place has a risk. %s", namespaceRisk)
	}
	// A launch that has the flag already leaves this to its report, which says so if a write is refused.
	if job.WithinAny(f.found.WorkDir, f.found.Cover) || f.dryRun && job.WithinAny(f.found.WorkDir, f.found.Named) {
		say("files that your code finds through __file__ are read-only with --software; write output by a relative or ordinary path")
	}
}

// manyOperations a second are a twentieth of what usual storage can serve.
const manyOperations = 100

// coveringFlags returns the flags that cache what this command leaves on storage.
func (f *jobFlags) coveringFlags() []string {
	var added []string
	cwd, _ := syscall.Getwd()
	for _, dir := range f.found.Cover {
		if job.WithinAny(dir, f.coverInPlace) {
			continue
		} else if dir == cwd {
			dir = "."
		}
		added = append(added, "--software", dir)
	}
	return append(added, inPlaceFlags(f.coverInPlace)...)
}

// walkCost counts the directories of shared storage on the way down to dirs.
func walkCost(mounts storage.Mounts, dirs ...string) int {
	walked := map[string]bool{}
	for _, dir := range dirs {
		for point, shared := mounts.Shared(dir); shared && dir != point; dir = filepath.Dir(dir) {
			walked[dir] = true
		}
	}
	return len(walked)
}

// describe is --dry-run. It ends the command.
func (f *jobFlags) describe(spec *job.Spec, command []string, mounts storage.Mounts) error {
	say := func(format string, args ...any) { fmt.Printf(format+"\n", args...) }
	if input := slices.Concat(spec.Paths, spec.Preloads); len(input) > 0 {
		say("input, below %s: %s", job.PrefixMark, firstFew(input))
	}
	asked := slices.DeleteFunc(slices.Concat(spec.RequiredInPlace, spec.SavedDirs), func(dir string) bool { return !job.WithinAny(dir, spec.InPlace) })
	if len(asked) > 0 {
		how := "in a user namespace"
		if launch.SitePrefixIsFree() {
			how = "for the whole job"
		}
		say("cached in place, %s: %s", how, firstFew(asked))
	}
	// A launch cannot look, since it would list those directories twice.
	if out := software.LinkedOut(spec.RequiredInPlace, spec.InPlace, mounts); len(out) > 0 {
		say("left on storage: %s (where links in a directory of --in-place lead; name that too)", firstFew(out))
	}
	if len(spec.Software)+len(spec.SavedDirs) == 0 {
		say("no software would be cached")
	}
	f.announce(spec, command, mounts, say)
	if err := checkServed(spec, mounts, true); err != nil { // a dry run on a login node has only that host
		say("a job on several nodes would be refused: %v", err)
	}
	return exitStatus(0)
}

func machines(spec *job.Spec) int {
	return len(slices.Compact(slices.Sorted(slices.Values(spec.Hosts()))))
}

// A reason is the directories that share a software.Note's text.
type reason struct {
	why  string
	dirs []string
}

func byReason(notes []software.Note) (reasons []reason) {
	seen := map[string]bool{}
	for _, n := range notes {
		if seen[n.Dir] {
			continue
		}
		seen[n.Dir] = true
		if i := slices.IndexFunc(reasons, func(r reason) bool { return r.why == n.Why }); i >= 0 {
			reasons[i].dirs = append(reasons[i].dirs, n.Dir)
		} else {
			reasons = append(reasons, reason{n.Why, []string{n.Dir}})
		}
	}
	return reasons
}

// firstFew lists the first few paths.
func firstFew(paths []string) string {
	const most = 6
	list := strings.Trim(fmt.Sprintf("%q", paths[:min(len(paths), most)]), "[]")
	if len(paths) > most {
		list += fmt.Sprintf(" and %d more", len(paths)-most)
	}
	return list
}

// checkShells is for a launch. The ranks of `treecache local` are often shells that use the prefix themselves, and `plan` has no launcher.
func (f *jobFlags) checkShells() error {
	if !f.steps {
		return nil
	}
	return f.found.CheckShells()
}
