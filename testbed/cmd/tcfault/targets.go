package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/testbed/fault"
	"kestrel.example/treecache/testbed/fault/record"
	"kestrel.example/treecache/testbed/fault/rig"
	"kestrel.example/treecache/testbed/workload"
)

// A row is a fault and what it may cost.
type row struct {
	target fault.Target
	fault  record.Kind
	added  time.Duration
	// mostFetches is 1 where the fault may cause no extra fetch.
	mostFetches int
}

var rows = []row{
	{fault.Interior, record.Crash, time.Second, 1},
	{fault.Interior, record.Pause, time.Second, 1},
	{fault.Interior, record.Cut, time.Second, 1},
	{fault.Root, record.Crash, 3 * time.Second, 2},
	{fault.Root, record.Pause, 3 * time.Second, 2},
	{fault.Root, record.Cut, 3 * time.Second, 2},
	{fault.Tenth, record.Crash, 5 * time.Second, 3},
}

// A table times each row against the same launch with no fault.
type table struct {
	config     rig.Config
	name       string
	options    workload.Options
	repeats    int
	only       string
	inputCache int64
	trials     int
	missed     int
}

func targetsCommand() *cobra.Command {
	t := &table{config: rig.Config{Nodes: 32, CacheSize: 512 << 20}, options: workload.Options{Misses: 10, Epochs: 1}, inputCache: 16 << 20}
	cmd := &cobra.Command{
		Use:   "targets",
		Short: "Time launches with a fault half way against the same launch with none (needs root)",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return t.run(cmd.Context()) },
	}
	rigFlags(cmd, &t.config)
	f := cmd.Flags()
	f.StringVar(&t.name, "workload", string(workload.Stack), "stack, input or mixed")
	f.StringVar(&t.options.Size, "size", "small", "small or full")
	f.IntVar(&t.options.Files, "files", 0, "files, in place of the size's")
	f.Var((*size)(&t.options.Bytes), "bytes", "bytes, in place of the size's")
	f.Uint64Var(&t.options.Seed, "seed", 1, "seed of the files and of the 10% of nodes")
	f.Var((*size)(&t.inputCache), "input-cache-size", "each node's cache in the last row")
	f.StringVar(&t.only, "only", "", "measure only the rows whose names hold this `text`")
	f.IntVar(&t.repeats, "repeats", 3, "launches for each row")
	return cmd
}

const tableLine = "%-28s %9s %9s %9s %7s %12s %6s %8s %5s  %s\n"

func (t *table) run(ctx context.Context) error {
	work, err := workload.New(workload.Name(t.name), t.options)
	if err != nil {
		return err
	}
	if work.IsImport() || t.repeats < 1 {
		return errors.New("the workload must be a seeded one, and --repeats at least 1")
	}
	if err := settle(&t.config, fault.MinMachines); err != nil {
		return err
	}
	defer os.Remove(t.config.Out) // if it is empty

	fmt.Printf(tableLine, "fault", "median", "added", "at worst", "target", "slowest call", "errors", "refetch", "most", "")
	if err = t.measureFaults(ctx, work); err == nil && strings.Contains(inputRow, t.only) {
		err = t.measureInput(ctx)
	}
	if err == nil && t.trials == 0 {
		err = fmt.Errorf("no row's name holds %q", t.only)
	}
	if err == nil && t.missed > 0 {
		err = fmt.Errorf("%d rows missed their targets; their logs are in %q", t.missed, t.config.Out)
	}
	return err
}

func (t *table) measureFaults(ctx context.Context, work workload.Spec) (err error) {
	var base time.Duration
	for _, r := range rows {
		name := fmt.Sprintf("%s: %s", r.target, r.fault)
		if !strings.Contains(name, t.only) {
			continue
		}
		trial := fault.Trial{Config: t.config, Work: work}
		if base == 0 {
			if base, err = t.measure(ctx, "none", trial, 0, row{mostFetches: 1}); err != nil {
				return err
			}
		}
		trial.Fault, trial.Target, trial.At = r.fault, r.target, base/2
		if _, err := t.measure(ctx, name, trial, base, r); err != nil {
			return err
		}
	}
	return nil
}

const inputRow = "input 10x cache, 3 epochs"

func (t *table) measureInput(ctx context.Context) (err error) {
	trial := fault.Trial{Config: t.config}
	trial.CacheSize = t.inputCache
	trial.Work, err = workload.New(workload.Input, workload.Options{
		Size: "small", Seed: t.options.Seed, Bytes: 10 * t.inputCache, Epochs: 3, Shuffle: true, Late: 3 * time.Second,
	})
	if err == nil {
		_, err = t.measure(ctx, inputRow, trial, 0, row{mostFetches: 1})
	}
	return err
}

// measure prints one row, and returns its median time. Counts are the worst of the repeats.
func (t *table) measure(ctx context.Context, name string, trial fault.Trial, base time.Duration, limit row) (time.Duration, error) {
	var (
		times []time.Duration
		worst fault.Outcome
	)
	t.trials++
	out := filepath.Join(t.config.Out, fmt.Sprint("row", t.trials))
	for repeat := range t.repeats {
		trial.Seed, trial.Out = t.options.Seed+uint64(repeat), filepath.Join(out, fmt.Sprint(repeat))
		o, err := trial.Time(ctx)
		if err != nil {
			return 0, fmt.Errorf("%s (logs in %q): %w", name, trial.Out, err)
		}
		times = append(times, o.Slowest)
		worst.Add(o.Result)
		worst.Refetches, worst.MostFetches = max(worst.Refetches, o.Refetches), max(worst.MostFetches, o.MostFetches)
		worst.Suspicions = max(worst.Suspicions, o.Suspicions)
	}
	median := slices.Sorted(slices.Values(times))[len(times)/2]

	added, addedAtWorst, target, note := "", "", "", fmt.Sprintf("(%d false suspicions)", worst.Suspicions)
	if base > 0 {
		added, addedAtWorst, target, note = seconds(median-base), seconds(slices.Max(times)-base), limit.added.String(), ""
	}
	verdict := "met"
	if base > 0 && median-base > limit.added || worst.Errors+worst.Wrong > 0 || worst.MostFetches > limit.mostFetches {
		verdict, note = "MISSED", fmt.Sprint(note, " ", worst.FirstWrong, worst.FirstError)
		t.missed++
	} else {
		_ = os.RemoveAll(out) // at worst some scratch is left
	}
	fmt.Printf(tableLine, name, seconds(median), added, addedAtWorst, target, seconds(worst.SlowestCall),
		fmt.Sprint(worst.Errors+worst.Wrong), fmt.Sprint(worst.Refetches), fmt.Sprint(worst.MostFetches), verdict+" "+note)
	return median, nil
}

func seconds(d time.Duration) string { return fmt.Sprintf("%.2f s", d.Seconds()) }
