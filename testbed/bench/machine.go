package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/testbed/bench/board"
	"kestrel.example/treecache/testbed/bench/usage"
	"kestrel.example/treecache/testbed/workload"
)

// A machine is one host's part in one launch.
type machine struct {
	*Config
	Launch
	cleanup
	name   string
	guest  board.Guest
	topics topics

	// index is the machine's place among those that joined.
	index     int
	nodes     []*node
	listeners []*os.File
	// copies are the local copies of directories on storage, by name.
	copies map[string]string
	// cores are the numbers of the job's cores.
	cores []string
	// supervisor is the treecache node command, if the method has one.
	supervisor *child
	// device is the network device that watcher samples.
	device  string
	watcher *usage.Watcher
	strike  atomic.Pointer[Strike]
}

func (m *machine) state() string           { return filepath.Join(m.Dir, m.name, "nodes") }
func (m *machine) slotDir(slot int) string { return filepath.Join(m.state(), strconv.Itoa(slot)) }
func (m *machine) number(slot int) int     { return m.index*m.Nodes + slot }

// run does the machine's part in its launch, which for a floor is to be measured.
func (m *machine) run(ctx context.Context) error {
	if m.Method != Floor {
		return m.take(ctx)
	}
	if len(m.Hosts) > 1 {
		if err := m.measureLinks(ctx); err != nil {
			return err
		}
	}
	var ok bool
	if m.Launch, ok = m.warmRun(); !ok {
		return nil
	}
	return m.take(ctx)
}

// take takes part in the launch. A failure of the launch goes to the collector; it
// is returned only if the collector cannot be told.
func (m *machine) take(ctx context.Context) error {
	var open opening
	if err := m.guest.Await(ctx, m.topics.open(), &open); err != nil || open.Failed != "" {
		return err
	}
	left, lost := m.attend(ctx, open)
	failed := m.undo()
	if lost != nil {
		return errors.Join(lost, failed)
	}
	left.Failed = text(failed)
	return m.guest.Leave(ctx, m.topics.close(), left)
}

// attend joins the launch and stays until the collector closes it.
func (m *machine) attend(ctx context.Context, open opening) (left leaving, _ error) {
	joined, err := m.prepare(ctx, net.JoinHostPort(m.Collector, open.StoragePort), open.Stock)
	joined.Failed = text(err)
	if err := m.guest.Leave(ctx, m.topics.open(), joined); err != nil {
		return left, err
	}
	var start starting
	if err := m.guest.Await(ctx, m.topics.run(0), &start); err != nil {
		return left, err
	}
	if m.index = slices.Index(start.Hosts, m.name); m.index < 0 || start.Failed != "" {
		return left, nil
	}
	sleep(ctx, time.Until(start.At))

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Since(start.At)
	if err := m.supply(ctx, start); err != nil {
		return left, err
	}
	m.watcher = m.watch(start.At)
	measure := sync.OnceValues(m.watcher.Stop)
	defer measure()
	working, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	var faults sync.WaitGroup
	defer faults.Wait()
	faulting, spare := context.WithCancel(ctx)
	defer spare()
	first := start
	if m.Fault.Action != "" && m.Method.cached() {
		faults.Go(func() { m.inflict(faulting, first, abandon) })
	}

	for run := range m.Runs {
		sleep(ctx, time.Until(start.At))
		if run > 0 && m.Array && m.Method == Squashed { // a job's mount ends with it
			if err := m.startRivals(ctx, first, run); err != nil {
				return left, err
			}
		}
		done := finishing{Began: began, Nodes: m.runRanks(working, start.At)}
		done.Strike = m.strike.Load()
		if err := m.guest.Leave(ctx, m.topics.run(run), done); err != nil {
			return left, err
		}
		start = starting{}
		if err := m.guest.Await(ctx, m.topics.run(run+1), &start); err != nil {
			return left, err
		}
	}
	left.Use, left.Timeline = measure()
	if m.oneJob(m.Method) && start.Witness == m.name {
		job, err := m.askStatus(ctx)
		if err != nil {
			fmt.Fprintln(os.Stderr, "tcbench:", err)
		}
		if err := m.guest.Leave(ctx, m.topics.status(), job); err != nil {
			return left, err
		}
	}
	return left, m.guest.Await(ctx, m.topics.close(), nil)
}

// runRanks runs each node's ranks as soon as it is ready.
func (m *machine) runRanks(ctx context.Context, start time.Time) []NodeRun {
	ctx, cancel := context.WithDeadlineCause(ctx, start.Add(m.Limit), fmt.Errorf("not done within the limit of %v", m.Limit))
	defer cancel()
	runs := make([]NodeRun, len(m.nodes))
	var all sync.WaitGroup
	for slot := range runs {
		all.Go(func() { runs[slot] = m.runNode(ctx, slot, start) })
	}
	all.Wait()
	return runs
}

func (m *machine) runNode(ctx context.Context, slot int, start time.Time) NodeRun {
	n, run := m.nodes[slot], NodeRun{Host: m.name, Node: m.number(slot), Slot: slot}
	var err error
	select {
	case <-n.ready:
		err = n.failed
	case <-ctx.Done():
		err = fmt.Errorf("never ready: %w", context.Cause(ctx))
	}
	if run.Ready = time.Since(start); err != nil {
		run.Add(workload.Failure(err))
		return run
	}
	results := make(chan workload.Result, m.Ranks)
	for i := range m.Ranks {
		task := rankTask{Work: m.Work, Number: run.Node*m.Ranks + i, Top: n.top, Cached: m.Method.cached(), Project: n.project}
		go func() { results <- task.launch(ctx, m.asRank(slot*m.Ranks+i, n.wrapper), m.watcher.AddRank) }()
	}
	for range m.Ranks {
		// A rank that is stuck in a mount cannot be killed, so it is not waited for.
		select {
		case result := <-results:
			if ctx.Err() == nil {
				run.Add(result)
				run.Ranks = append(run.Ranks, time.Since(start))
				continue
			}
		case <-ctx.Done():
		}
		run.Add(workload.Failure(context.Cause(ctx)))
	}
	return run
}

func (m *machine) askStatus(ctx context.Context) (job status.Job, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	out, err := output(ctx, nil, m.Treecache, "status", "--dir", m.state(), "--json")
	if err != nil {
		return job, err
	}
	return job, json.Unmarshal(out, &job)
}
