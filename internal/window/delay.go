package window

import "time"

// This file is how a window yields. See journal/one-window.md.
//
// Busy cores and bursts delay some answers, but only a standing queue at the server delays them all.
// So, like CoDel, a window goes by the quickest answer of a while.
//
// A queue that other windows keep full looks like distance, and each newcomer would add to it. So, like BBR's,
// a window now and then drains to its least size, and measures the round trip anew. All windows do so
// at the same time of day. That empties the queue of them all, though they know nothing of each other.

const (
	// A queue stands once so many answers in a row, over Interval at least, have been late.
	standingAnswers = 8
	// fullCalm is how much work must end in good time after a lasting queue, before growth is at full speed again.
	fullCalm = 256
	// staleAfter is after how much work with no answer timed the latest one says nothing.
	staleAfter = 64
	// A drain begins every drainEvery, and lasts for drainTrips round trips: enough for the work under way to end, and one piece more.
	drainEvery = 5 * time.Second
	drainTrips = 2 * roundTrips
)

// delay is what a window knows of the server's answers.
type delay struct {
	// roundTrip is the quickest since the last drain but one ended, and quickest that since the last.
	roundTrip, quickest, latest time.Duration
	// drained is when the last drain began that has ended.
	drained time.Time
	// late is the unbroken run of late ones, since the window last shrank.
	late run
	// credit is how much more work may grow the window on the strength of the latest answer. untimed
	// counts the work since that answer, and calm all that has grown the window. Each standing queue halves calm.
	credit, untimed, calm int64
}

// A run sums up some answers.
type run struct {
	began           time.Time
	count           int64
	quickest, total time.Duration
}

func (r *run) add(took time.Duration, now time.Time) {
	if r.count == 0 {
		r.began, r.quickest = now, took
	}
	r.count, r.quickest, r.total = r.count+1, min(r.quickest, took), r.total+took
}

// Observe takes the time of an answer. All that are timed should cost the server about the same.
func (w *Window) Observe(took time.Duration, now time.Time) {
	d := &w.delay
	if d.latest == 0 {
		d.roundTrip, d.quickest = took, took
	}
	if took < d.roundTrip-w.slack() && w.Target != 0 { // so it has grown on a queue that it took for distance
		w.resize(w.size / 4)
	}
	d.roundTrip, d.quickest, d.latest, d.untimed = min(d.roundTrip, took), min(d.quickest, took), took, 0
	if began := now.Truncate(drainEvery); !began.Equal(d.drained) && !w.isDraining(now) {
		d.roundTrip, d.quickest, d.drained = d.quickest, took, began
	}
	slack := w.slack()
	if w.Target == 0 || took <= d.roundTrip+slack {
		d.late, d.credit = run{}, w.Size()
		return
	}
	d.credit = 0
	if d.late.add(took, now); d.late.count >= standingAnswers && now.Sub(d.late.began) >= w.Interval {
		// By Little's law, as large a share of the window stands in the queue as of an answer's time.
		standing := float64(d.late.quickest-d.roundTrip-slack/2) / float64(d.late.total) * float64(d.late.count)
		w.resize(w.size * max(1-standing, 0.5))
		d.late, d.calm = run{}, d.calm/2
	}
}

// IsQueueing reports whether the window is full, and its latest answer was late.
func (w *Window) IsQueueing() bool {
	return w.used >= w.Size() && w.delay.latest > w.delay.roundTrip+w.slack()
}

// slack returns how much longer than a round trip an answer may take, and not be late.
func (w *Window) slack() time.Duration {
	return w.Target + time.Duration(w.Tolerance*float64(w.delay.roundTrip))
}

func (w *Window) isDraining(now time.Time) bool {
	return w.Target != 0 && now.Sub(now.Truncate(drainEvery)) < min(drainTrips*w.delay.roundTrip, drainEvery/2)
}

// gain returns how much a piece of work that has ended counts towards the size, from 0 to 1.
func (w *Window) gain() float64 {
	d := &w.delay
	if d.untimed++; w.Target != 0 && d.latest != 0 && d.credit <= 0 && d.untimed < staleAfter {
		return 0
	}
	d.credit, d.calm = d.credit-1, min(d.calm+1, fullCalm)
	return float64(d.calm) / float64(fullCalm)
}
