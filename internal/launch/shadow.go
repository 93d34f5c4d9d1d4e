package launch

import (
	"fmt"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/control"
	pure "kestrel.example/treecache/internal/control/verdict"
)

// facts returns what the old code knows, for the new verdict to judge beside it.
func (f *Fleet) facts() pure.Job {
	ready, _ := f.tracker.partition(ready)
	v := f.verdict
	v.mu.Lock()
	defer v.mu.Unlock()
	j := pure.Job{
		Prefix: f.Prefix, Began: f.serving.Load(), Wraps: f.settings.AllWrapped, OtherSteps: v.otherSteps,
		OnSite: f.onSite(), Covers: len(f.Covered) > 0, EndsNow: f.lastWord == stopWord,
	}
	if v.first != nil {
		j.Harm = v.first.Error()
	}
	for _, name := range f.hosts {
		h := pure.Host{Name: name, Presence: v.found[name], Ready: slices.Contains(ready, name), Late: slices.Contains(v.late, name)}
		h.State = control.State{Used: v.used[name], HadRanks: v.hadRanks[name], Occupied: v.occupied[name]}
		if v.polled[name] {
			h.Presence = control.Present
		}
		for _, gap := range v.gaps[name] {
			h.WasBare = h.WasBare || strings.HasPrefix(gap, upWithoutCache) && h.Presence != control.Stalled
			h.MountLost = h.MountLost || gap == "had lost its mount"
		}
		j.Hosts = append(j.Hosts, h)
	}
	return j
}

func mustAgree(old, pure error, j pure.Job) {
	if (old == nil) != (pure == nil) {
		panic(fmt.Sprintf("the verdicts differ: %v; %v; %+v", old, pure, j))
	}
}
