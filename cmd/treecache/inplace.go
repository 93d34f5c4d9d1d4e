package main

// This file decides whether a launch may serve directories in place, and words the refusal.

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"al.essio.dev/pkg/shellescape"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch"
	"kestrel.example/treecache/internal/launch/software"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/supervisor/mountns"
	"kestrel.example/treecache/internal/sys/timed"
)

// mayPlace is for software.Search. A site installation needs no namespace, and a dry run may be on its login node.
func (f *jobFlags) mayPlace(spec *job.Spec, isScript bool) bool {
	atSite := spec.Lasting || f.steps && !f.lostSitePrefix && (launch.SitePrefixIsFree() || f.dryRun && job.AtSite())
	return atSite || barToNamespace(spec, isScript) == nil
}

// barToNamespace returns what keeps a job's ranks from entering a namespace for dirs, and what the user can do, or nil.
func barToNamespace(spec *job.Spec, isScript bool, dirs ...string) error {
	flags := shellescape.QuoteCommand(inPlaceFlags(dirs))
	switch {
	case isScript:
		return fmt.Errorf("without %s, a script and its steps cannot all see a directory in place. Put `treecache run %s --` before each launcher's line instead, "+
			"or write %s before a program that starts no steps. %s", job.SitePrefix, flags, wrap.ExecMark, namespaceRisk)
	case len(spec.RequiredInPlace) > 0: // each node checks its own machine
		return nil
	case hasFurtherGroup():
		return fmt.Errorf("add %s. %s", flags, namespaceRisk)
	}
	if err := checkMachine(); err != nil {
		return fmt.Errorf("nothing can be served in place: %w; see `treecache doctor`", err)
	}
	return nil
}

// checkMachine gives the plan and its refusal the same answer.
var checkMachine = sync.OnceValue(mountns.Check)

const namespaceRisk = "Ranks then run in a user namespace, where a copy of a file (as by cp -p) loses your other groups, and so can become readable by all of your primary group"

// placedByAdvice plans the launch as if --software named all that it leaves on storage, and returns the directories
// for which that launch would be told to add --in-place.
func (f *jobFlags) placedByAdvice(spec *job.Spec, command []string, search software.Search) []string {
	if len(f.found.Cover) == 0 || f.found.Script || !hasFurtherGroup() || f.mayPlace(spec, false) {
		return nil
	}
	advised := f.Spec
	advised.Software, advised.Snapshots = slices.Concat(f.Software, f.found.Cover), spec.Snapshots
	savedDirs := map[string]string{}
	for i, version := range spec.Snapshots {
		savedDirs[version] = spec.SavedDirs[i]
	}
	search.MayPlace = func(bool) bool { return false }
	placed, _ := timed.Call(spec.Patience(), func() ([]string, error) { // the job needs no advice
		trial, err := job.Plan(advised, command, nil, func(version string) (string, string, error) { return version, savedDirs[version], nil })
		if err != nil {
			return nil, err
		}
		return software.Find(trial, search).AllInPlace(), nil
	})
	return placed
}

func inPlaceFlags(dirs []string) (flags []string) {
	for _, dir := range dirs {
		flags = append(flags, "--in-place", dir)
	}
	return flags
}

// hasFurtherGroup reports whether a user namespace would leave one of the user's groups unmapped. The superuser enters none.
func hasFurtherGroup() bool {
	groups, err := os.Getgroups()
	return os.Geteuid() != 0 && (err != nil || slices.ContainsFunc(groups, func(gid int) bool { return gid != os.Getegid() }))
}

// refuseNamespace returns the error of a launch that has trees in place and no site installation to serve them, or nil if it may go on.
func (f *jobFlags) refuseNamespace(spec *job.Spec) error {
	bar := barToNamespace(spec, f.found.Script, spec.InPlace...)
	if bar == nil {
		return nil
	}
	var problems []error
	for _, r := range byReason(f.found.InPlace) {
		problems = append(problems, fmt.Errorf("the prefix alone cannot serve %s (%s)", firstFew(r.dirs), r.why))
	}
	if slices.ContainsFunc(spec.SavedDirs, func(dir string) bool {
		return job.WithinAny(dir, spec.InPlace) && !job.WithinAny(dir, spec.RequiredInPlace)
	}) {
		bar = fmt.Errorf("%w. For a snapshot of input, it is enough to name it with --path and give ranks its path after %s", bar, job.PrefixMark)
	}
	return errors.Join(append(problems, bar)...)
}
