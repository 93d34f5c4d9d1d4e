// Package submit freezes a job's software as the job is submitted, and finds it again when the job runs.
//
// A submission saves snapshots, writes a record that names their versions, and only then runs the scheduler's
// command, with a mark that holds the record's path. So the job needs no hold, and cannot start before its record is there.
// A launch asks the scheduler for its job's mark. No other job inherits that, as it would a variable.
//
// See journal/submit.md.
package submit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/image/save"
	"kestrel.example/treecache/internal/sys/timed"
)

// A Request is what the user has asked for.
type Request struct {
	// Command is the scheduler's, such as sbatch job.sh.
	Command []string
	// Software are directories of the user's own code, and Excluded the paths that stay live.
	Software, Excluded []string
	Storage            save.Storage
	Progress           *save.Progress
	// Frozen is called once all is saved, just before the command runs.
	Frozen func(Record)
	Notify func(format string, args ...any)

	by scheduler
}

// Submit freezes the software and runs the command. If that fails, the error is an *exec.ExitError.
func Submit(ctx context.Context, r Request) error {
	by, err := schedulerOf(r.Command)
	if err != nil {
		return err
	}
	r.by = by
	record, err := choose(outputsOf(ctx, by), r.Software, r.Excluded)
	if err != nil {
		return err
	}
	memories, err := memory.Dir()
	if err != nil {
		return err
	}
	cluster, err := by.cluster(ctx)
	if err != nil {
		return err
	}
	file := newRecordIn(recordsOf(cluster))
	command, err := by.marked(ctx, r.Command, markFor(filepath.Join(storeIn(memories), file)))
	if err != nil {
		return err
	}
	s, err := makeStore(storeIn(memories))
	if err != nil {
		return fmt.Errorf("nothing was submitted: %w", err)
	}
	defer s.Close()
	prune := func() {
		if err := s.prune(ctx, by, filepath.Dir(file)); err != nil && ctx.Err() == nil {
			r.Notify("old versions stay for now: %v", err)
		}
	}
	prune() // which may make room for the save
	if err := r.freeze(ctx, s, &record, file); err != nil {
		s.remove(file)
		return fmt.Errorf("nothing was submitted: %w", err)
	}
	r.Frozen(record)
	return run(ctx, by, command, func(ctx context.Context, printed string) error {
		names, err := by.namesOf(ctx, filepath.Base(file), printed)
		if err == nil {
			err = s.link(file, names) // from then on the record goes when the job has gone
		}
		return err
	}, prune)
}

// listingPatience is how long a submission waits for Slurm to list its job.
const listingPatience = 2 * time.Minute

// run runs the scheduler's command. It calls name until that succeeds or the command has ended, and then calls named.
func run(ctx context.Context, by scheduler, command *exec.Cmd, name func(_ context.Context, printed string) error, named func()) error {
	var printed transcript
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if by == (pbs{}) && !slices.ContainsFunc(command.Args, interactive.MatchString) {
		command.Stdout, command.WaitDelay = io.MultiWriter(&printed, os.Stdout), 10*time.Second // qsub may leave a daemon
	}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if err := command.Start(); err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() {
		err := command.Wait()
		if errors.Is(err, exec.ErrWaitDelay) {
			err = nil
		}
		done <- err
	}()
	// With an option such as --wait, the command lasts as long as the job, which may soon replace its mark.
	for pause := time.Second / 8; ; pause *= 2 {
		select {
		case failure := <-done:
			naming, cancel := context.WithTimeout(context.WithoutCancel(ctx), listingPatience)
			defer cancel()
			err := name(naming, printed.String())
			for failure == nil && errors.Is(err, errSilent) && naming.Err() == nil && timed.Sleep(ctx, time.Second) == nil {
				err = name(naming, printed.String())
			}
			named()
			switch {
			case failure != nil || err == nil || by != (slurm{}): // no other scheduler's mark can be replaced
				return failure
			case errors.Is(err, errUnmarked):
				return err
			}
			return fmt.Errorf("the job was submitted, but will run live code if its comment is replaced, so cancel it and submit it again: %w", err)
		case <-time.After(pause):
			if name(ctx, printed.String()) == nil {
				named()
				return <-done
			}
		}
	}
}

// A transcript keeps what a command prints. It can be read meanwhile.
type transcript struct {
	mu   sync.Mutex
	text strings.Builder
}

func (t *transcript) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(p)
}

func (t *transcript) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.String()
}
