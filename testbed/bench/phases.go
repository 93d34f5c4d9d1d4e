package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"kestrel.example/treecache/testbed/bench/usage"
	"kestrel.example/treecache/testbed/workload"
)

// lastShown is how many of a phase's last machines get a row.
const lastShown = 3

// A phase is one part of a launch, which each machine goes through at its own pace.
type phase struct {
	name string
	// spans has one for each healthy machine, in the order in which they finished.
	spans []span
	calls workload.Calls
	// rankTime is the time that all ranks together spent in the phase.
	rankTime time.Duration
}

// A span is one machine's time in a phase.
type span struct {
	host     string
	from, to time.Duration
}

// finished returns when the share q of the machines had finished.
func (p phase) finished(q float64) time.Duration {
	return p.spans[min(int(q*float64(len(p.spans))), len(p.spans)-1)].to
}

// phases divides the run: machines wait to be ready, and then do each step of the workload.
func (r Report) phases() []phase {
	names := []string{"until ready", string(r.Work.Name)}
	if r.Work.IsWholeLaunch() {
		names = []string{"until ready", "software", "input"}
	}
	phases, ends := make([]phase, len(names)), map[string][]time.Duration{}
	for _, n := range r.ByNode {
		if n.Struck || len(n.Ranks) == 0 {
			continue
		}
		own := []time.Duration{0, n.Ready, slices.Max(n.Ranks)}
		phases[1].calls.Add(n.Calls)
		if r.Work.IsWholeLaunch() {
			own = slices.Insert(own, 2, n.Loaded.Sub(r.Started))
			phases[2].calls.Add(n.InputCalls)
		}
		if ends[n.Host] == nil {
			ends[n.Host] = make([]time.Duration, len(own))
		}
		for i := range phases {
			phases[i].rankTime += (own[i+1] - own[i]) * time.Duration(len(n.Ranks))
			ends[n.Host][i+1] = max(ends[n.Host][i+1], own[i+1])
		}
	}
	for i := range phases {
		phases[i].name = names[i]
		for host, at := range ends {
			phases[i].spans = append(phases[i].spans, span{host, at[i], at[i+1]})
		}
		slices.SortFunc(phases[i].spans, func(a, b span) int { return cmp.Or(cmp.Compare(a.to, b.to), cmp.Compare(a.host, b.host)) })
	}
	return phases
}

// WritePhases writes where the run's time went, as Markdown tables.
func (r Report) WritePhases(w io.Writer) error {
	phases := r.phases()
	if r.Timeline == nil || len(phases[0].spans) == 0 {
		return errors.New("this row has no timeline of ranks that finished")
	}
	fmt.Fprintf(w, "%s, %s: %d machines and %d ranks took %s s, with %d operations on storage.\n",
		r.Work.Name, r.Method, r.Machines, r.Nodes*r.RanksPerNode, seconds(r.Slowest), r.Storage.Total)
	if r.Limit.Time > 0 {
		fmt.Fprintf(w, "The limit is %s s (%s), so the ratio is %.2f.\n", seconds(r.Limit.Time), r.Limit.Name, r.Slowest.Seconds()/r.Limit.Time.Seconds())
	}
	r.writeEnds(w, phases)
	writeCalls(w, phases)
	r.writeShares(w, phases)
	r.writeLast(w, phases)
	return nil
}

func (r Report) writeEnds(w io.Writer, phases []phase) {
	heading(w, "phase", "half had finished, s", "90%", "the last", "tail", "storage's operations a second, up to the 90%")
	var before time.Duration
	for _, p := range phases {
		most, last := p.finished(0.9), p.finished(1)
		ops := r.Timeline.storageUntil(most).Ops - r.Timeline.storageUntil(before).Ops
		row(w, p.name, seconds(p.finished(0.5)), seconds(most), seconds(last), seconds(last-most), cell("%.0f", perSecond(ops, most-before)))
		before = most
	}
}

