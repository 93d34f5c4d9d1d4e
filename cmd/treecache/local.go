package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/supervisor"
	"kestrel.example/treecache/internal/supervisor/proc"
	"kestrel.example/treecache/internal/supervisor/rank"
	"kestrel.example/treecache/internal/sys/owned"
)

// A localJob is a run of `treecache local`.
type localJob struct {
	session
	nodes, ranks int
	state, disk  string // see supervisor.Config

	mu     sync.Mutex // guards ready and failed while ranks run
	failed []failedRank
}

type failedRank struct {
	rank int
	exit proc.Exit
}

func init() {
	var l localJob
	c := &cobra.Command{
		Use:   "local --nodes N [flags] -- COMMAND...",
		Short: "Run a command on a job of several nodes, all on this machine",
		Long: `Start N nodes on this machine, each with its own port, cache and mount, run
COMMAND on each, and clean up. Storage path /a/b is {treecache}/a/b in COMMAND,
and $TREECACHE_PREFIX/a/b to ranks.

Ranks also get TREECACHE_NODE, TREECACHE_RANK and TREECACHE_RANKS. Their output
is passed on in whole lines. The exit status is 0 only if every rank's is, and
the cache gave no rank an error.`,
		Example: `  treecache local --nodes 4 -- sha256sum {treecache}/projects/data.h5
  treecache local --nodes 16 --ranks 2 -- python -c 'import torch'`,
		Args: needsCommand,
		RunE: func(c *cobra.Command, command []string) error { return l.run(c.Context(), command) },
	}
	flags := c.Flags()
	flags.SetInterspersed(false)
	flags.IntVar(&l.nodes, "nodes", 0, "how many nodes to start")
	flags.IntVar(&l.ranks, "ranks", 1, "how many times to run the command on each node")
	flags.StringVar(&l.state, "dir", "", "a `directory` on this machine for caches and mounts (default a temporary one)")
	l.register(c)
	l.dryRunFlag(c)
	_ = c.MarkFlagRequired("nodes")
	rootCommand.AddCommand(c)
}

func (l *localJob) run(ctx context.Context, command []string) error {
	interrupted := noteSignals()
	const mostRanks = 1 << 20
	if l.nodes < 1 || l.nodes > job.MaxNodes {
		return fmt.Errorf("--nodes must be from 1 to %d, not %d", job.MaxNodes, l.nodes)
	}
	if l.ranks < 1 || l.ranks > mostRanks/l.nodes {
		return fmt.Errorf("--ranks must be from 1 to %d, not %d", mostRanks/l.nodes, l.ranks)
	}
	l.Ranks, l.Guest = l.nodes*l.ranks, true
	if err := errors.Join(l.begin(), supervisor.Load{Nodes: l.nodes, Ranks: l.Ranks, OwnRanks: true}.Check()); err != nil {
		return err
	}
	group, err := rank.NewGroup(command, l.Ranks)
	if err != nil {
		return err
	}
	if l.state == "" {
		var claim *scratch.Claim
		l.disk = l.tempDir()
		l.state, claim, err = scratch.MakeState(l.disk)
		if err != nil {
			return fmt.Errorf("make a directory for the caches (set --dir or TMPDIR): %w", err)
		}
		defer func() { _ = proc.Undisturbed(claim.Remove) }() // Close has reported what cannot go
	}
	h, err := l.start(ctx, command)
	if errors.Is(err, errInterrupted) {
		return interrupted()
	} else if err != nil {
		return err
	}

	running, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	l.runRanks(running, abort, h, group)
	ranksEnded := time.Now()
	group.End(running)
	var report string
	if running.Err() == nil {
		report, err = l.finish(ctx, jobIn(l.state), ranksEnded)
	}
	err = errors.Join(err, closeHost(h), group.Flush(ctx))
	if report != "" {
		notify("%s", report)
	}
	switch {
	case ctx.Err() != nil:
		return interrupted()
	case running.Err() != nil:
		return errors.Join(context.Cause(running), err)
	case len(l.failed) > 0:
		if err != nil {
			notify("%v", err)
		}
		first := l.failed[0]
		notify("%d of %d ranks failed; the first was rank %d, which %v", len(l.failed), l.Ranks, first.rank, first.exit)
		return exitStatus(first.exit.Code())
	}
	return err
}

// start plans the job and starts its nodes.
func (l *localJob) start(ctx context.Context, command []string) (*supervisor.Host, error) {
	nodes, slots := make([]job.Address, l.nodes), make([]supervisor.Slot, l.nodes)
	for i := range nodes {
		nodes[i].Host, slots[i].Node = "127.0.0.1", i
		var err error
		if slots[i].Listener, nodes[i].Port, err = supervisor.Listen(nodes[i]); err != nil {
			return nil, fmt.Errorf("open a port for node %d: %w", i, err)
		}
	}
	spec, err := l.plan(ctx, nodes, command)
	if err != nil {
		return nil, err
	}
	return supervisor.Start(supervisor.Config{Spec: spec, State: l.state, Disk: l.disk, Slots: slots, CacheSize: int64(l.cacheSize), Notify: notify})
}

// runRanks starts each node's ranks as soon as it is ready, and waits until all have
// ended, or ctx has. It calls abort if a node or rank cannot start.
func (l *localJob) runRanks(ctx context.Context, abort context.CancelCauseFunc, h *supervisor.Host, group *rank.Group) {
	starting, started := context.WithCancel(ctx)
	defer started()
	go showProgress(starting, l.state)

	var all sync.WaitGroup
	for _, n := range h.Nodes {
		all.Go(func() {
			if err := n.Ready(ctx); err != nil {
				abort(err)
				return
			}
			started()
			l.mu.Lock()
			l.ready = time.Now()
			l.mu.Unlock()
			for r := n.Node * l.ranks; r < (n.Node+1)*l.ranks && ctx.Err() == nil; r++ {
				p, err := group.Start(n.Dir, n.Node, r)
				if err != nil {
					abort(err)
					return
				}
				all.Go(func() { l.await(ctx, r, p) })
			}
		})
	}
	all.Wait()
}

// await notes whether a rank fails.
func (l *localJob) await(ctx context.Context, rank int, p *proc.Process) {
	select {
	case <-ctx.Done():
	case <-p.Done():
		l.mu.Lock()
		defer l.mu.Unlock()
		if exit := p.Wait(); exit.Code() != 0 {
			l.failed = append(l.failed, failedRank{rank, exit})
		}
	}
}

// tempDir returns TMPDIR, unless other users could replace what is made in it.
func (l *localJob) tempDir() string {
	const usual = "/tmp"
	dir := os.TempDir()
	if err := owned.Guarded(dir); err != nil && dir != usual && !errors.Is(err, os.ErrNotExist) {
		if !l.quiet {
			notify("the caches are in %s, and not in TMPDIR: %v", usual, err)
		}
		return usual
	}
	return dir
}
