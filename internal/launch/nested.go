package launch

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// A wrapped rank can launch workers of its own, which nothing wraps. On a host with no cache they leave no trace. But elsewhere
// they show as use of a mount that has had no rank, and under Slurm, which numbers a job's steps in order, as numbers that the launch cannot account for.

// workersMayHaveMissed reports whether ranks may have launched workers on a host that had no cache for them. That is one
// whose cache is absent at the end, if the caller has found any, or a late one. It drops from f.late those that have had ranks.
func (f *Fleet) workersMayHaveMissed(absent bool) bool {
	if f.late = f.verdict.rankless(f.late); !absent && len(f.late) == 0 {
		return false
	}
	if f.onSite() { // where only a tree in place can leave a gap, and no step of the launch's own shows where the user's began
		return true
	}
	return len(f.verdict.rankless(f.verdict.usedHosts())) > 0 || absent && f.mayHaveNested(f.verdict.heard())
}

// stepVariable gives a task the number of its step.
const stepVariable = "SLURM_STEP_ID"

// ownSteps holds the steps that a launch has started for itself. One that has never answered is taken for the user's.
type ownSteps struct {
	// beating starts Fleet.beat.
	beating sync.Once

	mu      sync.Mutex // guards the rest
	numbers map[int]bool
}

// note records a step that has told its number.
func (s *ownSteps) note(number string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n, err := strconv.Atoi(number); err == nil {
		s.numbers[n] = true
	}
}

// othersBefore returns how many other steps have begun between the first of s and the one numbered next.
func (s *ownSteps) othersBefore(next int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	earlier := slices.DeleteFunc(slices.Collect(maps.Keys(s.numbers)), func(n int) bool { return n >= next })
	return next - slices.Min(append(earlier, next)) - len(earlier)
}

// mayHaveNested reports whether Slurm may have run more steps than the command's own. It asks one of the hosts that are up.
func (f *Fleet) mayHaveNested(up []string) bool {
	if !f.allocation.InSteps() || len(up) == 0 {
		return false
	} else if _, hasSteps := f.transport.(shells); !hasSteps {
		return true // there is no step of its own to count from
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopTime)
	defer cancel()
	argv := []string{"/bin/sh", "-c", "echo $" + stepVariable}
	out, _ := f.allocation.Command(ctx, up[rand.N(len(up))], argv).Output() // what it says is all that counts
	next, err := strconv.Atoi(strings.TrimSpace(string(out)))
	own := 1
	if f.command[0] == ExecMark { // it is a rank itself, with no launcher
		own = 0
	}
	return err != nil || f.steps.othersBefore(next) > own
}
