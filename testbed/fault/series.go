package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/testbed/check"
	"kestrel.example/treecache/testbed/fault/probe"
	"kestrel.example/treecache/testbed/fault/record"
	"kestrel.example/treecache/testbed/fault/rig"
	"kestrel.example/treecache/testbed/fault/software"
	"kestrel.example/treecache/testbed/fault/world"
	"kestrel.example/treecache/testbed/standin"
)

const (
	// launchFaults and launchEdits are the most of each in one launch. Up to twice as many edits come before it.
	launchFaults, launchEdits = 3, 4
	// busyFor is how long into a launch its root is still fetching.
	busyFor = 1500 * time.Millisecond
)

// SeriesFaults are those that a Series has by default. Most hit the root.
var SeriesFaults = []string{"kill-root-cache", "kill-root-cache", "kill-root-cache", "kill-cache", "crash", "pause", "harm-memory"}

// A Series is one program, launched again and again while its software is edited, its memory is
// harmed and its nodes fail. Each launch is held against a direct read from just before it.
type Series struct {
	rig.Config
	Seed     uint64
	Launches int
	// Saved serves the software from a saved snapshot, which is saved again before some launches.
	// The direct read is then from that time, and edits excuse nothing.
	Saved bool
	// Edits and Faults are the names of those to draw from.
	Edits, Faults []string
	// Keep keeps the records of launches that pass too.
	Keep bool
}

// A Launch is the outcome of one job of a Series.
type Launch struct {
	Name   string
	Report check.Report
	// Failure is "" if it passed.
	Failure string
	// Spared says that storage served under half of the software's files, so a memory or a snapshot had the rest.
	Spared bool
}

// A series is a Series in progress.
type series struct {
	Series
	rng      *rand.Rand
	disk     string
	software *software.Tree
	truth    *world.World
	// snapshot is the saved one's path.
	snapshot string
	// oldMemory is the memory as it was at its last harm.
	oldMemory rig.Image
	// clusters each run one job at a time, and share the software and the memory.
	clusters []*run
}

// Run runs the series in this process's sandbox.
func (c Series) Run(ctx context.Context) (launches []Launch, err error) {
	s := &series{Series: c, rng: rand.New(rand.NewPCG(c.Seed, 1))}
	if err := s.prepare(ctx); err != nil {
		return nil, err
	}
	for round := range s.Launches {
		if err := s.between(ctx, round); err != nil {
			return nil, fmt.Errorf("before launch %d: %w", round, err)
		}
		jobs := s.clusters[:1]
		if round%5 == 4 {
			jobs = s.clusters
		}
		for i, r := range jobs {
			r.Out = filepath.Join(s.Out, fmt.Sprintf("launch%d%c", round, 'a'+i))
		}
		err := s.launch(ctx, jobs)
		for _, r := range jobs {
			launches = append(launches, s.judge(r, err))
		}
		if err != nil {
			break
		}
	}
	return launches, nil
}

func (s *series) prepare(ctx context.Context) (err error) {
	if s.disk, err = rig.TempDir(); err != nil {
		return err
	}
	if s.software, err = software.Install(s.disk, s.Seed); err != nil {
		return err
	}
	settled := time.Now().Add(storage.Settling) // or no file would be remembered
	shared, err := rig.SharedDir()
	if err != nil {
		return err
	}
	s.Memory, s.snapshot = filepath.Join(shared, "memory"), filepath.Join(shared, "env.snapshot")
	// Software that no command leads to would be served in place.
	s.PlanFlags = slices.Concat(s.PlanFlags, []string{"--", filepath.Join(rig.Storage, software.Program)})
	for i := range 2 {
		r := &run{
			Job:     Job{Config: s.Config, World: world.Spec{Seed: s.Seed, Seconds: 1, Bytes: mib}, Rank: probe.Config{Pattern: probe.Program, Threads: 2, Parts: 2, Rest: time.Millisecond}},
			earlier: map[int]rig.Image{}, claims: make([]sync.Mutex, s.Nodes),
		}
		r.Out = filepath.Join(s.Out, fmt.Sprintf("cluster-%c", 'a'+i))
		if r.storage, err = standin.Serve(standin.Config{Dir: s.disk, Ops: storageOps / 2, Below: rig.Below}); err != nil {
			return err
		}
		if r.rig, err = rig.New(r.Config, r.storage); err != nil {
			return err
		}
		s.clusters = append(s.clusters, r)
	}
	if s.Saved {
		return nil
	}
	return storage.AwaitClock(ctx, settled)
}

// between does what comes before a launch, and ends with the direct read.
func (s *series) between(ctx context.Context, round int) (err error) {
	for range min(round, 1) * s.rng.IntN(2*launchEdits+1) {
		_, editErr := s.software.Edit(s.Edits, nil)
		err = errors.Join(err, editErr)
	}
	// Launches are as if an hour apart, since the draft that a killed root leaves keeps others from writing for a while.
	drafts, _ := filepath.Glob(s.Memory + "/*/*.draft") // the pattern is sound
	for _, draft := range drafts {
		then := time.Now().Add(-time.Hour)
		err = errors.Join(err, os.Chtimes(draft, then, then))
	}
	if s.rng.IntN(4) == 0 && slices.Contains(s.Faults, string(record.HarmMemory)) {
		err = errors.Join(err, s.harmMemory(s.rng))
	}
	if err != nil || s.Saved && round%2 == 1 {
		return err
	}
	if s.Saved {
		if err := s.clusters[0].rig.Run(ctx, "snapshot", "save", filepath.Join(rig.Storage, software.Top), "--out", s.snapshot); err != nil {
			return err
		}
	}
	s.truth, err = world.Scan(s.disk)
	return err
}

