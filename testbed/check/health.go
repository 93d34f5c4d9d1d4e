package check

import (
	"slices"
	"time"

	"kestrel.example/treecache/testbed/fault/record"
)

const (
	// Recovery is how long after a fault's end its errors are still excused.
	Recovery = 5 * time.Second
	// shortStallSeconds is the longest stall of storage that must cause no error.
	shortStallSeconds = 15
)

// faultExcusing returns the fault that made c's node unhealthy or storage
// unavailable when c failed, if any.
func faultExcusing(timeline []record.Event, c record.Call) record.Kind {
	for _, e := range timeline {
		recovery := record.Time(Recovery.Seconds())
		if e.Kind == record.Crash || e.Kind == record.PowerLoss || e.Kind == record.KillNamespace {
			recovery = 0 // these end when the node has restarted and said that it is ready
		}
		if c.End < e.Start-skewSeconds || e.End != 0 && c.End > e.End+recovery {
			continue
		}
		shortStall := e.Kind == record.StorageStall && e.End != 0 && e.End-e.Start <= shortStallSeconds
		if hits(e, c.Node) && !shortStall {
			return e.Kind
		}
	}
	return ""
}

// undisturbed says whether c's node was healthy and storage was up for all of c.
func undisturbed(timeline []record.Event, c record.Call) bool {
	return !slices.ContainsFunc(timeline, func(e record.Event) bool {
		return hits(e, c.Node) && e.Start <= c.End && (e.End == 0 || c.Start <= e.End)
	})
}

func hits(e record.Event, node int) bool {
	return e.Kind.Harm() == record.Outage || e.Kind.Harm() == record.Unhealthy && slices.Contains(e.Nodes, node)
}

// pausedDuring returns the seconds of c for which its whole node, rank included, was paused.
func pausedDuring(timeline []record.Event, c record.Call) (seconds float64) {
	for _, e := range timeline {
		if e.Kind == record.Pause && slices.Contains(e.Nodes, c.Node) {
			end := c.End
			if e.End != 0 {
				end = min(end, e.End)
			}
			seconds += float64(max(0, end-max(c.Start, e.Start)))
		}
	}
	return seconds
}
