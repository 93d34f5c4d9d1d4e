package status

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
)

// A Summary is a Job boiled down to a size that does not grow with its nodes.
type Summary struct {
	Owner Owner `json:"owner"`

	Nodes int `json:"nodes"`
	Up    int `json:"nodes_up"`
	// Down holds the first few of the nodes that did not answer.
	Down []Place `json:"down"`
	// Root is nil while there is none.
	Root *Place `json:"root"`
	// Slowest holds the few nodes whose ranks have waited longest.
	Slowest []Wait `json:"slowest"`

	// Ranks, Caches and Storage are totals over the nodes that answered.
	Ranks   Mount   `json:"ranks"`
	Caches  Cache   `json:"caches"`
	Storage Storage `json:"storage"`
	// Problems holds the errors that ranks were given, the most widespread first.
	Problems []Problem `json:"problems"`
}

// An Owner tells one cache on a cluster from the others.
type Owner struct {
	// Job is the scheduler's ID of the job, or "" outside one.
	Job string `json:"job"`
	UID int    `json:"uid"`
}

// A Place names a node.
type Place struct {
	Node int    `json:"node"`
	Host string `json:"host"`
}

// A Wait is the time that a node's ranks have spent waiting for items, summed.
type Wait struct {
	Place
	Seconds float64 `json:"wait_seconds"`
}

// A Problem is a Failure, and how many nodes had it.
type Problem struct {
	Failure
	Nodes int `json:"nodes"`
}

// The most entries in a Summary's lists.
const (
	mostDown     = 8
	mostSlowest  = 3
	mostProblems = 100
)

// Summarize boils j down.
func Summarize(j Job) Summary {
	parts := make([]Summary, len(j.Nodes))
	for i, n := range j.Nodes {
		parts[i] = n.Summary()
	}
	return Merge(parts)
}

// Summary is that of a job of n alone.
func (n Node) Summary() Summary {
	place := Place{n.Node, n.Host}
	if !n.Up {
		return Summary{Nodes: 1, Down: []Place{place}}
	}
	s := Summary{Nodes: 1, Up: 1, Ranks: n.Mount, Caches: n.Cache, Storage: n.Storage}
	if n.Root {
		s.Root = &place
	}
	if n.Mount.WaitSeconds > 0 {
		s.Slowest = []Wait{{place, n.Mount.WaitSeconds}}
	}
	for _, f := range n.Mount.Failures {
		s.Problems = append(s.Problems, Problem{f, 1})
	}
	return s
}

// Merge joins the summaries of parts of a job, so that each node of a tree can pass one up for all below it.
func Merge(parts []Summary) Summary {
	s := Summary{Down: []Place{}, Slowest: []Wait{}, Problems: []Problem{}}
	failures := make(map[Failure]int)
	for _, p := range parts {
		s.Nodes, s.Up, s.Root = s.Nodes+p.Nodes, s.Up+p.Up, cmp.Or(s.Root, p.Root)
		s.Owner = cmp.Or(s.Owner, p.Owner)
		s.Down, s.Slowest = append(s.Down, p.Down...), append(s.Slowest, p.Slowest...)
		for _, problem := range p.Problems {
			failures[problem.Failure] += problem.Nodes
		}
		if len(s.Ranks.Written) == 0 { // other nodes' ranks try much the same
			s.Ranks.Written = p.Ranks.Written
		}
		s.Ranks.Bypassed = append(s.Ranks.Bypassed, p.Ranks.Bypassed...)
		s.Caches.Term = max(s.Caches.Term, p.Caches.Term)
		add(&s.Ranks, p.Ranks)
		add(&s.Caches, p.Caches)
		add(&s.Storage, p.Storage)
	}
	for f, nodes := range maps.All(failures) {
		s.Problems = append(s.Problems, Problem{f, nodes})
	}
	slices.SortFunc(s.Down, func(a, b Place) int { return a.Node - b.Node })
	slices.SortFunc(s.Slowest, func(a, b Wait) int { return cmp.Or(cmp.Compare(b.Seconds, a.Seconds), a.Node-b.Node) })
	slices.SortFunc(s.Problems, func(a, b Problem) int {
		return cmp.Or(b.Nodes-a.Nodes, cmp.Compare(a.Path, b.Path), cmp.Compare(a.Reason, b.Reason))
	})
	s.Down, s.Slowest, s.Problems = first(s.Down, mostDown), first(s.Slowest, mostSlowest), first(s.Problems, mostProblems)
	return s
}

func first[T any](list []T, n int) []T { return list[:min(n, len(list))] }

// add adds each of a node's counters to the job's. Of those tagged "highest" it keeps that.
func add[T Mount | Cache | Storage](job *T, node T) {
	counters := reflect.ValueOf(node)
	for field, total := range reflect.ValueOf(job).Elem().Fields() {
		switch counter := counters.FieldByIndex(field.Index); {
		case field.Tag.Get("sum") == "highest":
			total.SetInt(max(total.Int(), counter.Int()))
		case total.CanInt():
			total.SetInt(total.Int() + counter.Int())
		case total.CanFloat():
			total.SetFloat(total.Float() + counter.Float())
		}
	}
}

// Plus returns the sum of two loads.
func (s Storage) Plus(other Storage) Storage {
	add(&s, other)
	return s
}

// Keepable returns about how many bytes of storage so many caches can keep a
// copy of. The rest of their room goes to what ranks are reading.
func Keepable(cacheSize int64, nodes int) int64 { return cacheSize * int64(nodes) / 5 * 3 }

// Holds is Keepable for this job's caches.
func (s Summary) Holds() int64 {
	if s.Up == 0 {
		return 0
	}
	// Nodes that are still starting will have as much as the others.
	return Keepable(s.Caches.Capacity/int64(s.Up), s.Nodes)
}
