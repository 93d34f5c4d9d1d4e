package launch

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/scratch"
)

const (
	// stopTime is how long agents get to clean up before they are killed.
	stopTime = 10 * time.Second
	// noticeEvery is how often a long wait is explained.
	noticeEvery = 10 * time.Second
	// lookEvery is how often the roll is counted, which is too slow to do for every message.
	lookEvery = 5 * time.Millisecond
)

// Options is what a user chooses about a launch.
type Options struct {
	// Parent is a directory that each host has to itself, under the same name.
	Parent string
	// Port is the first port that a host tries.
	Port int
	// Timeout bounds the start, but for the time that a preload takes.
	Timeout time.Duration
	// AgentFlags are passed on to each agent.
	AgentFlags []string
	// Notify tells the user something.
	Notify func(format string, args ...any)
}

// A Fleet is the agents of one job.
type Fleet struct {
	Cache

	route  route
	hosts  []string
	agent  []string // the agent's arguments
	notify func(format string, args ...any)
	claim  *scratch.Claim

	jobLine  []byte        // set before planned is closed
	planned  chan struct{} // closed when agents may be sent the job
	stopping chan struct{} // closed when agents are to end
	kill     context.CancelFunc
	ended    chan struct{}
	spawned  sync.WaitGroup

	mu      sync.Mutex // guards the rest
	roll    *roll
	serving bool // Start has returned
	logged  int
	// unclean holds the first failures that agents reported as they ended.
	unclean []error
}

// Start runs the job's nodes on a, and returns when most are ready and the rest
// have had their chance. It fills in spec.Nodes. The nodes outlive ctx, until Stop.
func Start(ctx context.Context, a Allocation, spec *job.Spec, o Options) (*Fleet, error) {
	dir := scratch.NewName(o.Parent)
	f := &Fleet{
		Cache: Cache{Dir: dir, Remote: a.Remote(), InPlace: len(spec.Insisted) > 0, Software: len(spec.Software)+len(spec.SavedDirs) > 0},
		route: a.route, hosts: a.names(), roll: newRoll(a.names()), notify: o.Notify,
		agent:   append([]string{"agent", "--dir", dir, "--port", strconv.Itoa(o.Port)}, o.AgentFlags...),
		planned: make(chan struct{}), stopping: make(chan struct{}), ended: make(chan struct{}),
	}
	var err error
	if f.claim, err = scratch.Make(f.home()); err == nil {
		err = f.makeShims()
	}
	if err != nil {
		return nil, fmt.Errorf("--tmp-dir: %w", err)
	}
	if err := f.start(ctx, a, spec, o); err != nil {
		return nil, errors.Join(err, f.Stop())
	}
	return f, nil
}

func (f *Fleet) start(ctx context.Context, a Allocation, spec *job.Spec, o Options) error {
	life, kill := context.WithCancel(context.WithoutCancel(ctx))
	f.kill = kill
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	timeout := time.AfterFunc(o.Timeout, func() { abort(fmt.Errorf("the cache did not start in %v (--start-timeout)", o.Timeout)) })
	defer timeout.Stop()
	go func() {
		defer close(f.ended)
		if err := f.route.deploy(life, f); err != nil {
			abort(err)
		}
		f.spawned.Wait()
	}()
	if err := f.await(ctx, here); err != nil {
		return err
	}

	f.mu.Lock()
	spec.Nodes = f.roll.nodes(a.Hosts, o.Port)
	f.mu.Unlock()
	f.jobLine = append(base64.StdEncoding.AppendEncode(nil, spec.Encode()), '\n')
	close(f.planned)
	if len(spec.Preloads) > 0 {
		timeout.Stop()
	}
	if err := f.await(ctx, ready); err != nil {
		return err
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	f.serving = true
	if _, behind := f.roll.split(ready); len(behind) > 0 {
		f.Partial = true
		f.notify("going on without %d of %d hosts, which may still join: %s", len(behind), len(f.hosts), f.roll.explain(ready))
	}
	return nil
}

// await returns when the roll says that the launch may go on from goal.
func (f *Fleet) await(ctx context.Context, goal stage) error {
	for notice := time.Now().Add(noticeEvery); ; {
		f.mu.Lock()
		done, err := f.roll.settle(goal, time.Now())
		if ctx.Err() != nil {
			err = fmt.Errorf("%w: %s", context.Cause(ctx), f.roll.explain(goal))
		} else if !done && goal == here && time.Now().After(notice) {
			notice = notice.Add(noticeEvery)
			f.notify("still starting: %s", f.roll.explain(goal))
		}
		f.mu.Unlock()
		if done || err != nil {
			return err
		}
		select {
		case <-f.stopping:
			return context.Canceled
		case <-time.After(lookEvery):
		}
	}
}

func (f *Fleet) reached(goal stage) []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	hosts, _ := f.roll.split(goal)
	return hosts
}

// Stop ends the agents, which clean up after themselves.
func (f *Fleet) Stop() error {
	close(f.stopping)
	timeout := time.AfterFunc(stopTime, f.kill)
	<-f.ended
	timeout.Stop()
	f.kill()
	return errors.Join(append(f.unclean, f.claim.Remove())...)
}
