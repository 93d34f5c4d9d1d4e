package status

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
)

// shownProblems is the most errors that are spelled out for a person.
const shownProblems = 5

// A table is text in labelled rows.
type table struct{ strings.Builder }

// row adds a row of those parts that are not empty, if there are any.
func (s *table) row(label string, parts ...string) {
	var kept []string
	for _, p := range parts {
		if p != "" {
			kept = append(kept, p)
		}
	}
	if len(kept) > 0 {
		fmt.Fprintf(s, "  %-9s%s\n", label, strings.Join(kept, ", "))
	}
}

// String describes a running job to a person, in a few lines at any size.
func (s Summary) String() string {
	var out table
	root := "no root node"
	if s.Root != nil {
		root = "the root is " + s.Root.String()
	}
	fmt.Fprintf(&out, "%s of %s up, %s\n", humanize.Comma(int64(s.Up)), count(s.Nodes, "node"), root)
	s.loadRows(&out)
	out.row("caches", fmt.Sprintf("%s of %s used", size(s.Caches.Used), size(s.Caches.Capacity)), size(s.Caches.SentBytes)+" sent between nodes")
	if s.Storage.PreloadFound > 0 {
		out.row("preload", s.Preload())
	}
	var slowest []string
	for _, w := range s.Slowest {
		slowest = append(slowest, fmt.Sprintf("%v waited %.1f s", w.Place, w.Seconds))
	}
	out.row("slowest", slowest...)
	s.faultRows(&out)
	return out.String()
}

// Preload says how far the preload has come.
func (s Summary) Preload() string {
	return fmt.Sprintf("%s of the %s found so far", size(s.Storage.PreloadDone), size(s.Storage.PreloadFound))
}

// Overflow explains that the input cannot fit the job's caches, or is empty.
func (s Summary) Overflow() string {
	input := s.Storage.PreloadFound
	if st := s.Storage; st.Refetches > 0 && st.Fetches > 0 { // input that is read only once need not fit
		input = max(input, st.Bytes/st.Fetches*(st.Fetches-st.Refetches))
	}
	if s.Up == 0 || input <= s.Holds() {
		return ""
	}
	return fmt.Sprintf("the input comes to %s so far, but this job's caches can keep about %s. What they drop is fetched again, "+
		"and fails once --max-fetches is used up; raise that or --cache-size, or use more nodes", size(input), size(s.Holds()))
}

func (s Summary) loadRows(out *table) {
	r, st := s.Ranks, s.Storage
	out.row("ranks", fmt.Sprintf("%s (%s missing)", count(r.Lookups, "lookup"), humanize.Comma(r.Misses)), size(r.ReadBytes)+" read")
	out.row("storage", count(st.Calls, "call"), size(st.Bytes)+" read",
		unlessZero(st.Refetches, count(st.Refetches, "item")+" fetched again"),
		unlessZero(st.Queued, count(st.Queued, "item")+" queued"),
		unlessZero(st.Remembered, count(st.Remembered, "remembered item")),
		unlessZero(st.Prefetched, count(st.Prefetched, "prefetched item")))
}

func (s Summary) faultRows(out *table) {
	var down []string
	for _, p := range s.Down {
		down = append(down, p.String())
	}
	more := s.Nodes - s.Up - len(s.Down)
	out.row("down", append(down, unlessZero(more, "and "+humanize.Comma(int64(more))+" more"))...)
	out.row("faults",
		unlessZero(s.Ranks.Reconnects, count(s.Ranks.Reconnects, "cache restart")),
		unlessZero(s.Ranks.Takeovers, count(s.Ranks.Takeovers, "mount restart")),
		unlessZero(s.Caches.Suspicions, count(s.Caches.Suspicions, "peer")+" given up on"),
		unlessZero(s.Elections(), count(s.Elections(), "election")+" of a new root node"))
	out.row("RAM", unlessZero(s.Ranks.Killed, "the kernel killed a process at the job's limit. The cache held up to "+
		size(s.Caches.PeakMemory+s.Ranks.Memory)+" on a node; give the job more, or lower --cache-memory"))
	out.row("space", s.Overflow())
	out.row("errors", unlessZero(s.Ranks.Errors, humanize.Comma(s.Ranks.Errors)+" given to ranks"))
	for _, p := range first(s.Problems, shownProblems) {
		out.row("", fmt.Sprintf("%q on %s: %s", p.Path, count(p.Nodes, "node"), p.Reason))
	}
}

// Elections returns how often the job has set out to replace its root.
func (s Summary) Elections() int64 {
	return max(0, int64(s.Caches.Term)-1)
}

func (p Place) String() string { return fmt.Sprintf("node %d (%s)", p.Node, p.Host) }

func size(n int64) string { return humanize.IBytes(uint64(n)) }

func count[N int | int64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}

func unlessZero[N int | int64](n N, text string) string {
	if n == 0 {
		return ""
	}
	return text
}
