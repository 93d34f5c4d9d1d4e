package launch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// These are news of a host's ranks, and no stages.
const (
	// harmed says that a rank has had an error from the cache, or that none may start. The message's detail says why.
	harmed stage = "harmed"
	// A host that is lost while occupied has taken a mount away from under ranks.
	occupied, vacant stage = "occupied", "vacant"
	// used says that a process whose errors count has read through the cache there, wrapped or not.
	used stage = "used"
	// doubted says that storage fails above a tree in place, on a host that has had no rank.
	doubted stage = "doubted"
	// polled answers pollWord. Its detail, if any, says why the prefix there no longer led to the cache.
	polled stage = "polled"
)

// A verdict gathers what must fail a job, whatever its command returns.
type verdict struct {
	mu    sync.Mutex // guards the rest
	first error
	// gap tells of a machine that was up while its prefix did not lead to the cache. Nobody hears of the errors there.
	gap              string
	occupied, polled map[string]bool
	// hadRanks holds the hosts that have ever told of a rank.
	hadRanks map[string]bool
	used     map[string]bool
	moreUsed chan struct{} // has a token when that has grown
	// mute is a host that was used, and could not say at the end how that went.
	mute string
	// callsWait says that a machine with no cache keeps all calls on it waiting, so that it has no gap.
	callsWait bool
}

func newVerdict() *verdict {
	return &verdict{occupied: map[string]bool{}, polled: map[string]bool{}, hadRanks: map[string]bool{}, used: map[string]bool{}, moreUsed: make(chan struct{}, 1)}
}

func (v *verdict) harm() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.first
}

// These are gaps.
const upWithoutCache, joinedLate = "was up without its cache", "joined the cache late"

func (v *verdict) noteGap(host, what string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.gap = cmp.Or(v.gap, host+" "+what)
}

// firstGap returns the gap, or "" if there is none that could mislead a process.
func (v *verdict) firstGap() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.callsWait {
		return ""
	}
	return v.gap
}

// heard returns the hosts that have answered a poll.
func (v *verdict) heard() []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Collect(maps.Keys(v.polled))
}

// unheard returns those of hosts that have not answered a poll.
func (v *verdict) unheard(hosts ...string) []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return v.polled[host] })
}

// rankless returns those of hosts that have never told of a rank.
func (v *verdict) rankless(hosts []string) []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return v.hadRanks[host] })
}

// busy returns the hosts that last said that they had ranks, apart by whether they have answered a poll.
func (v *verdict) busy() (heard, unheard []string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, host := range slices.Sorted(maps.Keys(v.occupied)) {
		if v.polled[host] {
			heard = append(heard, host)
		} else {
			unheard = append(unheard, host)
		}
	}
	return heard, unheard
}

// usedHosts returns those that have said so.
func (v *verdict) usedHosts() []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Collect(maps.Keys(v.used))
}

// noteMute is told of a host that has no last word. If all ranks are wrapped, one that has had some has told of their end.
func (v *verdict) noteMute(host string, allWrapped bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.used[host] && (!allWrapped || !v.hadRanks[host]) {
		v.mute = cmp.Or(v.mute, host)
	}
}

// judge notes m if it is news of ranks, and reports whether it is.
func (f *Fleet) judge(m message) bool {
	if f.judgeForRuns(m) {
		return true
	}
	v := f.verdict
	if m.stage == polled && m.detail != "" {
		v.noteGap(m.host, m.detail)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	switch m.stage {
	case harmed:
		v.first = cmp.Or(v.first, fmt.Errorf("%s: %s", m.host, m.detail))
	case used:
		if v.used[m.host] = true; len(v.moreUsed) == 0 {
			v.moreUsed <- struct{}{}
		}
	case doubted:
		const witnesses = 3
		hosts := slices.Collect(maps.Keys(v.occupied))
		if len(hosts) == 0 {
			hosts = slices.Collect(maps.Keys(v.hadRanks))
		}
		for _, host := range hosts[:min(len(hosts), witnesses)] {
			f.bulletin.post(askStorage, host, "")
		}
	case occupied:
		v.occupied[m.host], v.hadRanks[m.host] = true, true
	case vacant:
		delete(v.occupied, m.host)
	case polled:
		v.polled[m.host] = true
	default:
		return false
	}
	return true
}

const jobFailed = "the job has failed, and its results may be wrong: "

func (f *Fleet) lostInUse(host string) error {
	return fmt.Errorf(jobFailed+"%s was lost while ranks were using %q there", host, f.Prefix)
}

// gapFailure returns why a command has failed whose ranks need not be wrapped, if there is a gap.
func (f *Fleet) gapFailure() error {
	gap := f.verdict.firstGap()
	if gap == "" {
		return nil
	}
	return fmt.Errorf(jobFailed+"%s, so a command that used %q there may have taken its files for missing", gap, f.Prefix)
}

// failure returns why the job has failed, if it has. It is for when the hosts have had their last word.
func (f *Fleet) failure() error {
	running, lost := f.verdict.busy()
	if f.lastWord == stopWord {
		lost = append(lost, running...)
	}
	gap := f.gapFailure()
	f.verdict.mu.Lock()
	defer f.verdict.mu.Unlock()
	switch {
	case f.verdict.first != nil:
		return f.verdict.first
	case len(lost) > 0:
		return f.lostInUse(lost[0])
	case gap != nil && !f.allWrapped && f.serving.Load():
		return gap
	case f.verdict.mute != "":
		return fmt.Errorf(jobFailed+"there is no word from %s, where a process has used %q", f.verdict.mute, f.Prefix)
	}
	return nil
}
