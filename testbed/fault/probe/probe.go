// Package probe is the rank of a fault run. It keeps asking questions and records
// the answers. It judges nothing: that is for package check.
package probe

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/testbed/fault/record"
	"kestrel.example/treecache/testbed/fault/world"
)

const (
	// Threads is above one so that a call that waits does not end the node's load.
	Threads = 2
	// overdue is when a system call is recorded as pending, in case it never returns.
	overdue = 31 * time.Second
)

// Config says what a rank does.
type Config struct {
	World *world.World
	// Top is the top of storage, as seen through the cache.
	Top  string
	Node int
	// Start is when the job's ranks began. Ranks that agree on it want the same new files at the same time.
	Start record.Time
	// Rest is each thread's pause between calls.
	Rest time.Duration
	Log  record.Log
}

// Run makes calls until ctx ends or the world's seconds have passed.
func Run(ctx context.Context, c Config) error {
	if err := c.Log.Add(record.Header{World: c.World.Spec}); err != nil {
		return fmt.Errorf("write the record: %w", err)
	}
	group, ctx := errgroup.WithContext(ctx)
	for thread := range Threads {
		rng := rand.New(rand.NewPCG(c.World.Seed, uint64(c.Node*Threads+thread)))
		group.Go(func() error { return c.loop(ctx, rng) })
	}
	return group.Wait()
}

func (c Config) loop(ctx context.Context, rng *rand.Rand) error {
	a, err := newAsker(c.Top)
	if err != nil {
		return err
	}
	defer a.close()
	for ctx.Err() == nil {
		elapsed := float64(record.Now() - c.Start)
		if elapsed >= float64(c.World.Seconds) {
			break
		}
		question := picker{c.World, rng, max(0, elapsed)}.pick()
		question.Node, question.Start = c.Node, record.Now()
		a.onOverdue = func() {
			pending := question
			pending.End, pending.Longest, pending.Err = record.Now(), overdue.Seconds(), record.Pending
			_ = c.Log.Add(pending) // a log that fails does so again below
		}
		if err := c.Log.Add(a.ask(question)); err != nil {
			return fmt.Errorf("write the record: %w", err)
		}
		time.Sleep(c.Rest)
	}
	return nil
}
