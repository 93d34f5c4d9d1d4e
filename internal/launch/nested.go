package launch

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"

	"kestrel.example/treecache/internal/launch/wrap"
)

// Slurm numbers a job's steps in order. So a step that a rank has started shows as a number that the launch cannot account for.

// stepVariable gives a task the number of its step.
const stepVariable = "SLURM_STEP_ID"

// ownSteps holds the steps that a launch has started for itself. One that has never answered is taken for the user's.
type ownSteps struct {
	mu      sync.Mutex // guards numbers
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

// RanOtherSteps is for desk.Launch.
func (f *Fleet) RanOtherSteps(up []string) bool {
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
	if f.command[0] == wrap.ExecMark { // it is a rank itself, with no launcher
		own = 0
	}
	return err != nil || f.steps.othersBefore(next) > own
}
