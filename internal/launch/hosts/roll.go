package hosts

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Slurm aborts a step, some seconds in, if one of its hosts is dead. So a step's tasks begin with a roll call, and start their
// agents only if all have answered. A silent host may just be late, though, and among thousands some always are. So the step
// goes on waiting, while a spare step is started on the hosts that have answered. The first of the two to be complete takes them.

// rollWait is how long a step waits for the next answer before it starts a spare. Each spare waits twice as long as its step.
const rollWait = 1500 * time.Millisecond

// A roster holds the hosts that complete steps have taken. Its zero value is ready.
type roster struct {
	mu    sync.Mutex // guards taken
	taken map[string]bool
}

// take takes all of hosts, or none if any is taken.
func (r *roster) take(hosts []string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.ContainsFunc(hosts, func(host string) bool { return r.taken[host] }) {
		return false
	}
	if r.taken == nil {
		r.taken = map[string]bool{}
	}
	for _, host := range hosts {
		r.taken[host] = true
	}
	return true
}

// free returns those of hosts that are in a set, and not taken.
func (r *roster) free(hosts []string, set map[string]bool) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return !set[host] || r.taken[host] })
}

// A Roll finds out whether all the hosts of a step, or the one of an ssh, answer.
type Roll struct {
	Hosts    []string
	Patience time.Duration
	roster   *roster
	// Spare is given the roll of each batch of hosts that have answered while others are silent. It must start their step.
	Spare func(spare *Roll, silent []string)
	// Answers gives each host that does, and is closed when the step has ended.
	Answers chan string
	// Complete gives true if the step has taken its hosts, or is closed if it never will.
	Complete chan bool
	// InDoubt says that it has a spare, and has not taken its hosts.
	InDoubt atomic.Bool
}

// NewRoll returns that of a first step on hosts.
func NewRoll(hosts []string) *Roll { return newRoll(hosts, new(roster), rollWait) }

func newRoll(hosts []string, all *roster, patience time.Duration) *Roll {
	return &Roll{Hosts: hosts, roster: all, Patience: patience, Answers: make(chan string, len(hosts)), Complete: make(chan bool, 1)}
}

// Call returns, once the step has ended, the hosts that no other step will start.
func (r *Roll) Call() (left []string) {
	silent, batch := map[string]bool{}, map[string]bool{}
	for _, host := range r.Hosts {
		silent[host] = true
	}
	var quiet <-chan time.Time
	for running := true; running && len(silent) > 0; {
		var host string
		select {
		case host, running = <-r.Answers:
		case <-quiet:
			r.handOver(batch, silent)
		}
		if silent[host] {
			delete(silent, host)
			batch[host], quiet = true, time.After(r.Patience)
		}
	}
	if len(silent) == 0 && r.roster.take(r.Hosts) {
		r.InDoubt.Store(false)
		r.Complete <- true
		left = r.Hosts
	} else {
		r.handOver(batch, silent)
		close(r.Complete)
		left = r.roster.free(r.Hosts, silent)
	}
	for range r.Answers { //nolint:revive // until the step has ended
	}
	return left
}

// handOver empties batch into a spare.
func (r *Roll) handOver(batch, silent map[string]bool) {
	if answered := r.roster.free(r.Hosts, batch); len(answered) > 0 {
		r.InDoubt.Store(true)
		r.Spare(newRoll(answered, r.roster, 2*r.Patience), r.roster.free(r.Hosts, silent))
	}
	clear(batch)
}