func writeCalls(w io.Writer, phases []phase) {
	heading(w, "phase", "call", "count", "typical", "slowest 1%", "slowest", "share of ranks' time")
	for _, p := range phases {
		for i, l := range []workload.Latencies{p.calls.Miss, p.calls.Open, p.calls.Read} {
			if l.Count > 0 {
				row(w, p.name, []string{"miss", "open", "read"}[i], humanize.Comma(l.Count),
					brief(l.Quantile(0.5)), brief(l.Quantile(0.99)), brief(l.Quantile(1)), percent(l.Total, p.rankTime))
			}
		}
	}
}

// writeShares says what the cores did in each phase, until 90% of the machines had finished it.
func (r Report) writeShares(w io.Writer, phases []phase) {
	heading(w, slices.Concat([]string{"phase, up to the 90%", "machines"}, workColumns)...)
	for _, p := range phases {
		var root, others usage.Sample
		for _, s := range p.spans {
			s.to = max(s.from, min(s.to, p.finished(0.9)))
			if s.host == r.rootHost() {
				root = r.work(s)
			} else {
				others = others.Plus(r.work(s), 1)
			}
		}
		row(w, slices.Concat([]string{p.name, "the root's"}, workCells(root))...)
		if len(p.spans) > 1 {
			row(w, slices.Concat([]string{p.name, "mean of the others"}, workCells(others))...)
		}
	}
}

// writeLast sets the machines that ended each phase last beside the middle one.
func (r Report) writeLast(w io.Writer, phases []phase) {
	heading(w, slices.Concat([]string{"phase", "machine", "began, s", "ended", "ranks' CPU s"}, workColumns)...)
	for _, p := range phases {
		show := func(which string, s span) {
			if s.host == r.rootHost() {
				which += ", the root's"
			}
			work := r.work(s)
			row(w, slices.Concat([]string{p.name, which, seconds(s.from), seconds(s.to), seconds(work.Ranks)}, workCells(work))...)
		}
		show("middle", p.spans[len(p.spans)/2])
		for i := min(lastShown, len(p.spans)); i > 0; i-- {
			show(humanize.Ordinal(i)+" from the end", p.spans[len(p.spans)-i])
		}
	}
}

func (r Report) rootHost() string {
	if r.Root == nil {
		return r.firstHost()
	}
	return r.Root.Host
}

// work returns what a machine did in a span.
func (r Report) work(s span) usage.Sample {
	samples := r.Timeline.Machines[s.host]
	return samples.Until(s.to).Plus(samples.Until(s.from), -1)
}

var workColumns = []string{"ranks", "cache", "network and the rest", "disk", "taken by the host", "idle", "MB/s out", "in"}

func workCells(s usage.Sample) []string {
	all := s.Busy + s.Idle
	return []string{
		percent(s.Ranks, all), percent(s.Watched, all), percent(max(0, s.Busy-s.Ranks-s.Watched), all),
		percent(s.Disk, all), percent(s.Stolen, all), percent(s.Idle-s.Disk-s.Stolen, all),
		cell("%.0f", perSecond(s.Sent, s.At)/humanize.MByte), cell("%.0f", perSecond(s.Received, s.At)/humanize.MByte),
	}
}

func perSecond(count int64, in time.Duration) float64 { return float64(count) / max(in, 1).Seconds() }

func percent(part, whole time.Duration) string {
	return fmt.Sprintf("%.0f%%", 100*part.Seconds()/max(whole, 1).Seconds())
}

// brief shows a time with two figures.
func brief(d time.Duration) string {
	unit := time.Duration(1)
	for d/unit >= 100 {
		unit *= 10
	}
	return d.Round(unit).String()
}

func heading(w io.Writer, names ...string) {
	fmt.Fprintln(w)
	row(w, names...)
	fmt.Fprintln(w, strings.Repeat("|---", len(names))+"|")
}

func row(w io.Writer, cells ...string) { fmt.Fprintln(w, "| "+strings.Join(cells, " | ")+" |") }
