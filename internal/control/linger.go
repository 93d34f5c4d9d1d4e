package control

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// Ranks on one host need the other hosts' nodes too. So when there is no launcher to say that the last rank has ended,
// the hosts stay for each other. They are in one order. The first that is up asks all how they stand, and in the end tells them
// to leave. Each of the others only checks that some host above it is up.

const (
	lingerRound = 250 * time.Millisecond
	// longestSilence is how long a host that may have ranks is waited for. Slurm gives a node up after as long.
	longestSilence = 5 * time.Minute
)

// A standing says whether a host needs the others.
type standing int32

const (
	// An attended host has its launcher, or at a site its job, so ranks may come.
	attended standing = iota
	busy
	idle
)

// A Watch is how Linger sees its own host.
type Watch struct {
	// IsAttended reports whether the launcher is there again, and IsDismissed whether it has given its last orders.
	IsAttended, IsDismissed func() bool
	// Grace is how long the host counts as busy after its last rank, which may have started one elsewhere.
	Grace time.Duration
	// Return is how long a host that refuses calls is waited for.
	Return time.Duration
}

// Linger is called once, when this host has lost its launcher. It returns when no host needs this one, or ctx has ended.
func (t *Tree) Linger(ctx context.Context, w Watch) {
	l := lingering{Tree: t, Watch: w, order: lingerOrder(t.Hosts), silentSince: map[int]time.Duration{}}
	var awaited []int
	for grace, last := w.Grace, time.Now(); ctx.Err() == nil; time.Sleep(lingerRound) {
		l.awake += min(time.Since(last), askTime) // the job may have been suspended
		last = time.Now()
		isOver, now := t.over.Swap(false), idle
		switch {
		case w.IsAttended():
			now, grace = attended, w.Grace
		case t.HasRanks():
			now, grace = busy, w.Grace
		case grace > 0:
			now, grace = busy, grace-lingerRound
		}
		t.standing.Store(int32(now))
		if now == idle && isOver {
			return
		}
		if now != idle || l.hasSuperior(ctx) || t.over.Load() {
			continue
		}
		// To spare the rest, it asks them all only when the few that it waits for are done.
		if awaited = l.needy(ctx, awaited); len(awaited) == 0 {
			awaited = l.needy(ctx, l.order)
		}
		if len(awaited) == 0 {
			t.gather(ctx, question{Places: l.order, End: ifIdle, Within: askTime})
			return
		}
	}
}

type lingering struct {
	*Tree
	Watch
	order []int
	// awake is how long this host has lingered, and silentSince what that was when each host first did not answer.
	awake       time.Duration
	silentSince map[int]time.Duration
}

// lingerOrder is the same on all hosts. Neighbours fail together, so it is not the job's.
func lingerOrder(hosts int) []int {
	return rand.New(rand.NewPCG(0, 0)).Perm(hosts) //nolint:gosec // no secret
}

// hasSuperior reports whether a host above this one will see to the end.
func (l *lingering) hasSuperior(ctx context.Context) bool {
	for rank := slices.Index(l.order, l.Own); rank > 0; {
		rank = (rank - 1) / width
		a := l.gather(ctx, question{Places: l.order[rank : rank+1], Within: askTime})[l.order[rank]]
		if a.Presence == Present && !l.isAstray(a) {
			return true
		}
	}
	return false
}

// isAstray reports whether a host believes in a launcher that has left.
func (l *lingering) isAstray(a Answer) bool { return a.Standing == attended && l.IsDismissed() }

// needy asks the hosts at places, and returns those that may need the others.
func (l *lingering) needy(ctx context.Context, places []int) []int {
	answers := l.gather(ctx, question{Places: places, Within: askTime, Dismissed: l.IsDismissed()})
	return slices.DeleteFunc(slices.Clone(places), func(place int) bool {
		a := answers[place]
		if a.Presence == Present {
			delete(l.silentSince, place)
			return a.Standing == idle || l.isAstray(a)
		}
		if _, wasSilent := l.silentSince[place]; !wasSilent {
			l.silentSince[place] = l.awake
		}
		silence := l.awake - l.silentSince[place]
		return silence >= longestSilence || a.Presence == Gone && silence >= l.Return
	})
}
