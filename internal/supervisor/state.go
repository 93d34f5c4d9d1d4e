package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/client"
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/supervisor/mountholder"
	"kestrel.example/treecache/internal/sys/owned"
	"kestrel.example/treecache/internal/sys/timed"
)

// SlotDir returns the directory of a machine's i-th node.
func SlotDir(state string, i int) job.Dir { return job.Dir(filepath.Join(state, strconv.Itoa(i))) }

// makeState makes the state directory if need be, and returns its absolute path.
func makeState(state string) (string, error) {
	state, err := filepath.Abs(state)
	if err == nil {
		err = owned.MakeGuarded(state)
	}
	if err != nil {
		return "", fmt.Errorf("--dir: %w", err)
	}
	return state, nil
}

// slots returns the node directories under state.
func slots(state string) (dirs []job.Dir) {
	entries, _ := os.ReadDir(state)
	for _, e := range entries {
		if i, err := strconv.Atoi(e.Name()); err == nil {
			dirs = append(dirs, SlotDir(state, i))
		}
	}
	return dirs
}

// startGrace is how long a node that was started in the background may take to claim its directory.
const startGrace = 3 * time.Second

// Join waits until a node under state is ready for ranks, and makes sure that this
// process sees its mount and has a watcher. It returns the node's directory and number.
func Join(ctx context.Context, state string, slot int) (dir job.Dir, node int, err error) {
	dir = SlotDir(state, slot)
	if node, err = Await(ctx, dir); err != nil {
		return "", 0, err
	}
	if err := checkTenant(dir); err != nil {
		return "", 0, fmt.Errorf("this rank was not started: %w", err)
	}
	if target, err := os.Readlink(string(dir)); err == nil { // an agent's node may live under a stable name
		dir = job.Dir(target)
	}
	client.AwaitWave(ctx, dir)
	if dir.Prefix() == job.SitePrefix { // the job's holder sees to the rest
		return dir, node, nil
	}
	if err := joinMount(dir); err != nil {
		return "", 0, fmt.Errorf("this rank was not started, as it cannot see the cache on %q: %w", dir.Mount(), err)
	}
	if err := beWatched(dir); err != nil {
		return "", 0, fmt.Errorf("this rank was not started: %w", err)
	}
	return dir, node, nil
}

func joinMount(dir job.Dir) error {
	return mountholder.UnlessFrozen(dir, func() error { return fuse.Join(dir.MountHolder(), dir.Mount()) })
}

// Show mounts the prefix of the node in dir, which is ready, if this process's mount namespace lacks it.
func Show(dir job.Dir) error {
	if !fuse.IsBare(dir.Mount()) {
		return nil
	}
	return joinMount(dir)
}

// running reports whether a node is running in dir. It fails if that could be another user's.
func running(dir job.Dir) (bool, error) {
	err := owned.Private(string(dir))
	if errors.Is(err, owned.ErrForeign) {
		return false, fmt.Errorf("--dir: %w", err)
	}
	return err == nil && supervised(dir), nil
}

// Running reports whether a node of the user's is running under state.
func Running(state string) bool {
	return slices.ContainsFunc(slots(state), func(dir job.Dir) bool {
		runs, _ := running(dir)
		return runs
	})
}

// Await waits until the node in dir is ready for ranks, and returns its number.
func Await(ctx context.Context, dir job.Dir) (int, error) {
	for began := time.Now(); ; {
		if runs, err := running(dir); err != nil {
			return 0, err
		} else if !runs {
			if time.Since(began) > startGrace {
				return 0, fmt.Errorf("no node is running in %q", dir)
			}
		} else if outcome, err := os.Readlink(filepath.Join(string(dir), outcomeName)); outcome == failedOutcome {
			return 0, fmt.Errorf("the node in %q failed to start, or has lost its mount", dir)
		} else if err == nil {
			return strconv.Atoi(outcome)
		}
		if err := timed.Sleep(ctx, 20*time.Millisecond); err != nil {
			return 0, err
		}
	}
}

// Status gathers the state of the job that has nodes under state.
func Status(ctx context.Context, state string) (status.Job, error) {
	return ask(ctx, state, client.Status)
}

// Summary gathers the totals of the job that has nodes under state.
func Summary(ctx context.Context, state string) (status.Summary, error) {
	return ask(ctx, state, client.Summary)
}

// Order returns the recorded order of the job that has nodes under state.
func Order(ctx context.Context, state string) ([]byte, error) {
	return ask(ctx, state, client.Order)
}

// ask puts a question to the nodes under state until one answers. A node's
// cache process may be starting or being replaced, so it goes round for a while.
func ask[T any](ctx context.Context, state string, question func(context.Context, job.Dir) (T, error)) (answer T, err error) {
	const retryFor, answerWithin = 2 * time.Second, 20 * time.Second
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	if state, err = filepath.Abs(state); err != nil {
		return answer, err
	}
	if err := owned.SeemsGuarded(state); errors.Is(err, owned.ErrForeign) {
		return answer, fmt.Errorf("--dir: %w", err)
	}
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		err = nil
		for _, dir := range slots(state) {
			if runs, _ := running(dir); runs && ctx.Err() == nil {
				if answer, err = question(ctx, dir); err == nil {
					return answer, nil
				}
			}
		}
		if err == nil && ctx.Err() == nil {
			return answer, fmt.Errorf("no job is running in %q", state)
		}
		if time.Since(start) > retryFor || ctx.Err() != nil {
			return answer, fmt.Errorf("no node in %q answers: %w", state, errors.Join(err, context.Cause(ctx)))
		}
	}
}
