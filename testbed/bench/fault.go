package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/client"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/topology"
	"kestrel.example/treecache/testbed/bench/usage"
)

// A Fault is what happens to one node in the middle of each launch.
type Fault struct {
	// Action is "kill", "pause", or "" for no fault. A pause lasts to the launch's end.
	Action string
	// Victim is "root", or "interior" for the other node with the most descendants.
	Victim string
	At     time.Duration
	// WholeMachine hits every treecache process on the victim's machine, and ends its
	// ranks. Otherwise only the cache process is hit, and its supervisor may restart it.
	WholeMachine bool
}

var signals = map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP}

func (f Fault) check() error {
	if _, ok := signals[f.Action]; !ok && f.Action != "" {
		return fmt.Errorf("unknown fault %q: use kill or pause", f.Action)
	}
	if f.Action != "" && f.Victim != "root" && f.Victim != "interior" {
		return fmt.Errorf("unknown victim %q: use root or interior", f.Victim)
	}
	return nil
}

// choose picks the victim. It fails until the job has a root and the victim is up.
func (f Fault) choose(job status.Job) (victim status.Node, ok bool) {
	root := slices.IndexFunc(job.Nodes, func(n status.Node) bool { return n.Root })
	if root < 0 {
		return victim, false
	}
	if f.Victim == "root" {
		return job.Nodes[root], true
	}
	// Losing the root's machine would be the other fault.
	spared := func(n status.Node) bool { return n.Root || f.WholeMachine && n.Host == job.Nodes[root].Host }
	for _, n := range job.Nodes {
		if !spared(n) && (!ok || n.Descendants > victim.Descendants) {
			victim, ok = n, true
		}
	}
	return victim, ok && victim.Up
}

// A Strike is a fault as it took place.
type Strike struct {
	Fault
	Node, Descendants int
	Host              string
}

func (s *Strike) hit(n NodeRun) bool {
	return s != nil && (n.Node == s.Node || s.WholeMachine && n.Host == s.Host)
}

func (s *Strike) String() string {
	what := "the cache process"
	if s.WholeMachine {
		what = "the whole machine"
	}
	return fmt.Sprintf("%s %s of %s node %d (%s, %d descendants) at %.2f s",
		s.Action, what, s.Victim, s.Node, s.Host, s.Descendants, s.At.Seconds())
}

// inflict carries out the fault if its victim is on this machine, and lifts a pause
// when ctx ends. The collector notices a fault that never took place.
func (m *machine) inflict(ctx context.Context, start starting, abandon context.CancelCauseFunc) {
	if start.Witness == m.name {
		m.nominate(ctx, start.Job, start.At.Add(m.Fault.At))
	}
	var victim status.Node
	if m.guest.Await(ctx, m.topics.victim(), &victim) != nil || victim.Host != m.name {
		return
	}
	if !sleep(ctx, time.Until(start.At.Add(m.Fault.At))) {
		return
	}
	// Only processes that this machine started are ever signalled.
	pids := m.watcher.Family(m.supervisor.pid())
	if !m.Fault.WholeMachine {
		pids = slices.DeleteFunc(pids, func(pid int) bool { return pid != victim.PID })
	}
	if len(pids) == 0 {
		return
	}
	strike := &Strike{Fault: m.Fault, Node: victim.Node, Descendants: victim.Descendants, Host: m.name}
	strike.At = time.Since(start.At)
	m.strike.Store(strike)
	signalAll(pids, signals[m.Fault.Action])
	if m.Fault.WholeMachine {
		abandon(errors.New("the machine was struck"))
	}
	// A stopped supervisor has the kernel resume it, which a paused machine could not.
	for m.Fault.Action == "pause" && m.Fault.WholeMachine && sleep(ctx, 5*time.Millisecond) {
		signalAll(pids, syscall.SIGSTOP)
	}
	<-ctx.Done()
	if m.Fault.Action == "pause" {
		signalAll(usage.Family(m.supervisor.pid()), syscall.SIGCONT)
	}
}

// nominate asks for the job's status until it shows a victim, and tells the collector.
// Nodes are not ready while ranks are held, so it does not wait for that beyond the fault's time.
func (m *machine) nominate(ctx context.Context, jobFile []byte, due time.Time) {
	select {
	case <-m.nodes[0].ready:
	case <-time.After(time.Until(due) - time.Second):
	case <-ctx.Done():
	}
	for again := true; again; again = sleep(ctx, 250*time.Millisecond) {
		if victim, ok := m.Fault.choose(m.candidates(ctx, jobFile)); ok && m.guest.Leave(ctx, m.topics.victim(), victim) == nil {
			return
		}
	}
}

// candidates returns enough of the job's status to choose a victim by, or nothing. Every node's status takes
// a large and busy job over ten seconds to gather, which would put the fault after the peak. Only a
// process's ID needs that, or a build whose job file or summary this one cannot read.
func (m *machine) candidates(ctx context.Context, jobFile []byte) status.Job {
	if spec, err := job.Decode[job.Spec](jobFile); err == nil && m.Fault.WholeMachine {
		if summary, err := client.Summary(ctx, job.Dir(m.slotDir(0))); err == nil {
			return outline(spec, summary)
		}
	}
	all, _ := m.askStatus(ctx) // with no status there is no victim
	return all
}

// outline returns each node's place in a job.
func outline(spec *job.Spec, summary status.Summary) (all status.Job) {
	for node, below := range topology.New(spec.Hosts(), spec.FanOut, spec.MostTrees, spec.Key.Salt()).Descendants() {
		place := status.Place{Node: node, Host: spec.Nodes[node].Host}
		n := status.Node{Node: node, Host: place.Host, Descendants: below, Up: !slices.Contains(summary.Down, place)}
		if n.Root = summary.Root != nil && *summary.Root == place; n.Root {
			n.Descendants = len(spec.Nodes) - 1
		}
		all.Nodes = append(all.Nodes, n)
	}
	return all
}

// sleep reports whether all of d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
