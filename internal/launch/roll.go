package launch

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// rollWait is how long a roll call waits for the next answer. It is less than stragglerWait, so
// that the launch does not go on without hosts that are only waiting for their step to be replaced.
const rollWait = stragglerWait * 3 / 4

// A roll finds out whether all the hosts of a step, or the one of an ssh, answer.
type roll struct {
	// answers gives each host that does, and is closed when the step has ended.
	answers chan string
	// complete gives true if all have answered, or is closed when the step is abandoned.
	complete  chan bool
	abandoned atomic.Bool
}

func newRoll(hosts int) *roll {
	return &roll{answers: make(chan string, hosts), complete: make(chan bool, 1)}
}

// call returns, once the step has ended, the hosts that were left to it. If some are silent it abandons
// the step, and passes each batch of hosts that answer to replace.
func (r *roll) call(hosts []string, replace func(answered, silent []string)) (left []string) {
	abandon := sync.OnceFunc(func() {
		r.abandoned.Store(true)
		close(r.complete)
	})
	defer abandon()
	answered := map[string]bool{}
	var quiet <-chan time.Time
	for running := true; running; {
		var host string
		select {
		case host, running = <-r.answers:
		case <-quiet:
		}
		if host != "" {
			answered[host], quiet = true, time.After(rollWait)
		}
		switch all := len(answered) == len(hosts); {
		case all && !r.abandoned.Load():
			r.complete <- true
			for range r.answers { //nolint:revive // until the step has ended
			}
			return hosts
		case all && running || host == "" && len(answered) > 0:
			abandon()
			batch := slices.DeleteFunc(slices.Clone(hosts), func(h string) bool { return !answered[h] })
			hosts = slices.DeleteFunc(slices.Clone(hosts), func(h string) bool { return answered[h] })
			clear(answered)
			if len(batch) > 0 {
				replace(batch, hosts)
			}
		}
	}
	return hosts
}
