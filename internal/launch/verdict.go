package launch

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// These are news of a host's ranks, and no stages.
const (
	// harmed says that a rank has had an error from the cache, or that none may start. The message's detail says why.
	harmed stage = "harmed"
	// A host that is lost while occupied has taken a mount away from under ranks.
	occupied, vacant stage = "occupied", "vacant"
	// polled answers pollWord. Its detail, if any, says why the prefix there no longer led to the cache.
	polled stage = "polled"
	// detached answers detachWord.
	detached stage = "detached"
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
	// detached counts the hosts that have said so.
	detached int
	// callsWait says that a machine with no cache keeps all calls on it waiting, so that it has no gap.
	callsWait bool
}

func newVerdict() *verdict {
	return &verdict{occupied: map[string]bool{}, polled: map[string]bool{}, hadRanks: map[string]bool{}}
}

func (v *verdict) harm() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.first
}

func (v *verdict) noteGap(host, what string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.callsWait {
		v.gap = cmp.Or(v.gap, host+" "+what)
	}
}

func (v *verdict) hasGap() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.gap != ""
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

// failures is the file with a line for each error that has been heard of, for the steps on a running cache.
func (c Cache) failures() string { return filepath.Join(c.launcherDir(), "failures") }

// judge notes m if it is news of ranks, and reports whether it is.
func (f *Fleet) judge(m message) bool {
	v := f.verdict
	if m.stage == polled && m.detail != "" {
		v.noteGap(m.host, m.detail)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	switch m.stage {
	case harmed:
		v.first = cmp.Or(v.first, fmt.Errorf("%s: %s", m.host, m.detail))
		if file, err := os.OpenFile(f.failures(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil { // or else only Stop tells
			fmt.Fprintf(file, "%s: %s\n", m.host, m.detail)
			_ = file.Close()
		}
	case occupied:
		v.occupied[m.host], v.hadRanks[m.host] = true, true
	case vacant:
		delete(v.occupied, m.host)
	case polled:
		v.polled[m.host] = true
	case detached:
		v.detached++
	default:
		return false
	}
	return true
}

// failure returns why the job has failed, if it has. It is for when the hosts have had their last word.
func (f *Fleet) failure() error {
	const failed = "the job has failed, and its results may be wrong: "
	running, lost := f.verdict.busy()
	if f.lastWord == stopWord {
		lost = append(lost, running...)
	}
	f.verdict.mu.Lock()
	defer f.verdict.mu.Unlock()
	switch {
	case f.verdict.first != nil:
		return f.verdict.first
	case len(lost) > 0:
		return fmt.Errorf(failed+"%s was lost while ranks were using %q there", lost[0], f.Prefix)
	case f.verdict.gap != "" && !f.allWrapped:
		return fmt.Errorf(failed+"%s, so a command that used %q there may have taken its files for missing", f.verdict.gap, f.Prefix)
	}
	return nil
}

// WatchFailures returns a function that gives the first error that ranks have had since this call.
func (c Cache) WatchFailures() func() error {
	before, _ := os.ReadFile(c.failures()) // mostly there is none
	return func() error {
		now, _ := os.ReadFile(c.failures())
		if line, _, _ := strings.Cut(strings.TrimPrefix(string(now), string(before)), "\n"); line != "" {
			return errors.New(line)
		}
		return nil
	}
}
