package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"kestrel.example/treecache/testbed/workload"
)

// A rankTask is what a rank's script is told.
type rankTask struct {
	Work   workload.Spec
	Number int
	// Top is the tree to read, below the prefix if Cached.
	Top    string
	Cached bool
	// Project is the working directory, which holds the script.
	Project string
	// StackOnly leaves out the input of a whole launch, of which nothing is remembered.
	StackOnly bool
}

// run is what the script of a seeded workload becomes. It prints its result.
func (t rankTask) run() error {
	top := t.Top
	if t.Cached {
		prefix := os.Getenv("TREECACHE_PREFIX")
		if prefix == "" {
			return fmt.Errorf("rank %d was given no prefix", t.Number)
		}
		top = prefix + top
	}
	if t.StackOnly {
		t.Work = t.Work.Steps()[0]
	}
	return json.NewEncoder(os.Stdout).Encode(t.Work.Run(t.Number, top))
}

// behind returns the command line that runs the rank's script behind a wrapper command.
// It is env that enters the directory, so that slow storage cannot stall this process's forks.
// Given a PWD, the shell that stands in for a program would walk there a second time.
func (t rankTask) behind(wrapper []string) []string {
	variables := t.Work.Environment(t.Top, self(), encode(t))
	return slices.Concat([]string{"env", "--chdir=" + t.Project, "--unset=PWD"}, variables, wrapper, t.Work.Command(t.Top))
}

// launch runs the rank as a process, behind a wrapper command if there is one.
func (t rankTask) launch(ctx context.Context, wrapper []string, started func(pid int)) workload.Result {
	out, err := observedOutput(ctx, nil, started, t.behind(wrapper))
	var result workload.Result
	if err == nil {
		err = json.Unmarshal(out, &result)
	}
	if err != nil {
		return workload.Failure(fmt.Errorf("rank %d: %w", t.Number, err))
	}
	return result
}

// alone runs the rank outside any timed launch, where every problem is an error.
func (t rankTask) alone(ctx context.Context, wrapper []string) error {
	// The rank's own limits would hold a wrapping treecache to one core, on which it cannot write a whole memory.
	result := t.launch(ctx, append([]string{"env", "--unset=GOMAXPROCS", "--unset=GOGC"}, wrapper...), func(int) {})
	if result.Wrong+result.Errors > 0 {
		return fmt.Errorf("an untimed rank failed: %s%s", result.FirstWrong, result.FirstError)
	}
	return nil
}
