// Package fault runs real treecache jobs under seeded faults. A [Job] tests the
// promises, a [Series] tests them from launch to launch, and a [Trial] times one fault.
// Each runs in a sandbox of its own.
package fault

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/testbed/check"
	"kestrel.example/treecache/testbed/fault/probe"
	"kestrel.example/treecache/testbed/fault/record"
	"kestrel.example/treecache/testbed/fault/rig"
	"kestrel.example/treecache/testbed/fault/world"
	"kestrel.example/treecache/testbed/standin"
)

// The files that a Job leaves in Out, beside the nodes' logs.
const (
	countsFile   = "counts.json"
	timelineFile = "timeline.jsonl"
	rankFiles    = "rank*.jsonl"
)

const (
	// storageOps is the default. It keeps the root's queue busy, so that faults find fetches in flight.
	storageOps = 600
	// savedFile is the saved snapshot, from the top of storage.
	savedFile = "saved/stack.snapshot"
	// absence is how long after the launch absent machines start.
	absence = 5 * time.Second
	// opening is time enough for nodes to open a snapshot, and for ranks to start on it.
	opening = 3 * time.Second
	// calm is the end of a job, in which no fault starts, so that recovery shows.
	calm = 8 * time.Second
	// rankLimit is how long after the world's seconds ranks may still be at work.
	rankLimit = 150 * time.Second
)

// MinMachines is the fewest machines that can spare one. A smaller job has only
// the faults that leave every node healthy.
const MinMachines = 3

// A Job is one run of ranks under faults.
type Job struct {
	rig.Config
	World world.Spec
	// Saved serves the stack from a saved snapshot.
	Saved bool
	// Remembered has the job follow an earlier launch of the same software, some of which has changed since.
	Remembered bool
	// Preloaded holds ranks until the input is cached, and crashes the first machines
	// meanwhile. Storage then fails for good, which excuses nothing.
	Preloaded bool
	// Long, if not "", is a fault to begin with, which outlasts the deadline.
	Long string
	// Absent is how many machines start only after the ranks have.
	Absent int
	// Only limits the faults to these names, unless it is empty.
	Only []string
	// Hold, if not 0, is how long each of those lasts.
	Hold time.Duration
	// Rank is what each node's rank does. The job fills in where and when.
	Rank probe.Config
	// Ops is storage's operations a second, if not the default.
	Ops int
	// Overfull says that the files do not fit the caches.
	Overfull bool
	// Starved says that they are also fetched again faster and more often than storage may serve them, which excuses EIO.
	Starved bool
	// Megabits, if not 0, is the rate of every machine's link.
	Megabits int
	// Root is what must become of the first root.
	Root Fate
}

// A Fate is what becomes of a root.
type Fate string

// The fates. The zero value allows either.
const (
	Stays    Fate = "stay"
	GivesWay Fate = "give way"
)

// A run is a Job in progress.
type run struct {
	Job
	world    *world.World
	disk     string // the real directory behind the stand-in
	storage  *standin.Server
	rig      *rig.Rig
	timeline record.Log
	start    record.Time
	// foreign is a disk that another job left.
	foreign rig.Image
	// earlier is each machine's disk as it was at an earlier crash. Only the heavy deck uses it.
	earlier map[int]rig.Image
	// changed holds the groups that have been changed. Only the light deck uses it.
	changed map[int]bool
	// claims has a lock for each machine, held by the fault that is breaking it.
	claims []sync.Mutex
	// storageClaim is held by the fault that has set the stand-in's mode.
	storageClaim sync.Mutex
	// healed is when the last fault was undone, in Unix nanoseconds.
	healed atomic.Int64
	// wiped says that every node has lost its disk, so that the job may be over.
	wiped bool
	// firstTerm is that of the root when ranks started.
	firstTerm uint64
	// shape is as last surveyed.
	shape atomic.Pointer[shape]
}