// launch runs a job on each of the clusters at once. Only the first has faults.
func (s *series) launch(ctx context.Context, jobs []*run) error {
	top := filepath.Join(rig.Storage, software.Top)
	flags := []string{"--software", top, "--in-place", top} // it has too many files to be checked for RPATHs
	if s.Saved {
		flags = []string{"--snapshot", s.snapshot}
		_ = s.rng.IntN(3) // the faults that a seed stands for depend on this draw
	}
	each := func(step func(r *run) error) error {
		var all errgroup.Group
		for _, r := range jobs {
			all.Go(func() error { return step(r) })
		}
		return all.Wait()
	}
	err := each(func(r *run) (err error) {
		if err := errors.Join(os.Mkdir(r.Out, 0o755), r.rig.Plan(ctx, flags...)); err != nil {
			return err
		}
		r.storage.Reset()
		if r.timeline, err = record.CreateLog(filepath.Join(r.Out, timelineFile)); err != nil {
			return err
		}
		return r.launch(ctx)
	})
	if err != nil {
		return err
	}
	var both errgroup.Group
	editing, striking := rand.New(rand.NewPCG(s.rng.Uint64(), 0)), rand.New(rand.NewPCG(s.rng.Uint64(), 0))
	both.Go(func() error { return s.edit(editing, jobs) })
	both.Go(func() error { return s.strike(ctx, striking, jobs[0]) })
	return errors.Join(both.Wait(), each(func(r *run) error {
		err := r.awaitRanks()
		for _, m := range r.rig.Machines {
			err = errors.Join(err, m.Shutdown())
		}
		return errors.Join(err, r.rig.Crashes(), r.timeline.Close())
	}))
}

// edit edits the software under running jobs.
func (s *series) edit(rng *rand.Rand, jobs []*run) (err error) {
	launched, noted := s.software.Version(), map[[2]string]bool{}
	for range rng.IntN(launchEdits + 1) {
		time.Sleep(between(rng, 0, busyFor/2))
		events, editErr := s.software.Edit(s.Edits, launched)
		err = errors.Join(err, editErr)
		for _, e := range events {
			if s.Saved {
				e.Kind, e.Path = record.Rewrite, "" // which excuses no error
			}
			if what := [2]string{string(e.Kind), e.Path}; !noted[what] {
				noted[what] = true
				for _, r := range jobs {
					err = errors.Join(err, r.timeline.Add(e))
				}
			}
		}
	}
	return err
}

func (s *series) strike(ctx context.Context, rng *rand.Rand, r *run) error {
	for range rng.IntN(launchFaults + 1) {
		time.Sleep(between(rng, 0, busyFor))
		if _, err := r.survey(ctx, nil); err != nil {
			return err
		}
		p := &play{run: r, ctx: ctx, rng: rand.New(rand.NewPCG(rng.Uint64(), 0)), hold: between(rng, 0, 2*busyFor)}
		var err error
		if name := s.Faults[rng.IntN(len(s.Faults))]; name == string(record.HarmMemory) {
			err = p.end(p.event(record.HarmMemory), s.harmMemory(p.rng))
		} else {
			err = cardNamed(name).play(p)
		}
		if p.release(); err != nil {
			return err
		}
	}
	return nil
}

// harmMemory removes the memory, or else damages, removes or puts back an old version of some of its files.
// A job may be writing there, so files come and go.
func (s *series) harmMemory(rng *rand.Rand) (err error) {
	now := rig.Image{}
	_ = filepath.WalkDir(s.Memory, func(name string, _ fs.DirEntry, _ error) error {
		if data, err := os.ReadFile(name); err == nil {
			now[name] = data
		}
		return nil
	})
	old := s.oldMemory
	s.oldMemory = now
	if rng.IntN(8) == 0 {
		_ = os.RemoveAll(s.Memory)
		return nil
	}
	damaged := now.Damaged(rng.Uint64())
	for _, name := range slices.Sorted(maps.Keys(now)) {
		var harmErr error
		switch roll := rng.IntN(8); {
		case roll == 0:
			harmErr = os.Remove(name)
		case roll == 1:
			harmErr = overwrite(name, old[name])
		case roll == 2:
			harmErr = overwrite(name, damaged[name])
		case roll < 7 && len(now[name]) > 0: // which only a checksum shows
			flipped := slices.Clone(now[name])
			flipped[rng.IntN(len(flipped))] ^= 1 << rng.IntN(8)
			harmErr = overwrite(name, flipped)
		}
		if !errors.Is(harmErr, fs.ErrNotExist) {
			err = errors.Join(err, harmErr)
		}
	}
	return err
}

// overwrite gives a file other content, and makes none if it has gone.
func overwrite(name string, data []byte) error {
	f, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Truncate(int64(len(data))), f.Close())
}

// judge checks the job that r has just run, and removes its records if it has passed.
func (s *series) judge(r *run, runErr error) Launch {
	counts := r.storage.Counts()
	text, _ := json.Marshal(counts) // never fails
	writeErr := os.WriteFile(filepath.Join(r.Out, countsFile), text, 0o644)
	l := Launch{Name: filepath.Base(r.Out), Spared: 2*len(counts.Files) < s.truth.Files()}
	evidence, err := r.evidence()
	if err == nil {
		evidence.World = s.truth
		l.Report = check.Run(evidence)
		err = l.Report.Err()
	}
	if err = errors.Join(runErr, writeErr, err); err != nil {
		l.Failure = err.Error()
	} else if !s.Keep {
		_ = os.RemoveAll(r.Out) // at worst some scratch is left
	}
	return l
}
