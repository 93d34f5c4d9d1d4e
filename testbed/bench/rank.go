package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"syscall"

	"kestrel.example/treecache/testbed/workload"
)

// A rankTask is the argument of a rank process.
type rankTask struct {
	Work   workload.Spec
	Number int
	// Top is the tree to read, below the prefix if Cached.
	Top    string
	Cached bool
}

// run is the whole of a rank process, which prints its result.
func (t rankTask) run() error {
	top := t.Top
	if t.Cached {
		prefix := os.Getenv("TREECACHE_PREFIX")
		if prefix == "" {
			return fmt.Errorf("rank %d was given no prefix", t.Number)
		}
		top = prefix + top
	}
	if t.Work.Name == workload.Import {
		// Starting Python from here keeps slow storage from stalling the machine's own forks.
		argv := workload.Python(top)
		return syscall.Exec(argv[0], argv, append(os.Environ(), workload.PythonEnvironment...))
	}
	return json.NewEncoder(os.Stdout).Encode(t.Work.Run(t.Number, top))
}

// command returns the rank's command line. Treecache knows a launch's order by it, and
// finds Python's imports in it, so it ends with the Python that the rank will become.
func (t rankTask) command() []string {
	if t.Work.Name == workload.Import {
		return append(roleCommand("rank", t), workload.Python(t.Top)...)
	}
	return roleCommand("rank", t)
}

// launch runs the rank as a process, behind a wrapper command if there is one.
func (t rankTask) launch(ctx context.Context, wrapper []string) workload.Result {
	out, err := output(ctx, workload.Environment, slices.Concat(wrapper, t.command())...)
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
func (t rankTask) alone(ctx context.Context, wrapper []string) (workload.Result, error) {
	result := t.launch(ctx, wrapper)
	if result.Wrong+result.Errors > 0 {
		return result, fmt.Errorf("an untimed rank failed: %s%s", result.FirstWrong, result.FirstError)
	}
	return result, nil
}
