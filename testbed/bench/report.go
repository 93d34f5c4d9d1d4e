package bench

import (
	"fmt"
	"slices"
	"time"

	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/testbed/bench/usage"
	"kestrel.example/treecache/testbed/workload"
)

// What treecache promises.
const (
	mostFetches = 3
	longestCall = 30 * time.Second
)

// A Report sums up one run of one launch. Times count from the common start, and
// leave out nodes that a fault hit.
type Report struct {
	Work   workload.Spec `json:"workload"`
	Method Method        `json:"method"`
	// Run counts from 1, which is the cold one.
	Run          int `json:"run"`
	Machines     int `json:"machines"`
	Nodes        int `json:"nodes"`
	RanksPerNode int `json:"ranks_per_node"`

	Started time.Time     `json:"started,omitzero"`
	Slowest time.Duration `json:"slowest_rank_ns"`
	// Tail is the time that the slowest 1% of ranks took at least.
	Tail   time.Duration `json:"slowest_percent_ns"`
	Median time.Duration `json:"median_rank_ns"`
	// WithCopies is set if the limit is the root's link. It counts what the root sends only for a second copy too.
	WithCopies time.Duration `json:"limit_with_copies_ns,omitempty"`
	// Limit is set if a floor came before, and Capacity on the floor itself.
	Limit    Limit     `json:"limit,omitzero"`
	Capacity *Capacity `json:"capacity,omitempty"`
	// Began is when the last machine began, and Ready when the last node was ready.
	Began time.Duration `json:"last_began_ns"`
	Ready time.Duration `json:"last_ready_ns"`

	// StruckSlowest is the slowest rank that finished on a node that a fault hit.
	StruckSlowest time.Duration `json:"slowest_struck_rank_ns,omitempty"`

	Healthy workload.Result `json:"healthy_nodes"`
	Struck  workload.Result `json:"struck_nodes,omitzero"`
	Strike  *Strike         `json:"fault,omitempty"`
	Lost    []string        `json:"lost_machines,omitempty"`

	Storage   Load          `json:"storage"`
	Bystander Waits         `json:"bystander,omitzero"`
	Prepared  []Preparation `json:"prepared,omitempty"`

	// The last run has the use of the whole launch. Most has each figure's highest
	// on any node, and Supervisor its highest on any machine.
	Most       usage.Use `json:"most_on_a_node,omitzero"`
	Supervisor usage.Use `json:"most_in_a_supervisor,omitzero"`
	Root       *NodeRun  `json:"root,omitempty"`
	// Input is the cost of a launch that reads input, and Hold that of what was fetched while ranks were held.
	Input    Cost      `json:"input_cost,omitzero"`
	Hold     Cost      `json:"hold_cost,omitzero"`
	Timeline *Timeline `json:"timeline,omitempty"`

	// Problems is empty if the run passed.
	Problems []string  `json:"problems,omitempty"`
	ByNode   []NodeRun `json:"by_node,omitempty"`
}

func (s *session) newReport(run int) Report {
	return Report{Work: s.Work, Method: s.Method, Run: run + 1, Machines: len(s.Hosts), Nodes: len(s.Hosts) * s.Nodes, RanksPerNode: s.Ranks}
}

func (r *Report) addRun(c *Config, done map[string]finishing) {
	for _, host := range c.Hosts {
		f, ok := done[host]
		if !ok {
			r.Lost = append(r.Lost, host)
		}
		if f.Strike != nil {
			r.Strike = f.Strike
		}
		if r.Run == 1 {
			r.Began = max(r.Began, f.Began)
		}
		r.ByNode = append(r.ByNode, f.Nodes...)
	}
	var times []time.Duration
	for i, n := range r.ByNode {
		if r.ByNode[i].Struck = r.Strike.hit(n) || slices.Contains(c.Struck, n.Host); r.ByNode[i].Struck {
			r.Struck.Add(n.Result)
			for _, took := range n.Ranks {
				r.StruckSlowest = max(r.StruckSlowest, took)
			}
			continue
		}
		r.Healthy.Add(n.Result)
		r.Ready = max(r.Ready, n.Ready)
		times = append(times, n.Ranks...)
	}
	r.Slowest, r.Tail, r.Median = quantile(times, 1), quantile(times, 0.99), quantile(times, 0.5)
}

func (r *Report) addUse(left map[string]leaving, job status.Job, storage []StorageSample) {
	r.Timeline = &Timeline{Storage: storage, Machines: map[string]usage.Timeline{}}
	for host, l := range left {
		r.Timeline.Machines[host] = l.Timeline
		r.Supervisor = r.Supervisor.Max(l.Use[supervisorSlot])
	}
	statuses := map[int]status.Node{}
	for _, n := range job.Nodes {
		statuses[n.Node] = n
	}
	for i := range r.ByNode {
		n := &r.ByNode[i]
		n.Use, n.Status = left[n.Host].Use[n.Slot], statuses[n.Node]
		r.Most = r.Most.Max(n.Use)
		if n.Status.Root {
			r.Root = n
		}
	}
	if input := r.Work.InputBytes(); input > 0 && r.Run == 1 {
		r.Input = r.Timeline.cost(forever, r.firstHost(), input)
		if served := r.Timeline.storageUntil(r.released()).Bytes; r.Method.cached() && served > input/4 {
			r.Hold = r.Timeline.cost(r.released(), r.firstHost(), served)
		}
	}
}

// firstHost is the machine where the root begins.
func (r *Report) firstHost() string {
	if len(r.ByNode) == 0 {
		return ""
	}
	return r.ByNode[0].Host
}

// released returns when the first healthy node was ready.
func (r *Report) released() time.Duration {
	first := r.Ready
	for _, n := range r.ByNode {
		if !n.Struck {
			first = min(first, n.Ready)
		}
	}
	return first
}

// judge lists the run's problems, which begin with the launch's own failure, if any.
func (r *Report) judge(c *Config, failure error) {
	problem := func(when bool, format string, args ...any) {
		if when {
			r.Problems = append(r.Problems, fmt.Sprintf(format, args...))
		}
	}
	all := r.Healthy
	all.Add(r.Struck)
	problem(failure != nil, "%v", failure)
	problem(all.Wrong > 0, "%d wrong answers, such as %s", all.Wrong, all.FirstWrong)
	problem(r.Healthy.Errors > 0, "%d errors on healthy nodes (%s), such as %s", r.Healthy.Errors, few(r.failing()), r.Healthy.FirstError)
	lost := len(c.healthy(r.Lost))
	problem(lost > c.MayLose, "%d machines were lost, and --may-lose is %d", lost, c.MayLose)
	problem(c.Fault.Action != "" && r.Method != Floor && r.Strike == nil && failure == nil, "the fault did not take place before the victim's ranks were done")
	if c.oneJob(r.Method) {
		fetches := max(r.Storage.MostFetches, r.Storage.MostMisses)
		problem(fetches > mostFetches, "%q was fetched %d times", r.Storage.MostFetched, fetches)
		problem(all.SlowestCall > longestCall, "a call took %v", all.SlowestCall)
	}
}

// failing returns the hosts of the healthy nodes that had errors.
func (r *Report) failing() (hosts []string) {
	for _, n := range r.ByNode {
		if !n.Struck && n.Errors > 0 {
			hosts = append(hosts, n.Host)
		}
	}
	return slices.Compact(hosts)
}
