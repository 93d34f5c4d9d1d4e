package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/supervisor"
	"kestrel.example/treecache/internal/sys/owned"
	"kestrel.example/treecache/internal/sys/timed"
)

// A session is a job that one command both starts and ends: `run`, `local`, or `start` until `stop`.
type session struct {
	jobFlags
	cacheSize      sizeFlag
	record, report string
	quiet          bool

	// began is when the command did, and ready when ranks could start.
	began, ready time.Time
	outputs      outputDirs
}

func (s *session) register(c *cobra.Command) {
	s.jobFlags.register(c)
	s.findFlag(c)
	cacheSizeFlag(c, &s.cacheSize)
	c.Flags().StringVar(&s.record, "record", "", "write the order in which ranks read to this `file`, for a later launch's --order")
	c.Flags().StringVar(&s.report, "report", "", "write the end report to this `file` as JSON")
	c.Flags().BoolVarP(&s.quiet, "quiet", "q", false, "print no end report")
}

// begin starts the clock. It finds out now, and not after the job, that a file cannot be written.
func (s *session) begin() error {
	s.began, s.outputs = time.Now(), outputDirs{}
	for flag, file := range map[string]string{"--record": s.record, "--report": s.report} {
		if _, open := inheritedOutput(file); open || file == "" {
			continue
		}
		err := unix.Access(file, unix.W_OK)
		if errors.Is(err, unix.ENOENT) {
			err = unix.Access(filepath.Dir(file), unix.W_OK)
		} else if unix.Access(file+"/", unix.F_OK) == nil {
			err = unix.EISDIR
		} else if _, other := image.Describe(file); other == nil {
			err = errors.New("it is a saved snapshot; to use that, name it with --snapshot")
		}
		if err := cmp.Or(err, owned.CheckOutput(file)); err != nil {
			return fmt.Errorf("%s: cannot write %q: %w", flag, file, err)
		}
		s.outputs.open(file)
	}
	return nil
}

// A runningJob can be asked about itself.
type runningJob interface {
	Summary(context.Context) (status.Summary, error)
	Order(context.Context) ([]byte, error)
}

// jobIn is the job that has nodes under a directory on this machine.
type jobIn string

func (j jobIn) Summary(ctx context.Context) (status.Summary, error) {
	return supervisor.Summary(ctx, string(j))
}
func (j jobIn) Order(ctx context.Context) ([]byte, error) { return supervisor.Order(ctx, string(j)) }

// fetchedBy returns what a job has fetched so far. If it cannot be asked, the report says so.
func fetchedBy(ctx context.Context, running runningJob) []item.Key {
	order, _ := running.Order(ctx)
	fetched, _ := item.ParseOrder(order)
	return fetched
}

// lookLimit bounds a look at storage that only brings a warning or advice, since storage may be stalled.
const lookLimit = 2 * time.Second

// changed lists the files of --software that have changed since the job served them.
func (s *session) changed(ctx context.Context, running runningJob) []string {
	if len(s.found.Named) == 0 {
		return nil
	}
	fetched := fetchedBy(ctx, running)
	files, _ := timed.Call(lookLimit, func() ([]string, error) { return s.found.Changed(fetched), nil })
	return files
}

// finalSummary waits a little for the counts of a node whose process is just being replaced.
func finalSummary(ctx context.Context, running runningJob) (status.Summary, error) {
	const patience, pause = 3 * time.Second, 200 * time.Millisecond
	summary, err := running.Summary(ctx)
	for began := time.Now(); summary.Ranks.Uncounted > 0 && time.Since(began) < patience && timed.Sleep(ctx, pause) == nil; {
		if later, err := running.Summary(ctx); err == nil {
			summary = later
		}
	}
	return summary, err
}

// finish writes the files that were asked for, while the job's nodes still run.
// It returns the report to show the user, if any.
func (s *session) finish(ctx context.Context, running runningJob, ranksEnded time.Time) (string, error) {
	var recordErr error
	if s.record != "" {
		order, err := running.Order(ctx)
		if err == nil {
			err = s.outputs.write(s.record, order)
		}
		if err != nil {
			recordErr = fmt.Errorf("--record: %w", err)
		}
	}
	if s.quiet && s.report == "" {
		return "", recordErr
	}
	summary, err := finalSummary(ctx, running)
	if err != nil && s.report != "" {
		return "", errors.Join(recordErr, fmt.Errorf("--report: %w", err))
	} else if err != nil {
		return "no report: " + err.Error(), recordErr
	}
	r := status.NewReport(summary, []status.Phase{
		{Name: "start", Seconds: s.ready.Sub(s.began).Seconds()},
		{Name: "ranks", Seconds: ranksEnded.Sub(s.ready).Seconds()},
	}, status.Launch{Left: s.found.LeftOutside, Cached: s.found.Cached(), InPlace: s.found.AllInPlace(), WorkDir: s.found.WorkDir})
	r.Changed, r.Snapshot = s.changed(ctx, running), s.adviseSnapshots(ctx, running, r)
	if s.report != "" {
		data, _ := json.MarshalIndent(r, "", "  ") // it holds nothing that JSON cannot
		if err = s.outputs.write(s.report, append(data, '\n')); err != nil {
			err = fmt.Errorf("--report: %w", err)
		}
	}
	if s.quiet {
		return "", errors.Join(recordErr, err)
	}
	return strings.TrimSuffix(r.String(), "\n"), errors.Join(recordErr, err)
}
