package bench

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"kestrel.example/treecache/testbed/bench/usage"
)

const rowFormat = "%-12v %-19v %6v %5v | %8v %7v %7v %6v %6v | %7v %5v %4v | %5v %5v %6v | %5v %5v %6v | %5v %v\n"

// WriteHeading writes the top of the table.
func WriteHeading(w io.Writer) {
	fmt.Fprintf(w, "%-45s | %-38s | %-18s | %-18s | %-18s | %s\n", "", "seconds", "storage", "most on a node", "root", "against the floor")
	fmt.Fprintf(w, rowFormat, "workload", "method", "nodes", "ranks", "slowest", "1%", "median", "ready", "call",
		"ops", "fetch", "miss", "anon", "file", "cpu", "conns", "anon", "cpu", "ratio", "limit")
}

// WriteRow writes the report as a row of the table, and then its notes.
func (r Report) WriteRow(w io.Writer) {
	method := string(r.Method)
	if r.Run > 1 {
		method += fmt.Sprint("/", r.Run)
	}
	var root NodeRun
	if r.Root != nil {
		root = *r.Root
	}
	ratio, limit := "-", "-"
	if r.Limit.Time > 0 {
		ratio, limit = cell("%.2f", float64(r.Slowest)/float64(r.Limit.Time)), r.Limit.Name+":"+seconds(r.Limit.Time)
	}
	fmt.Fprintf(w, rowFormat, r.Work.Name, method, r.Nodes, r.RanksPerNode,
		seconds(r.Slowest), seconds(r.Tail), seconds(r.Median), seconds(r.Ready), seconds(r.Healthy.SlowestCall),
		r.Storage.Total, r.Storage.MostFetches, r.Storage.MostMisses,
		mebibytes(r.Most.Anonymous), mebibytes(r.Most.FileBacked), cell("%.1f", r.Most.CPUSeconds),
		cell("%.0f", float64(root.Status.Cache.Connections)), mebibytes(root.Anonymous), cell("%.1f", root.CPUSeconds), ratio, limit)
	for _, note := range r.notes() {
		fmt.Fprintln(w, "    "+note)
	}
}

func (r Report) notes() (notes []string) {
	note := func(when bool, format string, args ...any) {
		if when {
			notes = append(notes, fmt.Sprintf(format, args...))
		}
	}
	for _, p := range r.Prepared {
		throttled := ""
		if p.Least > p.Took {
			throttled = fmt.Sprintf(", which take the launch's storage %s s", seconds(p.Least))
		}
		note(r.Run == 1, "beforehand: %s, %s s and %d operations%s", p.What, seconds(p.Took), p.Ops, throttled)
	}
	if c := r.Capacity; c != nil {
		note(c.Links != nil, "%v", c.Links)
		note(c.Warm > 0, "a warm run took %s s", seconds(c.Warm))
	}
	note(r.Bystander.Count > 0, "%v", r.Bystander)
	note(r.Method != Floor && r.WithCopies > r.Limit.Time, "with second copies of its own ranks' share the root's link needs %s s, a ratio of %.2f",
		seconds(r.WithCopies), r.Slowest.Seconds()/r.WithCopies.Seconds())
	note(r.Input.Network > 0, "input: %v", r.Input)
	note(r.Hold.Network > 0, "input fetched in the hold of %s s: %v", seconds(r.released()), r.Hold)
	note(r.Began > 250*time.Millisecond, "the last machine began at %s s", seconds(r.Began))
	note(!r.Healthy.Loaded.IsZero(), "the last rank had its stack at %s s", seconds(r.Healthy.Loaded.Sub(r.Started)))
	note(r.Method.cached() && r.Storage.Others > 0, "%d operations came from other machines than the root's", r.Storage.Others)
	if r.Root != nil {
		s := r.Root.Status.Storage
		note(s.Prefetched > 0, "the root fetched %d items ahead; storage gave %s",
			s.Prefetched, humanize.Bytes(uint64(r.Storage.Bytes)))
	}
	note(r.Strike != nil, "fault: %v", r.Strike)
	note(len(r.Lost) > 0 || slices.ContainsFunc(r.ByNode, func(n NodeRun) bool { return n.Struck }),
		"%d refetches; %d errors on healthy nodes; %d on struck ones, whose slowest rank took %s s; started at Unix time %.1f",
		r.Storage.Refetches, r.Healthy.Errors, r.Struck.Errors, seconds(r.StruckSlowest), float64(r.Started.UnixMilli())/1000)
	note(r.Method.cached() && r.Run == 1 && r.Storage.Refetches > 0, "fetched most often: %q", r.Storage.MostFetched)
	note(len(r.Lost) > 0, "lost: %s", few(r.Lost))
	for _, p := range r.Problems {
		note(true, "FAILED: %s", p)
	}
	return notes
}

// WriteMachines writes a line for each machine of the launch.
func (r Report) WriteMachines(w io.Writer) {
	if r.Capacity != nil && r.Capacity.Links != nil {
		links := r.Capacity.Links
		for i, host := range links.Hosts {
			fmt.Fprintf(w, "    %s: uplink %d MB/s, downlink %d\n", host, links.Up[i]/humanize.MByte, links.Down[i]/humanize.MByte)
		}
	}
	if r.Timeline == nil {
		return
	}
	done := map[string]time.Duration{}
	for _, n := range r.ByNode {
		done[n.Host] = max(done[n.Host], quantile(n.Ranks, 1))
	}
	for _, n := range r.ByNode {
		if s := r.Timeline.Machines[n.Host].Until(done[n.Host] + usage.Interval); n.Slot == 0 {
			fmt.Fprintf(w, "    %s: done at %s s; until then %.0f%% busy, %.1f CPU seconds without ranks, sent %d MB, received %d MB\n",
				n.Host, seconds(done[n.Host]), 100*s.BusyShare(usage.Sample{}), s.Watched.Seconds(), s.Sent/humanize.MByte, s.Received/humanize.MByte)
		}
	}
}

func seconds(d time.Duration) string { return cell("%.2f", d.Seconds()) }
func mebibytes(n int64) string       { return cell("%.0fM", float64(n)/(1<<20)) }

// cell shows a figure, or a dash if there is none.
func cell(format string, figure float64) string {
	if figure == 0 {
		return "-"
	}
	return fmt.Sprintf(format, figure)
}

// few lists the first few names.
func few(names []string) string {
	const most = 8
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return strings.Join(names[:most], ", ") + " and " + strconv.Itoa(len(names)-most) + " more"
}
