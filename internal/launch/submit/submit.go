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
	"os"
	"path/filepath"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/image/save"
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
}

// Submit freezes the software and runs the command. If that fails, the error is an *exec.ExitError.
func Submit(ctx context.Context, r Request) error {
	s, err := schedulerOf(r.Command)
	if err != nil {
		return err
	}
	record, err := choose(s, r.Software, r.Excluded)
	if err != nil {
		return err
	}
	dir, err := recordsOf(ctx, s)
	if err != nil {
		return err
	}
	file := newRecordIn(dir)
	command, err := s.marked(ctx, r.Command, markFor(file))
	if err != nil {
		return err
	}
	prune := func() {
		if err := prune(ctx, s, dir); err != nil && ctx.Err() == nil {
			r.Notify("old versions stay for now: %v", err)
		}
	}
	prune() // which may make room for the save
	if err := r.freeze(ctx, &record, file); err != nil {
		_ = os.Remove(file)
		return fmt.Errorf("nothing was submitted: %w", err)
	}
	r.Frozen(record)

	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if err := command.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- command.Wait() }()
	// With an option such as --wait, the command lasts as long as the job, which may soon replace its mark.
	for pause := time.Second / 8; ; pause *= 2 {
		select {
		case failure := <-ended:
			err := noteQueued(context.WithoutCancel(ctx), s, file)
			prune()
			if failure == nil && errors.Is(err, errUnmarked) {
				return err
			}
			return failure
		case <-time.After(pause):
			if noteQueued(ctx, s, file) == nil {
				prune()
				return <-ended
			}
		}
	}
}

// noteQueued gives a record the names by which the scheduler knows its job. From then on it goes when the job has gone.
func noteQueued(ctx context.Context, s scheduler, file string) error {
	jobs, err := s.jobs(ctx)
	if err != nil {
		return err
	}
	names, err := s.namesIn(jobs, filepath.Base(file))
	for _, name := range names {
		link := filepath.Join(filepath.Dir(file), name)
		_ = os.Remove(link) // an earlier job may have had that name
		err = errors.Join(err, os.Symlink(filepath.Base(file), link))
	}
	return err
}
