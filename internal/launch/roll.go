package launch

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

// A roll finds out whether all the hosts of a step, or the one of an ssh, answer.
type roll struct {
	hosts    []string
	roster   *roster
	patience time.Duration
	// spare is given each batch of hosts that have answered while others are silent.
	spare func(answered, silent []string)
	// answers gives each host that does, and is closed when the step has ended.
	answers chan string
	// complete gives true if the step has taken its hosts, or is closed if it never will.
	complete chan bool
	// inDoubt says that it has a spare, and has not taken its hosts.
	inDoubt atomic.Bool
}

func newRoll(hosts []string, all *roster, patience time.Duration) *roll {
	return &roll{hosts: hosts, roster: all, patience: patience, answers: make(chan string, len(hosts)), complete: make(chan bool, 1)}
}

// call returns, once the step has ended, the hosts that no other step will start.
func (r *roll) call() (left []string) {
	silent, batch := map[string]bool{}, map[string]bool{}
	for _, host := range r.hosts {
		silent[host] = true
	}
	var quiet <-chan time.Time
	for running := true; running && len(silent) > 0; {
		var host string
		select {
		case host, running = <-r.answers:
		case <-quiet:
			r.handOver(batch, silent)
		}
		if silent[host] {
			delete(silent, host)
			batch[host], quiet = true, time.After(r.patience)
		}
	}
	if len(silent) == 0 && r.roster.take(r.hosts) {
		r.inDoubt.Store(false)
		r.complete <- true
		left = r.hosts
	} else {
		r.handOver(batch, silent)
		close(r.complete)
		left = r.roster.free(r.hosts, silent)
	}
	for range r.answers { //nolint:revive // until the step has ended
	}
	return left
}

// handOver empties batch into a spare.
func (r *roll) handOver(batch, silent map[string]bool) {
	if answered := r.roster.free(r.hosts, batch); len(answered) > 0 {
		r.inDoubt.Store(true)
		r.spare(answered, r.roster.free(r.hosts, silent))
	}
	clear(batch)
}
