// Package verdict decides whether a job, or a run within it, may exit 0. It has no clock, goroutine or I/O.
//
// Its rules are the table "Where the cache is absent" in docs/mount.md.
package verdict

import (
	"errors"
	"fmt"
	"slices"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/job"
)

// Failed begins each failure.
const Failed = "the job has failed, and its results may be wrong: "

// A Host is what the launcher knows of one.
type Host struct {
	Name string
	// State is the latest that the launcher has heard.
	control.State
	// Presence is as of the latest barrier.
	Presence control.Presence
	// WasBare says that it has been seen up with no cache. Reason says why, if the host has told.
	WasBare bool
	Reason  string
	// Late says that it was not ready when the command began, and Ready that it ever was.
	Late, Ready bool
}

func (h Host) couldNotStart() bool { return h.Reason != "" && !h.Ready }

// A Job is all that a verdict depends on.
type Job struct {
	Prefix string
	Hosts  []Host
	// Harm is the first error that any host has told of.
	Harm string
	// Began says that the cache has started, so that the command could.
	Began bool
	// Wraps says that the command wraps all the ranks that it launches itself. Those start only where the cache is.
	Wraps bool
	// OtherSteps says that the scheduler has run steps for which neither the command nor the cache accounts.
	OtherSteps bool
	// OnSite says that the prefix is a site installation's, on which a host with no cache keeps calls waiting and gives no error.
	// Covers says that trees are in place too, which are live storage on such a host.
	OnSite, Covers bool
	// EndsNow says that the cache has been ended without waiting for ranks.
	EndsNow bool
}

// Judge returns why the job has failed, if it has. It is for when the hosts have had their last orders.
func (j Job) Judge() error {
	if j.Harm != "" {
		return errors.New(j.Harm)
	}
	for _, h := range j.Hosts {
		if h.Occupied && (h.Presence != control.Present || j.EndsNow) {
			return j.lostInUse(h)
		}
	}
	if !j.Began || j.OnlyWrapped() {
		return nil
	}
	if err := j.missedFiles(j.gap(true)); err != nil {
		return err
	}
	for _, h := range j.Hosts {
		if j.NeedsWordFrom(h) && j.mayHideErrors(h) {
			return fmt.Errorf(Failed+"there is no word from %s, where a process has used %q", h.Name, j.Prefix)
		}
	}
	return nil
}

// JudgeRun returns why a run on the job's cache has failed, unless for an error. It is for after a barrier that began when the run's command had ended.
// Launches says that all of that command's ranks are wrapped.
func (j Job) JudgeRun(id job.RunID, launches bool) error {
	for _, h := range j.Hosts {
		if h.Hosts(id) && (h.Presence != control.Present || h.MountLost) {
			return j.lostInUse(h)
		}
	}
	if launches {
		return nil
	}
	return j.missedFiles(j.Gap())
}

// Gap tells of a host that was up while its prefix did not lead to the cache, or is "". Nobody hears of the errors there.
func (j Job) Gap() string { return j.gap(!j.Wraps) }

func (j Job) gap(lateCounts bool) string {
	if j.OnSite && !j.Covers {
		return ""
	}
	for _, h := range j.Hosts {
		late := lateCounts && j.wasLate(h)
		switch {
		case h.Reason != "":
			return fmt.Sprintf("%s was up without its cache (%s)", h.Name, h.Reason)
		case h.MountLost:
			return h.Name + " had lost its mount"
		case h.WasBare, late && h.Presence == control.Stalled:
			return h.Name + " was up without its cache"
		case late && (h.Ready || h.Presence == control.Present):
			return h.Name + " joined the cache late"
		case h.Presence == control.Untried:
			return h.Name + " may have been up without its cache (no shell could be started to ask it)"
		}
	}
	return ""
}

// wasLate leaves out a host whose wrapped ranks have waited for it, since their workers came after them.
func (j Job) wasLate(h Host) bool { return h.Late && (!j.Wraps || !h.HadRanks) }

// LacksAHost reports whether some host has had no cache, or has not shown that it has one.
func (j Job) LacksAHost() bool {
	return j.Gap() != "" || slices.ContainsFunc(j.Hosts, func(h Host) bool { return h.Presence != control.Present })
}

// OnlyWrapped reports whether no process but a wrapped rank can have come to a host that had no cache for it.
//
// A wrapped rank can launch workers of its own, which nothing wraps. On a host with no cache they leave no trace.
// But elsewhere they show as OtherSteps, or as use of a mount that has had no rank.
func (j Job) OnlyWrapped() bool {
	switch {
	case !j.Wraps:
		return false
	case !j.LacksAHost() && !slices.ContainsFunc(j.Hosts, j.wasLate):
		return true
	case slices.ContainsFunc(j.Hosts, Host.couldNotStart): // which refuses the launch, if it is heard of in time
		return false
	case j.OnSite, j.OtherSteps: // on a site, the cache has no step of its own from which to count the others
		return false
	default:
		return !slices.ContainsFunc(j.Hosts, func(h Host) bool { return h.Used && !h.HadRanks })
	}
}

func (j Job) mayHideErrors(h Host) bool {
	switch h.Presence {
	case control.Present:
		return false
	case control.Stalled, control.Gone:
		return !j.OnSite
	default:
		return true
	}
}

func (j Job) lostInUse(h Host) error {
	return fmt.Errorf(Failed+"%s was lost while ranks were using %q there", h.Name, j.Prefix)
}

func (j Job) missedFiles(gap string) error {
	if gap == "" {
		return nil
	}
	return fmt.Errorf(Failed+"%s, so a command that used %q there may have taken its files for missing", gap, j.Prefix)
}

// MindsGaps reports whether the job would fail for any host that is up without its cache.
func (j Job) MindsGaps() bool { return !j.OnlyWrapped() && (!j.OnSite || j.Covers) }

// NeedsWordFrom reports whether the job may fail for h's silence alone.
func (j Job) NeedsWordFrom(h Host) bool { return h.Occupied || h.Used && (!j.Wraps || !h.HadRanks) }
