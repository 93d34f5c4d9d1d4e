package launch

import (
	"context"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/supervisor"
)

// This file has what differs for a launch that has the centre's prefix. Every process of the job sees its
// snapshot there, wrapped or not. When it gives the prefix back, the next use gets another snapshot.
// So it does that only once no host has a process that uses it.

// onSite reports whether c has the centre's prefix.
func (c Cache) onSite() bool { return c.Prefix == job.SitePrefix }

// takeSitePrefix makes f the launch of a spec that has it.
func (f *Fleet) takeSitePrefix(spec *job.Spec) {
	f.Prefix, f.Covered = job.SitePrefix, spec.Relocation().InPlace
	// A rank needs its wrapper only so that its program gains the prefix.
	f.InPlace, f.Namespaced, f.OpenMPI = false, false, false
	f.Software = false
	for _, dir := range spec.Relocation().Dirs() {
		f.Software = f.Software || !job.WithinAny(dir, f.Covered)
	}
	f.verdict.mu.Lock()
	defer f.verdict.mu.Unlock()
	f.verdict.callsWait = len(f.Covered) == 0 // until it is covered, a tree is live storage
}

// giveBack is Stop and Finish. Nodes go on serving each other until all have left the prefix, since a call
// that came just before may need any of them. If a process still uses the cache, that is left to the agents.
func (f *Fleet) giveBack() error {
	silent := f.poll()
	allDetached := func() bool {
		f.verdict.mu.Lock()
		defer f.verdict.mu.Unlock()
		return f.verdict.detached >= len(f.verdict.polled)
	}
	if within(leftoverWait, func() bool { running, _ := f.verdict.busy(); return len(running) == 0 }) {
		if close(f.detaching); within(stopTime, allDetached) {
			return f.stop(silent)
		}
	}
	return f.leave(silent, exitGrace)
}

// within reports whether done becomes true in time.
func within(limit time.Duration, done func() bool) bool {
	for began := time.Now(); !done(); time.Sleep(pollEvery) {
		if time.Since(began) > limit {
			return false
		}
	}
	return true
}

func (c *contact) detach() {
	if h := c.nodes.Load(); h != nil {
		h.Detach()
	}
	c.say(detached, "")
}

// detachTogether is giveBack for an agent that has no launcher.
func detachTogether(ctx context.Context, h *supervisor.Host, linger func(context.Context, func() bool)) {
	var done atomic.Bool
	go func() {
		h.Detach()
		done.Store(true)
	}()
	linger(ctx, func() bool { return !done.Load() })
}
