package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/versions"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/internal/launch/software"
	"kestrel.example/treecache/internal/prefetch/imports"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/sys/timed"
)

// plan makes the Spec of a job on nodes whose ranks will run command (nil if it
// is not known), and tells the user what they should know before it starts. Of
// the nodes, only the hosts need be known yet. It gives up when ctx ends, since storage may be stalled.
func (f *jobFlags) plan(ctx context.Context, nodes []job.Address, command []string) (*job.Spec, error) {
	var spec *job.Spec
	done := make(chan error, 1)
	go func() {
		err := f.findFrozen(ctx)
		if err == nil {
			spec, err = f.makeSpec(nodes, command)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return spec, err
	case <-ctx.Done():
		return nil, errInterrupted
	}
}

func (f *jobFlags) makeSpec(nodes []job.Address, command []string) (*job.Spec, error) {
	f.Nodes, f.CacheMemory = nodes, int(f.cacheMemory)
	mounts, err := storage.ReadMounts()
	if err != nil {
		return nil, err
	}
	planner := storage.NewPlanner(storage.Config{Skew: f.Skew, MaxFetches: f.MaxFetches, OpsPerSecond: f.StorageOps, ManyMachines: f.ManyMachines()})
	defer planner.Close()
	f.renewNames(command)
	if err := f.addSoftwareVariable(); err != nil {
		return nil, err
	}
	plain := job.Fill(command, "") // with storage's own paths
	var saved []image.Info
	spec, err := job.Plan(f.Spec, plain, job.Fill(os.Environ(), ""), func(file string) (string, string, error) {
		version, info, err := describeSnapshot(file)
		if saved = append(saved, info); err == nil && f.frozen.Versions[info.Dir] != file {
			notify("%v", info)
		}
		return version, info.Dir, err
	})
	if err == nil {
		err = cmp.Or(checkServed(spec, mounts, spec.ManyMachines()), checkSavedInput(spec), checkMarks(command))
	}
	if err == nil && !spec.Lasting { // which fills in no marks
		err = checkMarkedPaths(os.Environ())
	}
	if err != nil {
		return nil, err
	}
	for _, dir := range spec.SavedWhole() {
		if !job.WithinAny(dir, spec.InPlace) {
			notify("%q no longer exists, so its snapshot is served only by the prefix; to have it at its own path, make an empty directory there", dir)
		}
	}
	warnOfUnmarkedInput(spec, command)
	f.adviseArray(spec)
	search := searchFor(command, mounts)
	search.Steps, search.OnlyNamed, search.Files = search.Steps && f.steps, f.noFind, planner
	search.Layout = f.layout
	search.IsScript = func(isShell bool) bool { return f.isScript != nil && f.isScript(isShell) }
	search.MayPlace = func(isScript bool) bool { return f.mayPlace(spec, isScript) }
	f.found = software.Find(spec, search)
	if err := f.found.CheckMoved(); err != nil {
		return nil, err
	}
	if f.found.PrefixOnly && len(spec.InPlace) > 0 {
		if err := f.refuseNamespace(spec); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(f.checkProvable(spec, command, mounts), f.found.CheckExclusions(), f.checkFrozen(spec), f.checkShells()); err != nil {
		return nil, err
	}
	if late := f.found.Unfollowed; len(late) > 0 {
		notify("storage has not answered for %s; if that leads into a snapshot's directory by a symlink, ranks will NOT get the saved files", firstFew(late))
	}
	for _, info := range saved {
		if err := f.checkInstalls(spec, info, planner); err != nil {
			return nil, err
		}
		if isInput(spec, info) {
			spec.SavedInput = append(spec.SavedInput, info.Dir)
		}
	}
	f.coverInPlace = f.placedByAdvice(spec, plain, search)
	if f.dryRun {
		return nil, f.describe(spec, command, mounts)
	}
	spec.Imports = imports.OfCommand(plain)
	if !f.noRemember {
		if err := cmp.Or(planMemory(spec, plain, mounts, planner), f.planPacks(&spec.Memory, mounts)); err != nil {
			return nil, err
		}
	}
	if err := f.takeInstant(spec, command, planner); err != nil {
		return nil, err
	}
	if !spec.Lasting { // which relocates nothing
		f.announce(spec, command, mounts, notify)
	}
	return spec, nil
}

// addSoftwareVariable counts each directory in softwareVariable as given by --software.
func (f *jobFlags) addSoftwareVariable() error {
	for _, dir := range filepath.SplitList(os.Getenv(softwareVariable)) {
		if _, err := os.Stat(dir); err == nil {
			f.Software = append(f.Software, dir)
		} else if dir != "" {
			return fmt.Errorf("%s: %w", softwareVariable, err)
		}
	}
	return nil
}

// takeInstant fixes the moment of the view, and checks the job against what that has shown of storage's mounts.
func (f *jobFlags) takeInstant(spec *job.Spec, command []string, planner *storage.Planner) error {
	planner.Exist(slices.Concat(spec.Paths, spec.Preloads, spec.Software, spec.InPlace, spec.Snapshots)...)
	planner.PinForRenewal(spec.InPlace)
	spec.Instant, spec.Pinned = planner.Take(spec.Pins)
	spec.RoundTrip, spec.ChecksWays = planner.RoundTrip(), planner.ChecksWays()
	mounts, err := storage.ReadMounts() // with those that the pins have had mounted
	if err != nil {
		return err
	}
	spec.WritersStamp = mounts.WritersStamp()
	if flawed, ok := planner.FlawedMounts(); ok {
		if err := cmp.Or(checkServed(spec, flawed, spec.ManyMachines()), f.checkProvable(spec, command, flawed)); err != nil {
			return err
		}
	}
	for _, point := range planner.UnreadClocks() {
		notify("the storage at %q is too slow to show its clock, so whatever has changed there in the last day will give ESTALE", point)
	}
	return nil
}

// isInput reports whether a snapshot is of a data set: it has no software, and the user has named it as input, or it has many files.
func isInput(spec *job.Spec, saved image.Info) bool {
	const manyFiles = 10_000
	overlaps := func(dir string) bool {
		if resolved, err := filepath.EvalSymlinks(dir); err == nil {
			dir = resolved
		}
		return job.Within(dir, saved.Dir) || job.Within(saved.Dir, dir)
	}
	holdsOther := slices.ContainsFunc(slices.Concat(spec.Software, spec.SavedDirs), func(dir string) bool { return dir != saved.Dir && job.Within(dir, saved.Dir) })
	if saved.DataFiles() == 0 || holdsOther || slices.Contains(spec.Software, saved.Dir) {
		return false
	}
	return saved.DataFiles() >= manyFiles || slices.ContainsFunc(slices.Concat(spec.Paths, spec.Preloads), overlaps)
}

// markedRelativePath matches the prefix's mark before a path that is not absolute.
var markedRelativePath = regexp.MustCompile(regexp.QuoteMeta(job.PrefixMark) + `(\.\.?/|~/|\w)`)

// checkMarks refuses a marked path that is relative, or whose mark has lost its braces, as it does in csh. Ranks would find nothing there.
func checkMarks(command []string) error {
	bare := strings.Trim(job.PrefixMark, "{}")
	exists := func(path string) bool { _, err := os.Lstat(path); return err == nil }
	for _, word := range command {
		path, marked := strings.CutPrefix(word[strings.Index(word, "=")+1:], bare+"/")
		if marked && strings.Contains(strings.Trim(path, "/"), "/") && !exists(bare) && exists("/"+path) {
			return fmt.Errorf("%q leads nowhere; if your shell has dropped its braces, as csh does, write '%s'%s", word, job.PrefixMark, shellescape.Quote("/"+path))
		}
	}
	return checkMarkedPaths(command)
}

// checkMarkedPaths refuses an argument or a variable that has a relative path after the mark.
func checkMarkedPaths(words []string) error {
	if at := slices.IndexFunc(words, markedRelativePath.MatchString); at >= 0 {
		return fmt.Errorf("%q leads nowhere, since %[2]s needs an absolute path after it, as in %[2]s$PWD/data", words[at], job.PrefixMark)
	}
	return nil
}

// warnOfUnmarkedInput catches the commonest slip: input that --path names, but that
// the command gives its ranks by storage's own path.
func warnOfUnmarkedInput(spec *job.Spec, command []string) {
	if line := strings.Join(command, " "); strings.Contains(line, job.PrefixMark) || strings.Contains(line, job.PrefixVariable) {
		return
	}
	for _, word := range command[min(1, len(command)):] {
		path := word[strings.Index(word, "=")+1:]
		if job.WithinAny(path, slices.Concat(spec.Paths, spec.Preloads)) && !job.WithinAny(path, slices.Concat(spec.InPlace, spec.Software)) {
			notify("%q leads straight to storage; if it is input, write %q", path, job.PrefixMark+path)
			return
		}
	}
}

// describeSnapshot returns the version that a saved snapshot's name leads to. The job gets
// the version's own path, so it serves just what was described, and reads no symlink again.
func describeSnapshot(file string) (version string, info image.Info, err error) {
	if version, err = versions.Resolve(file); err == nil {
		err = versions.NoteUse(file, version)
	}
	if err == nil {
		info, err = image.Describe(version)
	}
	info.File = file
	return version, info, err
}

// checkInstalls tells the user if packages have been installed, since the save, in the parts of a saved tree that the job uses.
// That is an error for an environment that only the prefix serves, since a rank's children may run the live one.
func (f *jobFlags) checkInstalls(spec *job.Spec, saved image.Info, files *storage.Planner) error {
	if slices.Contains(spec.FrozenCode, saved.Dir) || slices.Contains(spec.FrozenEnvironment, saved.Dir) && !spec.Lasting && job.WithinAny(saved.Dir, spec.InPlace) {
		return nil
	}
	used := slices.Concat([]string{f.found.Interpreter}, spec.Pins)
	var searched []string
	for _, name := range strings.Fields("PYTHONPATH R_LIBS R_LIBS_USER R_LIBS_SITE PERL5LIB") {
		searched = append(searched, filepath.SplitList(os.Getenv(name))...)
	}
	list := func(dir string) item.Listing {
		return slices.DeleteFunc(files.List(dir), func(n item.Name) bool { return slices.Contains(f.frozen.Live, filepath.Join(dir, n.Name)) }) // which the snapshot lacks
	}
	changed, _ := timed.Call(spec.Patience(), func() (string, error) { // any of those may be on storage that hangs
		if dir := saved.Installed(used, searched, list); dir != "" || spec.MaxFetches == 1 {
			return dir, nil
		}
		return saved.InstalledApart(list, func() (*image.File, error) { // a snapshot that cannot be read fails the job by itself
			version := spec.Snapshots[slices.Index(spec.SavedDirs, saved.Dir)]
			counted, err := files.Open(version) // as one of its fetches
			if err != nil {
				return nil, err
			}
			defer counted.Close()
			return image.OpenFile(version)
		})
	})
	holds := func(e job.Environment) bool { return job.Holds(saved.Dir, e.Dirs...) }
	switch {
	case changed == "":
	case slices.Contains(spec.FrozenEnvironment, saved.Dir):
		f.tell(changedSinceSubmit, changed)
	case f.found.PrefixOnly && slices.ContainsFunc(spec.Environments, holds):
		return fmt.Errorf("%q changed after the save, and a child whose #! line names this environment would run the new code beside the saved%s\nTo keep the saved code, %w",
			changed, adviceToSaveAgain(saved), barToNamespace(spec, f.found.Script, saved.Dir))
	default:
		notify("%q changed after the save, so packages were probably installed or removed. Ranks will NOT see them%s", changed, adviceToSaveAgain(saved))
	}
	return nil
}

// adviceToSaveAgain is "" for a name that keeps one version, such as a second link or a copy, since a save there would lose it.
func adviceToSaveAgain(saved image.Info) string {
	if !versions.IsSavedName(saved.File) {
		return ""
	}
	return "; to save again: " + shellescape.QuoteCommand([]string{"treecache", "snapshot", "save", saved.Dir, "--out", saved.File})
}

// checkServed refuses a job that names a path which neither storage nor a saved
// snapshot would serve to its ranks.
func checkServed(spec *job.Spec, mounts storage.Mounts, manyMachines bool) error {
	var problems []error
	check := func(flag string, paths ...string) {
		for _, p := range paths {
			if p == "" || spec.Saved(p) {
				continue
			}
			resolved, err := filepath.EvalSymlinks(p)
			if err == nil {
				err = cmp.Or(mounts.CheckServed(resolved, manyMachines), mounts.CheckProvable(p))
			}
			if err != nil {
				problems = append(problems, fmt.Errorf("%s: %w", flag, err))
			}
		}
	}
	check("--path", spec.Paths...)
	check("--preload", spec.Preloads...)
	check("--software", spec.Software...)
	check("--in-place", spec.InPlace...)
	check("--snapshot", spec.Snapshots...)
	check("--order", spec.Order)
	return errors.Join(problems...)
}

// checkProvable refuses a job whose command marks a path on storage that hides changes, or whose software has been found there.
func (f *jobFlags) checkProvable(spec *job.Spec, command []string, mounts storage.Mounts) error {
	for _, word := range command {
		for _, marked := range strings.Split(word, job.PrefixMark+"/")[1:] {
			path := filepath.Join("/", marked)
			if err := mounts.CheckProvable(path); err != nil && !spec.Saved(path) {
				return err
			}
		}
	}
	for _, dir := range slices.Concat(spec.Relocation().Dirs(), f.found.PassedOver) {
		if err := mounts.CheckProvable(dir); err != nil && !spec.Saved(dir) {
			return fmt.Errorf("%w; --no-find leaves the program there", err)
		}
	}
	return nil
}

// nodesOn returns so many nodes on each host, with no ports.
func nodesOn(hosts []hostlist.Host, perHost int) (nodes []job.Address) {
	for _, h := range hosts {
		nodes = append(nodes, slices.Repeat([]job.Address{{Host: h.Name}}, perHost)...)
	}
	return nodes
}
