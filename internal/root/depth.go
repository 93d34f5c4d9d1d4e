package root

import "time"

const (
	// A chunk has queued if it took longer than readTarget, and so many times the quickest.
	readTarget, queuedFactor = 100 * time.Millisecond, 4
	// fewestReads still share their stats well. More than mostReads would only come in bursts.
	fewestReads, mostReads = 12, 28
)

// A depth finds how many chunks at a time fill the path from storage, as a delay-based congestion
// window does. More would only share that path, and end late and out of order, while
// ranks wait for the oldest.
type depth struct {
	least, size, most float64
	quickest          time.Duration
}

func newDepth(least, most int) depth {
	least = max(least, 1)
	return depth{least: float64(least), size: float64(least), most: float64(max(least, most))}
}

// note takes the time of a whole chunk.
func (d *depth) note(took time.Duration) {
	const step = 0.25
	if d.quickest == 0 || took < d.quickest {
		d.quickest = took
	}
	if took > max(readTarget, queuedFactor*d.quickest) {
		d.size = max(d.size-4*step, d.least)
	} else {
		d.size = min(d.size+step, d.most)
	}
}

func (d *depth) limit() int { return int(d.size) }
