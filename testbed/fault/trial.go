package fault

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/testbed/fault/record"
	"kestrel.example/treecache/testbed/fault/rig"
	"kestrel.example/treecache/testbed/seeded"
	"kestrel.example/treecache/testbed/standin"
	"kestrel.example/treecache/testbed/workload"
)

// A Target is the nodes that a trial's fault hits.
type Target string

// The targets.
const (
	Interior Target = "interior node"
	Root     Target = "root"
	Tenth    Target = "10% of nodes"
)

// A Trial is one cold launch of a benchmark workload with at most one fault,
// which is never undone. Each machine has one node.
type Trial struct {
	rig.Config
	Work workload.Spec
	// Fault is "" for none. It hits Target at time At.
	Fault  record.Kind
	Target Target
	At     time.Duration
	// Seed chooses the nodes of Tenth.
	Seed uint64
}

// An Outcome is what a trial's healthy nodes saw.
type Outcome struct {
	workload.Result
	// Slowest is from the start of the cache to the end of the last rank.
	Slowest time.Duration
	// Refetches and MostFetches are the stand-in's.
	Refetches   int64
	MostFetches int
	// Suspicions counts the peers that nodes gave up on. It is set only with no fault, when all are false.
	Suspicions int64
}

// Run runs the trial in this process's sandbox.
func (t Trial) Run(ctx context.Context) (o Outcome, err error) {
	storage, err := standin.Serve(standin.Config{Ops: standin.DefaultOps, Below: rig.Below, Trees: []standin.Tree{{Spec: t.Work.Tree}}})
	if err != nil {
		return o, err
	}
	r, err := rig.New(t.Config, storage)
	if err != nil {
		return o, err
	}
	tree := string(t.Work.Tree.Kind)
	// A launch waits for storage's next whole second, which would blur a comparison by up to that much.
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1500 * time.Millisecond)))
	start := time.Now()
	if err := r.Plan(ctx, "--path", path.Join(rig.Storage, tree)); err != nil {
		return o, err
	}
	results, ranks := make([]bytes.Buffer, t.Nodes), make([]*rig.Rank, t.Nodes)
	err = r.Start(ctx, r.Machines, func(m *rig.Machine) (err error) {
		node := m.Nodes[0]
		work, _ := json.Marshal(Work{t.Work, node, path.Join(m.Tops[node], tree)}) // never fails
		ranks[node], err = m.StartRank(ctx, node, &results[node], workload.Environment, WorkCommand, string(work))
		return err
	})
	if err != nil {
		return o, err
	}
	victims, err := t.strike(ctx, r, start)
	if err != nil {
		return o, err
	}
	for node, rank := range ranks {
		if slices.Contains(victims, node) {
			continue
		}
		<-rank.Done
		var result workload.Result
		if err := errors.Join(rank.Err, json.Unmarshal(results[node].Bytes(), &result)); err != nil {
			return o, fmt.Errorf("the rank on node %d: %w", node, err)
		}
		o.Add(result)
		o.Slowest = max(o.Slowest, rank.Ended.Sub(start))
	}
	counts := storage.Counts()
	o.Refetches, o.MostFetches = counts.Refetches, counts.MostFetches
	if t.Fault == "" {
		s, _, err := survey(ctx, r, nil)
		if err != nil {
			return o, err
		}
		for _, n := range s.Nodes {
			o.Suspicions += n.Cache.Suspicions
		}
	}
	return o, r.Crashes()
}

// strike injects the trial's fault on time, and returns the nodes that it hit.
func (t Trial) strike(ctx context.Context, r *rig.Rig, start time.Time) ([]int, error) {
	if t.Fault == "" {
		return nil, nil
	}
	_, found, err := survey(ctx, r, nil)
	if err != nil {
		return nil, err
	}
	victims := map[Target][]int{
		Interior: {found.interior}, Root: {found.root},
		Tenth: rand.New(rand.NewPCG(t.Seed, 0)).Perm(t.Nodes)[:tenthOf(t.Nodes)],
	}[t.Target]
	time.Sleep(time.Until(start.Add(t.At)))
	var all errgroup.Group
	for _, node := range victims {
		all.Go(func() error { _, err := inject(t.Fault, r.MachineOf(node)); return err })
	}
	return victims, all.Wait()
}

// Work is what one rank of a trial does.
type Work struct {
	Spec workload.Spec
	Rank int
	Top  string
}

// Run does the work. Between epochs it drops the kernel's copy of the files, as
// a real machine would with an input that dwarfs its memory.
func (w Work) Run() (sum workload.Result) {
	tree, err := seeded.New(w.Spec.Tree)
	if err != nil {
		return workload.Failure(err)
	}
	once := w.Spec
	once.Epochs = 1
	for epoch := range w.Spec.Epochs {
		if epoch > 0 {
			once.Late = 0
			for _, file := range tree.All() {
				if f, err := os.Open(path.Join(w.Top, file.Path)); err == nil { // the epoch reports any error
					_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
					f.Close()
				}
			}
		}
		sum.Add(once.Run(w.Rank+epoch*rig.MaxMachines, w.Top))
	}
	return sum
}
