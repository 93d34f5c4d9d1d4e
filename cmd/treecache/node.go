package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/internal/supervisor"
)

func init() {
	var (
		file, state, name string
		cacheSize         sizeFlag
	)
	c := &cobra.Command{
		Use:   "node --job JOBFILE --dir STATE [flags]",
		Short: "Run this machine's part of a planned job",
		Long: `Run this machine's nodes until signalled, then clean up. For each node, print
"ready NODE PREFIX" when its ranks may start. The i-th node lives in STATE/i.
It fails if the cache gave one of its ranks an error.

This is for launchers of your own. "treecache run" does it for you.`,
		Example: `  ssh n17 treecache node --job - --dir /tmp/myjob < job.treecache`,
		Args:    takes(0),
		RunE: func(c *cobra.Command, _ []string) error {
			return runNodes(c.Context(), file, name, state, int64(cacheSize))
		},
	}
	c.Flags().StringVar(&file, "job", "", "the `file` from \"treecache plan\", or - for standard input")
	c.Flags().StringVar(&name, "host", "", "this machine's `name` in the job (default its host name, or one of its addresses)")
	stateFlag(c, &state)
	cacheSizeFlag(c, &cacheSize)
	_ = c.MarkFlagRequired("job")
	rootCommand.AddCommand(c)
}

// runNodes runs the nodes of the host called name until ctx ends, or until none
// of them has been able to start.
func runNodes(ctx context.Context, file, name, state string, cacheSize int64) error {
	spec, err := job.Load(file)
	if err != nil {
		return err
	}
	noteSignals()
	nodes, err := hostlist.Identify(spec.Hosts(), name)
	if err != nil {
		return err
	}
	slots := make([]supervisor.Slot, len(nodes))
	for i, node := range nodes {
		slots[i].Node = node
	}
	h, err := supervisor.Start(supervisor.Config{Spec: spec, State: state, Slots: slots, CacheSize: cacheSize, JobFile: file, Notify: notify})
	if err != nil {
		return err
	}

	var (
		starting sync.WaitGroup
		anyReady atomic.Bool
	)
	failures := make([]error, len(h.Nodes))
	for i, n := range h.Nodes {
		starting.Go(func() {
			failures[i] = n.Ready(ctx)
			if failures[i] == nil {
				anyReady.Store(true)
				fmt.Printf("ready %d %s\n", n.Node, n.Dir.Mount())
			}
		})
	}
	starting.Wait()
	if ctx.Err() == nil {
		if !anyReady.Load() {
			return errors.Join(failures[0], h.Close())
		}
		for _, err := range failures {
			if err != nil {
				notify("%v", err)
			}
		}
	}
	<-ctx.Done()
	return errors.Join(h.Close(), h.Failure())
}
