package main

import (
	"context"
	"errors"
	"fmt"
	"time"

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

	failures, settled, anyReady := make([]error, len(h.Nodes)), make(chan int), false
	for i, n := range h.Nodes {
		go func() {
			failures[i] = n.Ready(ctx)
			settled <- i
		}()
	}
	for left := len(h.Nodes); left > 0; {
		// The first nodes' ranks would take the cores from the nodes that are about to be ready too.
		for _, i := range takeBurst(settled, left, time.Second) {
			if left--; failures[i] == nil {
				anyReady = true
				fmt.Printf("ready %d %s\n", h.Nodes[i].Node, h.Nodes[i].Dir.Mount())
			}
		}
	}
	if ctx.Err() == nil {
		if !anyReady {
			return errors.Join(failures[0], h.Close())
		}
		for _, err := range failures {
			if err != nil {
				notify("%v", err)
			}
		}
	}
	<-ctx.Done()
	return closeHost(h)
}

// closeHost ends h, and returns why its job has failed. A failure to clean up has harmed no rank.
func closeHost(h *supervisor.Host) error {
	if err := h.Close(); err != nil {
		notify("%v", err)
	}
	return h.Failure()
}

// takeBurst waits for a value, and returns it with up to most-1 more, each of which came within pause of the last.
func takeBurst(values <-chan int, most int, pause time.Duration) []int {
	burst := []int{<-values}
	for len(burst) < most {
		select {
		case v := <-values:
			burst = append(burst, v)
		case <-time.After(pause):
			return burst
		}
	}
	return burst
}