// prepare builds storage and machines, and plans the job.
func (j Job) prepare(ctx context.Context) (r *run, err error) {
	r = &run{Job: j, earlier: map[int]rig.Image{}, changed: map[int]bool{}, claims: make([]sync.Mutex, j.Nodes)}
	if r.world, err = world.New(j.World); err != nil {
		return nil, err
	}
	if r.disk, err = rig.TempDir(); err != nil {
		return nil, err
	}
	if err := r.world.Build(r.disk); err != nil {
		return nil, err
	}
	config := standin.Config{Dir: r.disk, Trees: r.world.Trees(), Ops: cmp.Or(j.Ops, storageOps), Below: rig.Below}
	var flags []string
	if j.Saved {
		if err := r.save(ctx, config); err != nil {
			return nil, err
		}
		flags = []string{"--snapshot", filepath.Join(rig.Storage, savedFile)}
		if j.InPlace {
			r.Rank.Misses = 4000
		}
	}
	if j.Preloaded {
		flags = append(flags, "--preload", filepath.Join(rig.Storage, string(r.world.Input.Kind)))
	}
	if r.storage, err = standin.Serve(config); err != nil {
		return nil, err
	}
	if j.Remembered {
		for _, tree := range []string{rig.Storage + "/stack", rig.Storage + "/live"} {
			flags = append(flags, "--software", tree, "--in-place", tree)
		}
		if err := r.launchEarlier(ctx, flags); err != nil {
			return nil, fmt.Errorf("run the earlier launch: %w", err)
		}
	}
	if r.rig, err = rig.New(r.Config, r.storage); err != nil {
		return nil, err
	}
	if err := r.rig.Plan(ctx, flags...); err != nil {
		return nil, err
	}
	r.storage.Reset()
	r.timeline, err = record.CreateLog(filepath.Join(j.Out, timelineFile))
	return r, err
}

// Run runs the job in this process's sandbox. Its error is for what no record
// shows, such as a node that crashed or never came back.
func (j Job) Run(ctx context.Context) error {
	foreign, err := j.foreignDisk(ctx)
	if err != nil {
		return fmt.Errorf("run an earlier job: %w", err)
	}
	r, err := j.prepare(ctx)
	if err != nil {
		return err
	}
	r.foreign = foreign
	if err = r.launch(ctx); err == nil {
		if err = r.injectAll(ctx); err == nil {
			err = r.finish(ctx)
		}
	}
	counts, _ := json.Marshal(r.storage.Counts()) // never fails
	return errors.Join(err, r.rig.Crashes(), os.WriteFile(filepath.Join(j.Out, countsFile), counts, 0o644))
}

// absent returns the machines that miss the launch. They are the first, where the root would be.
func (r *run) absent() []*rig.Machine { return r.rig.Machines[:r.Absent] }

