package bench

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/treecache/testbed/bench/chart"
	"kestrel.example/treecache/testbed/bench/usage"
)

// mostPoints is how many a line has at most. Each is the mean of its span.
const mostPoints = 150

// Draw returns a picture of the launch over time, as SVG.
func (r Report) Draw() (string, error) {
	if r.Timeline == nil || r.Slowest == 0 {
		return "", errors.New("the row has no timeline: only the last run of a launch has one")
	}
	stride := 1 + int(r.Slowest/usage.Interval)/mostPoints
	var ops []chart.Point
	for i, all := stride, r.Timeline.Storage; i < len(all) && all[i].At <= r.Slowest; i += stride {
		a, b := all[i-stride], all[i]
		ops = append(ops, chart.Point{Seconds: b.At.Seconds(), Value: float64(b.Ops-a.Ops) / (b.At - a.At).Seconds()})
	}
	// across returns a line of one figure, of which pick takes one from all machines'.
	across := func(name string, figure func(before, now, end usage.Sample) float64, pick func(map[string]float64) float64) chart.Line {
		line, step := chart.Line{Name: name}, time.Duration(stride)*usage.Interval
		for next := step; next < r.Slowest+step; next += step {
			at, figures := min(next, r.Slowest), map[string]float64{}
			for host, t := range r.Timeline.Machines {
				figures[host] = figure(t.Until(next-step), t.Until(next), t.Until(forever))
			}
			line.Points = append(line.Points, chart.Point{Seconds: at.Seconds(), Value: pick(figures)})
		}
		return line
	}
	root := func(figures map[string]float64) float64 { return figures[r.firstHost()] }
	ranked := func(q float64) func(map[string]float64) float64 {
		return func(figures map[string]float64) float64 {
			var healthy []float64
			for _, n := range r.ByNode {
				if n.Slot == 0 && !n.Struck {
					healthy = append(healthy, figures[n.Host])
				}
			}
			return quantile(healthy, q)
		}
	}
	read := func(_, now, end usage.Sample) float64 { return 100 * float64(now.Read) / float64(max(1, end.Read)) }
	busy := func(before, now, _ usage.Sample) float64 { return 100 * now.BusyShare(before) }
	sent := func(before, now, _ usage.Sample) float64 {
		return float64(now.Sent-before.Sent) / 1e6 / max(now.At-before.At, time.Millisecond).Seconds()
	}
	title := fmt.Sprintf("%s, %s: %d nodes of %d ranks, %.1f s", r.Work.Name, r.Method, r.Nodes, r.RanksPerNode, r.Slowest.Seconds())
	return chart.SVG(title, r.Slowest.Seconds(), []chart.Panel{
		{Title: "Storage, operations a second", Lines: []chart.Line{{Points: ops}}},
		{Title: "Read by ranks, %", Lines: []chart.Line{across("slowest machine", read, ranked(0)), across("median machine", read, ranked(0.5)), across("root's machine", read, root)}},
		{Title: "CPU, % busy", Lines: []chart.Line{across("busiest machine", busy, ranked(1)), across("median machine", busy, ranked(0.5)), across("root's machine", busy, root)}},
		{Title: "Sent, MB/s", Lines: []chart.Line{across("busiest machine", sent, ranked(1)), across("median machine", sent, ranked(0.5)), across("root's machine", sent, root)}},
	}), nil
}

// quantile sorts figures, and returns the one that a share q of them is below.
func quantile[T ~int64 | ~float64](figures []T, q float64) T {
	if len(figures) == 0 {
		return 0
	}
	slices.Sort(figures)
	return figures[min(int(q*float64(len(figures))), len(figures)-1)]
}
