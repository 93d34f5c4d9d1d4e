package wrap

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/software"
)

// These are in the launcher's own directory, which is new for each launch.
const (
	changedSocket = "changed.socket"
	InstalledFile = "installed"
)

// PrepareSteps keeps what later steps must know, such as what Installed returns.
func (c Cache) PrepareSteps(installed software.Installed) error {
	return errors.Join(c.describeToShims(), os.WriteFile(filepath.Join(c.LauncherDir(), InstalledFile), job.Encode(installed), 0o600))
}

// Installed returns the job's environments as they were when c started.
func (c Cache) Installed() (*software.Installed, error) {
	data, err := os.ReadFile(filepath.Join(c.LauncherDir(), InstalledFile))
	if err != nil {
		return nil, fmt.Errorf("find what the running cache holds: %w", err)
	}
	return job.Decode[software.Installed](data)
}

// AnswerChanged has Cache.Changed return what changed does, until ctx ends. Steps ask the
// launcher, since only it can reach the job from a login node. A check costs storage hundreds of calls, so steps that follow each other closely share one.
func (c Cache) AnswerChanged(ctx context.Context, changed func() []string) error {
	listener, err := job.ListenIn(c.LauncherDir(), changedSocket)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		var files []string
		checks := rate.NewLimiter(rate.Every(10*time.Second), 6)
		for step, err := listener.Accept(); err == nil; step, err = listener.Accept() {
			if checks.Allow() {
				files = changed()
			}
			_ = gob.NewEncoder(step).Encode(files) // the step may have given up
			_ = step.Close()
		}
	}()
	return nil
}

// Changed returns the user's files that have changed since c served them, if it learns of any in time.
func (c Cache) Changed() (files []string) {
	const timeout = 5 * time.Second
	if launcher, err := job.DialIn(c.LauncherDir(), changedSocket); err == nil {
		defer launcher.Close()
		_ = launcher.SetDeadline(time.Now().Add(timeout))
		_ = gob.NewDecoder(launcher).Decode(&files)
	}
	return files
}