func (r *run) launch(ctx context.Context) error {
	present := r.rig.Machines[r.Absent:]
	for _, m := range r.rig.Machines {
		if r.Megabits == 0 {
			break
		}
		if _, err := m.Slow(r.Megabits); err != nil {
			return err
		}
	}
	var all errgroup.Group
	for i, m := range present {
		all.Go(func() error {
			if r.Preloaded && 2*(i+1) < len(present) {
				return r.startTwice(ctx, m)
			}
			return m.Start(ctx)
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	if r.Preloaded {
		r.storage.SetMode(standin.Fail)
	}
	r.start = record.Now()
	for _, m := range present {
		if err := r.startRanks(ctx, m); err != nil {
			return err
		}
	}
	return nil
}

// startTwice crashes m while it starts, and starts it again with an empty disk.
func (r *run) startTwice(ctx context.Context, m *rig.Machine) error {
	first, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	_ = m.Start(first) // it is killed
	e := record.Event{Kind: record.Crash, Nodes: m.Nodes, Start: record.Now()}
	err := errors.Join(m.Kill(), m.Restore(nil), m.Start(ctx))
	e.End = record.Now()
	return errors.Join(err, r.timeline.Add(e))
}

func (r *run) startRanks(ctx context.Context, m *rig.Machine) error {
	for node, top := range m.Tops {
		for part := range max(1, r.Rank.Parts) {
			// A rank that was killed may have left half a line, so each has its own file.
			log, err := record.CreateLog(filepath.Join(r.Out, fmt.Sprintf("rank%d.%d-%d.jsonl", node, part, time.Now().UnixMilli())))
			if err != nil {
				return err
			}
			orders := Probe{r.Rank, r.World}
			orders.Rank.Top, orders.Rank.Node, orders.Rank.Nodes, orders.Rank.Start, orders.Rank.Part = top, node, r.Nodes, r.start, part
			text, _ := json.Marshal(orders) // never fails
			_, err = m.StartRank(ctx, node, log.File, probeEnvironment, ProbeCommand, string(text))
			if err = errors.Join(err, log.Close()); err != nil {
				return err
			}
		}
	}
	return nil
}

// probeEnvironment has a probe given each error, for its record, where a rank that seeks code would be killed.
var probeEnvironment = []string{"GOMAXPROCS=2", "TREECACHE_PLAIN_ERRORS=1"}

// A Probe is what one rank of a job does.
type Probe struct {
	Rank  probe.Config
	World world.Spec
}

// Run writes the rank's record to standard output.
func (p Probe) Run(ctx context.Context) (err error) {
	if p.Rank.World, err = world.New(p.World); err != nil {
		return err
	}
	p.Rank.Log = record.Log{File: os.Stdout}
	return probe.Run(ctx, p.Rank)
}

// left returns how long the ranks have yet to run.
func (r *run) left() time.Duration {
	return time.Duration((float64(r.World.Seconds) - float64(record.Now()-r.start)) * float64(time.Second))
}

func (r *run) injectAll(ctx context.Context) error {
	if _, err := r.survey(ctx, r.absent()); err != nil {
		return err
	}
	r.firstTerm = r.shape.Load().term
	if r.Saved && r.InPlace && r.Long != "" {
		time.Sleep(opening)
	}
	if r.Absent > 0 {
		p := &play{run: r, ctx: ctx, rng: rand.New(rand.NewPCG(r.World.Seed, 0)), hold: absence}
		if err := p.arrive(); err != nil {
			return err
		}
	}
	var both errgroup.Group
	if len(r.rig.Machines) >= MinMachines {
		both.Go(func() error { return r.deal(ctx, heavyDeck, r.Long) })
	}
	both.Go(func() error { return r.deal(ctx, lightDeck, "") })
	return both.Wait()
}

func (r *run) awaitRanks() error {
	limit := time.After(max(0, r.left()) + rankLimit)
	for _, m := range r.rig.Machines {
		for _, rank := range m.Ranks() {
			select {
			case <-rank.Done:
			case <-limit:
				return fmt.Errorf("a rank on machine %d hangs", m.Number)
			}
			if rank.Err != nil {
				return fmt.Errorf("a rank on machine %d: %w", m.Number, rank.Err)
			}
		}
	}
	return nil
}

// audit reads all files once more, when no fault can excuse an error. A job that has healed must be whole.
func (r *run) audit(ctx context.Context) error {
	if r.Overfull {
		return nil
	}
	time.Sleep(time.Duration(r.healed.Load()-time.Now().UnixNano()) + check.Recovery)
	r.Rank.Pattern, r.Rank.Rest, r.Rank.Threads = probe.Audit, 0, 2
	for _, m := range r.rig.Machines {
		if err := r.startRanks(ctx, m); err != nil {
			return err
		}
	}
	return r.awaitRanks()
}

// finish waits for the ranks, and checks that every file and every node is in use again.
func (r *run) finish(ctx context.Context) error {
	if err := r.awaitRanks(); err != nil {
		return err
	}
	if r.wiped {
		return nil
	}
	if err := r.audit(ctx); err != nil {
		return err
	}
	if r.Remembered && len(r.storage.Counts().Files) >= r.world.Stack.Files {
		return errors.New("the job took nothing from the earlier launch")
	}
	s, err := r.survey(ctx, nil)
	for _, n := range s.Nodes {
		if !n.Up {
			err = errors.Join(err, fmt.Errorf("node %d is down in the last status, with every fault undone", n.Node))
		}
	}
	if stayed := r.shape.Load().term == r.firstTerm; r.Root != "" && stayed != (r.Root == Stays) {
		err = errors.Join(err, fmt.Errorf("the root did not %s", r.Root))
	}
	text, _ := json.MarshalIndent(s, "", " ") // never fails
	return errors.Join(err, os.WriteFile(filepath.Join(r.Out, "status.json"), text, 0o644))
}
