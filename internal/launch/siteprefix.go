package launch

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/control/verdict"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/site/handover"
	"kestrel.example/treecache/internal/site/rpc"
)

// This file has what differs for a launch that has the centre's prefix. Every process of the job sees its
// snapshot there, wrapped or not. When it gives the prefix back, the next use gets another snapshot.
// So all hosts decide that together, in package handover.

// SitePrefixIsFree reports whether a launch from here can expect to get it.
func SitePrefixIsFree() bool {
	state, err := rpc.Ask()
	return err == nil && state.ID == wrap.SchedulersJob() && state.Owner == ""
}

// SpareSitePrefix has command and the environment name the prefix by its mark, and any other way there lead to storage, until restore is called.
// To look there while a launch is planned would start the job's own cache, which would take the prefix first.
func SpareSitePrefix(command []string) (marked []string, restore func()) {
	if !job.AtSite() {
		return command, func() {}
	}
	handover.Hasten()
	_ = rpc.Bypass(true) // with no site helper, the prefix leads there anyway
	set := func(environ []string) {
		for _, setting := range environ {
			name, value, _ := strings.Cut(setting, "=")
			_ = os.Setenv(name, value) // it fails only for one with no name
		}
	}
	typed := slices.DeleteFunc(os.Environ(), func(setting string) bool { return !strings.Contains(setting, job.SitePrefix) })
	set(job.Marked(typed))
	return job.Marked(command), func() {
		_ = rpc.Bypass(false) // likewise
		set(typed)
	}
}

// suitsSitePrefix reports whether each host has one node, and the centre lets each tree in place be covered.
func (f *Fleet) suitsSitePrefix(spec *job.Spec, o Options) bool {
	j, _ := rpc.ReadJob() // then there is no such prefix
	return len(f.allocation.Hosts) == len(f.hosts) && !slices.ContainsFunc(spec.InPlace, func(dir string) bool {
		return !job.WithinAny(dir, o.Coverable) || job.Holds(dir, j.Needs...)
	})
}

// takeSitePrefix makes f the launch of a spec that has it.
func (f *Fleet) takeSitePrefix(spec *job.Spec) {
	f.Prefix, f.Covered = job.SitePrefix, spec.Relocation().InPlace
	// A rank needs its wrapper only so that its program gains the prefix.
	f.Namespaced, f.OpenMPI = false, false
	f.Software = false
	for _, dir := range spec.Relocation().Dirs() {
		f.Software = f.Software || !job.WithinAny(dir, f.Covered)
	}
	f.desk.Note(func(j *verdict.Job) { j.OnSite, j.Covers = true, len(f.Covered) > 0 })
}

// giveBack ends such a launch. If its hosts do not agree to within patience, its steward goes on trying.
func (f *Fleet) giveBack(ending control.Ending, patience time.Duration) error {
	f.desk.Poll(false) // the prefix outlasts the launch, and its hosts count their users as they give it back
	began := time.Now()
	f.awaitLeftovers()
	f.dismiss(ending)
	for end := time.Now().Add(max(patience-time.Since(began), exitGrace)); ; time.Sleep(exitGrace / 5) {
		if objection := handover.Finish(idOf(f.Dir)); objection == nil {
			f.awaitAgents()
			break
		} else if time.Now().After(end) {
			f.notify("the cache goes on, and %s keeps its view on all hosts, since %v", job.SitePrefix, objection)
			break
		}
	}
	return f.conclude()
}

// idOf returns the handover's name for the launch that has dir.
func idOf(dir string) string { return filepath.Base(dir) }

// tenancy describes f to its steward, which is on the host called own.
func (f *Fleet) tenancy(spec *job.Spec, own string) handover.Tenancy {
	t := handover.Tenancy{View: handover.View{ID: idOf(f.Dir), Covered: spec.Relocation().InPlace}}
	for _, host := range append([]string{own}, slices.DeleteFunc(slices.Clone(f.hosts), func(host string) bool { return host == own })...) {
		t.Hosts = append(t.Hosts, handover.Host{Name: host, Address: f.allocation.Address(host)})
	}
	return t
}

func (a *agent) finish() {
	_ = os.Symlink("the launch", filepath.Join(a.Dir, wrap.FinishedFile)) // that needs no room on the disk
}
