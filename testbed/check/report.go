package check

import (
	"fmt"
	"strings"

	"kestrel.example/treecache/testbed/fault/record"
)

// A Violation is one broken promise.
type Violation struct {
	Promise Promise
	Why     string
	// Call is zero if the violation is in the stand-in's counts.
	Call record.Call
}

func (v Violation) String() string {
	c := v.Call
	if c.Op == "" {
		return fmt.Sprintf("%s: %s", v.Promise, v.Why)
	}
	return fmt.Sprintf("%s: node %d, %s %q at offset %d, from %.3f for %.3f s, error %q: %s",
		v.Promise, c.Node, strings.TrimSpace(string(c.Op)+" "+c.How), c.Path, c.Offset, c.Start, c.End-c.Start, c.Err, v.Why)
}

// A Report is the verdict on one run or several.
type Report struct {
	// Violations are in order of time within a run.
	Violations []Violation
	// Checked counts the calls or fetched paths that could have broken each promise.
	Checked map[Promise]int
	Faults  map[record.Kind]int
	// Excused counts the errors that each kind of fault excused.
	Excused map[record.Kind]int
	// Slowest is the longest system call, in seconds, and SlowestHealthy the longest
	// on a healthy node while storage was up.
	Slowest, SlowestHealthy float64
	MostFetches             int
}

func newReport(e Evidence) Report {
	r := Report{Checked: map[Promise]int{}, Faults: map[record.Kind]int{}, Excused: map[record.Kind]int{}}
	for _, event := range e.Timeline {
		r.Faults[event.Kind]++
	}
	return r
}

// Sum returns the report of several runs together.
func Sum(reports []Report) Report {
	sum := newReport(Evidence{})
	for _, r := range reports {
		sum.Violations = append(sum.Violations, r.Violations...)
		addAll(sum.Checked, r.Checked)
		addAll(sum.Faults, r.Faults)
		addAll(sum.Excused, r.Excused)
		sum.Slowest, sum.SlowestHealthy = max(sum.Slowest, r.Slowest), max(sum.SlowestHealthy, r.SlowestHealthy)
		sum.MostFetches = max(sum.MostFetches, r.MostFetches)
	}
	return sum
}

func addAll[K comparable](to, from map[K]int) {
	for k, n := range from {
		to[k] += n
	}
}

func total[K comparable](counts map[K]int) (sum int) {
	for _, n := range counts {
		sum += n
	}
	return sum
}

// FaultCount returns how many faults there were.
func (r Report) FaultCount() int { return total(r.Faults) }

// Err returns nil if every promise was put to the test and kept.
func (r Report) Err() error {
	if len(r.Violations) > 0 {
		return fmt.Errorf("%d violations, the first being %v", len(r.Violations), r.Violations[0])
	}
	for _, p := range Promises {
		if r.Checked[p] == 0 {
			return fmt.Errorf("the record has nothing that tests %q", p)
		}
	}
	return nil
}

// Summary is the report in one line.
func (r Report) Summary() string {
	return fmt.Sprintf("%d faults, %d calls, %d violations, %d excused errors, slowest call %.1f s (%.1f s if healthy), most fetches %d",
		r.FaultCount(), r.Checked[Deadline], len(r.Violations), total(r.Excused), r.Slowest, r.SlowestHealthy, r.MostFetches)
}

// String is the whole report, with the first violation of each sort.
func (r Report) String() string {
	var table, first strings.Builder
	broken, shown := map[Promise]int{}, map[string]bool{}
	for _, v := range r.Violations {
		broken[v.Promise]++
		if sort := fmt.Sprint(v.Promise, v.Call.Op, v.Call.How, v.Call.Err); !shown[sort] {
			shown[sort] = true
			fmt.Fprintln(&first, v)
		}
	}
	fmt.Fprintf(&table, "%-28s %10s %8s\n", "promise", "checked", "broken")
	for _, p := range Promises {
		fmt.Fprintf(&table, "%-28s %10d %8d\n", p, r.Checked[p], broken[p])
	}
	list := func(counts map[record.Kind]int) string { return strings.TrimPrefix(fmt.Sprint(counts), "map") }
	return fmt.Sprintf("%s%sfaults: %s\nexcused errors: %s\n%s\n", &first, &table, list(r.Faults), list(r.Excused), r.Summary())
}
