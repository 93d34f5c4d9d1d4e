package launch

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel.example/treecache/internal/job"
)

// stragglerWait is how long the launcher waits for the remaining hosts, once most
// have reached a stage and none has made further progress.
const stragglerWait = 2 * time.Second

// stages are the steps of a start, in order.
var stages = []stage{reachable, listening, ready}

// A tracker records how far each host has come, and decides when to go on. It does no I/O,
// and is safe for concurrent use.
type tracker struct {
	hosts []string

	mu     sync.Mutex // guards the rest
	states map[string]*hostState
	// lastProgress is when a host last reached a stage, and rollEnds when the last spare step will have had its time.
	lastProgress, rollEnds time.Time
}

// A hostState is how far one host has come.
type hostState struct {
	stage       stage
	skipped     bool // the launch went on without it, and waits for it again only once it makes progress
	reservation reservation
	reason      string // why it failed
}

func (s *hostState) reached(goal stage) bool {
	return slices.Index(stages, s.stage) >= slices.Index(stages, goal)
}

func newTracker(hosts []string) *tracker {
	t := &tracker{hosts: hosts, states: make(map[string]*hostState, len(hosts))}
	for _, host := range hosts {
		t.states[host] = new(hostState)
	}
	return t
}

// record notes m, and reports whether it was news. A host never goes back a
// stage, and its first failure is the one that counts.
func (t *tracker) record(m message, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.states[m.host]
	switch {
	case s == nil || s.stage == failed:
		return false
	case m.stage == failed:
		s.reason = m.detail
	case m.stage == reachable && s.stage == reachable: // in a new step
	case s.reached(m.stage):
		return false
	case m.stage == listening:
		if json.Unmarshal([]byte(m.detail), &s.reservation) != nil {
			return false
		}
	}
	s.stage, s.skipped, t.lastProgress = m.stage, false, now
	return true
}

// partition returns the hosts that have reached goal, and the others.
func (t *tracker) partition(goal stage) (reached, others []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, host := range t.hosts {
		if t.states[host].reached(goal) {
			reached = append(reached, host)
		} else {
			others = append(others, host)
		}
	}
	return reached, others
}

// sift returns those of hosts that have reached goal, and counts the others that still may.
func (t *tracker) sift(hosts []string, goal stage) (reached []string, pending int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, host := range hosts {
		if s := t.states[host]; s.reached(goal) {
			reached = append(reached, host)
		} else if s.stage != failed {
			pending++
		}
	}
	return reached, pending
}

// skip stops waiting for those of hosts that have yet to reach goal, until they make progress. The others need make no progress before rollEnds.
func (t *tracker) skip(hosts []string, goal stage, rollEnds time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if rollEnds.After(t.rollEnds) {
		t.rollEnds = rollEnds
	}
	for _, host := range hosts {
		t.states[host].skipped = !t.states[host].reached(goal)
	}
}

// canProceed reports whether the launch may go on from goal, and if so stops waiting
// for the hosts that are behind. It needs more than half of all hosts.
func (t *tracker) canProceed(goal stage, now time.Time) (bool, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var reached, awaited int
	var lost []string
	for _, host := range t.hosts {
		s := t.states[host]
		switch {
		case s.reached(goal):
			reached++
		case s.stage == failed:
			lost = append(lost, host)
		case !s.skipped:
			awaited++
		}
	}
	if 2*len(lost) >= len(t.hosts) {
		return false, fmt.Errorf("the cache failed on %d of %d hosts: %s", len(lost), len(t.hosts), t.reasons(lost))
	}
	isPatient := min(now.Sub(t.lastProgress), now.Sub(t.rollEnds)) < stragglerWait
	if 2*reached <= len(t.hosts) || awaited > 0 && isPatient {
		return false, nil
	}
	for _, s := range t.states {
		s.skipped = !s.reached(goal)
	}
	return true, nil
}

// explain says briefly why hosts have not reached goal.
func (t *tracker) explain(goal stage) string {
	_, behind := t.partition(goal)
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.reasons(behind)
}

// reasons groups the hosts that are behind by their reasons, and names the first few of
// each. The caller holds t.mu.
func (t *tracker) reasons(behind []string) string {
	const most = 3
	byReason := map[string][]string{}
	for _, host := range behind {
		reason := t.states[host].reason
		if reason == "" {
			reason = "no answer yet"
		}
		if len(byReason) < most || byReason[reason] != nil {
			byReason[reason] = append(byReason[reason], host)
		}
	}
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(byReason)) {
		parts = append(parts, firstFew(byReason[reason])+": "+reason)
	}
	return strings.Join(parts, "; ")
}

func firstFew(hosts []string) string {
	const most = 3
	if len(hosts) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(hosts[:most], ", "), len(hosts)-most)
	}
	return strings.Join(hosts, ", ")
}

// nodes returns the job's nodes, and the name of each one's host. Hosts that are not yet
// listening may never be, so they come last, away from the top of the trees. They are expected
// at usualPort, which is the first that they will try. Hosts that have the named network are addressed on it.
func (t *tracker) nodes(a Allocation, usualPort int, network string) (nodes []job.Address, hosts []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, present := range []bool{true, false} {
		for _, h := range a.Hosts {
			if s := t.states[h.Name]; s.reached(listening) == present {
				address := a.Address(cmp.Or(s.reservation.Host, h.Name))
				if n, has := s.reservation.network(network); has {
					address = n.Address.String()
				}
				nodes = append(nodes, job.Address{Host: address, Port: cmp.Or(h.Port, s.reservation.Port, usualPort)})
				hosts = append(hosts, h.Name)
			}
		}
	}
	return nodes, hosts
}

// reservationOf returns a host's reservation, or the zero value if it has made none.
func (t *tracker) reservationOf(host string) (o reservation) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := t.states[host]; s != nil {
		o = s.reservation
	}
	return o
}
