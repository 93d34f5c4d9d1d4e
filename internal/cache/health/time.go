package health

import "time"

// Beat is the time between ticks, while there is anything to wait for. The state machines
// have no clock. They count the ticks that their driver gives them, so time for which the
// process was paused or starved is never held against a peer.
const Beat = 100 * time.Millisecond

// Beats is a time, counted in ticks.
type Beats int64

// All other waits are multiples of these.
const (
	// Hesitation is the silence after which a peer is avoided.
	Hesitation Beats = 6
	// Patience is the silence after which it is given up.
	Patience Beats = 15
	// Doubt is how long a live peer may take over a request before another is tried too.
	Doubt Beats = 20
	// ShunFor is how long a peer that is up, but of little use, is avoided.
	ShunFor = 10 * Doubt
	// Nap is the longest that an idle node sleeps. Each wake-up is jitter to the job's ranks.
	Nap = 15 * Doubt
)

// Duration returns how long b takes in a process that keeps up.
func (b Beats) Duration() time.Duration { return time.Duration(b) * Beat }
