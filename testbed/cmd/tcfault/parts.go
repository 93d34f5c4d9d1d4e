package main

// The commands in this file are the parts of a run, for use on real machines.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/testbed/check"
	"kestrel.example/treecache/testbed/fault/probe"
	"kestrel.example/treecache/testbed/fault/record"
	"kestrel.example/treecache/testbed/fault/world"
	"kestrel.example/treecache/testbed/standin"
)

const defaultRest = 20 * time.Millisecond

// withWorld adds the flags that all parts of a run must agree on, and has cmd call run.
func withWorld(cmd *cobra.Command, run func(w *world.World, args []string) error) *cobra.Command {
	spec := world.Spec{Bytes: 100 << 20}
	f := cmd.Flags()
	f.Uint64Var(&spec.Seed, "seed", 1, "seed of the files")
	f.IntVar(&spec.Seconds, "seconds", 60, "the length of the run")
	f.Var((*size)(&spec.Bytes), "bytes", "size of the files together")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		w, err := world.New(spec)
		if err != nil {
			return err
		}
		return run(w, args)
	}
	return cmd
}

func storageCommand() *cobra.Command {
	var config standin.Config
	cmd := &cobra.Command{Use: "storage --listen ADDR --dir DIR", Short: "Serve a run's files as a stand-in, until signalled", Args: cobra.NoArgs}
	cmd.Flags().StringVar(&config.Listen, "listen", "", "TCP address")
	cmd.Flags().StringVar(&config.Dir, "dir", "", "a new `directory` for the files that can be changed")
	cmd.Flags().IntVar(&config.Ops, "ops", standin.DefaultOps, "operations a second")
	return withWorld(needing(cmd, "listen", "dir"), func(w *world.World, _ []string) error {
		if err := w.Build(config.Dir); err != nil {
			return err
		}
		config.Trees = w.Trees()
		server, err := standin.Serve(config)
		if err != nil {
			return err
		}
		fmt.Println("listening", server.Addr())
		<-cmd.Context().Done()
		return server.Close()
	})
}

func rankCommand() *cobra.Command {
	var (
		config = probe.Config{Threads: 2}
		out    string
	)
	cmd := &cobra.Command{Use: "rank --top DIR --node N --out FILE", Short: "Read through a node, and record every call", Args: cobra.NoArgs}
	f := cmd.Flags()
	f.StringVar(&config.Top, "top", "", "the stand-in's mount point under the node's prefix")
	f.IntVar(&config.Node, "node", 0, "the node's number, as the timeline names it")
	f.StringVar(&out, "out", "", "the record `file` to write")
	f.Float64Var((*float64)(&config.Start), "start", 0, "when the job's first ranks began, in Unix seconds (default now)")
	f.DurationVar(&config.Rest, "rest", defaultRest, "a thread's pause between calls")
	return withWorld(needing(cmd, "top", "node", "out"), func(w *world.World, _ []string) (err error) {
		if config.Log, err = record.CreateLog(out); err != nil {
			return err
		}
		defer config.Log.Close()
		config.World, config.Start = w, cmp.Or(config.Start, record.Now())
		return probe.Run(cmd.Context(), config)
	})
}

func changeCommand() *cobra.Command {
	var (
		dir   string
		group int
	)
	cmd := &cobra.Command{
		Use:   "change --dir DIR --group G rewrite|delete|create|swap",
		Short: "Change storage, and print the line for the timeline",
		Args:  cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the `directory` of tcfault storage")
	cmd.Flags().IntVar(&group, "group", 0, "the group to change, once at most; ranks reach group G after about 2G seconds")
	return withWorld(needing(cmd, "dir", "group"), func(w *world.World, args []string) (err error) {
		e := record.Event{Kind: record.Kind(args[0]), Start: record.Now()}
		if e.Path, err = w.Apply(dir, world.Change(e.Kind), group); err != nil {
			return err
		}
		e.End = record.Now()
		return json.NewEncoder(os.Stdout).Encode(e)
	})
}

func checkCommand() *cobra.Command {
	var counts, timeline string
	cmd := &cobra.Command{
		Use:   "check --counts FILE [--timeline FILE] RECORD...",
		Short: "Hold ranks' records and the stand-in's counts against the promises",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, ranks []string) error {
			evidence, err := check.Load(counts, timeline, ranks)
			if err != nil {
				return err
			}
			report := check.Run(evidence)
			fmt.Print(report)
			return report.Err()
		},
	}
	cmd.Flags().StringVar(&counts, "counts", "", "the output of standin counts --paths")
	cmd.Flags().StringVar(&timeline, "timeline", "", `the faults, one a line, such as {"kind":"cut","nodes":[3],"start":1799000000,"end":1799000010}`)
	return needing(cmd, "counts")
}
