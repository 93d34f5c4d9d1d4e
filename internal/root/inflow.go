package root

import "time"

const (
	// A read has queued if it took longer than briefRead, and so many times the quickest.
	briefRead    = 100 * time.Millisecond
	queuedFactor = 4
)

// An inflow finds how many reads of chunks at a time fill the path from storage.
// More would share that path, and end late and out of order, while the trees and
// the ranks wait for the oldest. It does no I/O.
type inflow struct {
	least, depth, most float64
	quickest           time.Duration
}

func newInflow(calls int) inflow {
	least := max(float64(calls)*3/8, 1)
	return inflow{least: least, depth: least, most: float64(calls)}
}

// note takes the time of a whole chunk.
func (i *inflow) note(took time.Duration) {
	const step = 0.25
	if i.quickest == 0 || took < i.quickest {
		i.quickest = took
	}
	if took > max(briefRead, queuedFactor*i.quickest) {
		i.depth = max(i.depth-4*step, i.least)
	} else {
		i.depth = min(i.depth+step, i.most)
	}
}

func (i *inflow) limit() int { return int(i.depth) }
