package window

import "time"

// This file is how a window yields. Busy cores and bursts delay some answers, but only a standing
// queue at the server delays them all. So, like CoDel, it goes by the quickest answer of a while.
// See journal/one-window.md.

const (
	// A queue stands once so many answers in a row, over so long a time, have been late.
	standingAnswers = 4
	standingTime    = 100 * time.Millisecond
	// fullCalm is how much work must end in good time after that, before growth is at full speed again.
	fullCalm = 256
	// staleAfter is after how much work with no answer timed the latest one says nothing.
	staleAfter = 64
	// firstProbe is how often the least window must find a standing queue before it probes. Each failure doubles that, up to lastProbe.
	firstProbe, lastProbe = 8, 256
	// probeDepth is how many times its least size a probe must have under way, and still be answered in good time.
	probeDepth = 12
)

// delay is what a window knows of the server's answers.
type delay struct {
	// roundTrip is the time of one that did not queue, as far as can be told.
	roundTrip, latest time.Duration
	// late is the unbroken run of late ones, since the window last shrank.
	late run
	// credit is how much more work may grow the window on the strength of the latest answer. untimed
	// counts the work since that answer, and calm all that has grown the window since a queue last stood.
	credit, untimed, calm int64

	// A delay that outlasts the least window is other users' queue, or else the path has become longer.
	// To tell which, a probe takes it for the round trip: only on a longer path does more work add nothing to it.
	// lasting has the quickest answer of each run at the least size, and probeAfter is how many of them make a probe due.
	lasting    run
	probeAfter int64
	// proven is the round trip to go back to if the probe fails, or 0 if there is no probe.
	proven time.Duration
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
	if d.latest, d.untimed = took, 0; d.roundTrip == 0 || took < d.roundTrip {
		d.roundTrip = took
	}
	if w.Target == 0 || took <= d.roundTrip+w.slack() {
		d.late, d.lasting, d.credit = run{}, run{}, w.Size()
		if d.proven != 0 && w.used >= min(probeDepth*w.Min, w.Max) {
			d.proven, d.probeAfter = 0, 0
		}
		return
	}
	d.credit = 0
	if d.late.add(took, now); d.late.count >= standingAnswers && now.Sub(d.late.began) >= standingTime {
		w.yield(now)
	}
}

func (w *Window) slack() time.Duration {
	return w.Target + time.Duration(w.Tolerance*float64(w.delay.roundTrip))
}

// yield answers a standing queue.
func (w *Window) yield(now time.Time) {
	d := &w.delay
	late := d.late
	d.late, d.calm = run{}, 0
	switch {
	case d.proven != 0:
		d.roundTrip, d.proven = min(d.proven, d.roundTrip), 0
		d.probeAfter = min(2*max(d.probeAfter, firstProbe), lastProbe)
	case w.Size() == w.Min:
		if d.lasting.add(late.quickest, now); d.lasting.count >= max(d.probeAfter, firstProbe) {
			d.proven, d.roundTrip, d.lasting, d.calm = d.roundTrip, d.lasting.quickest, run{}, fullCalm
			return
		}
	}
	// By Little's law, the share of the window that stands in the queue is that of an answer's time.
	standing := float64(late.quickest-d.roundTrip-w.slack()/2) / float64(late.total) * float64(late.count)
	w.resize(w.size * max(1-standing, 0.5))
}

// gain returns how much a piece of work that has ended counts towards the size, from 0 to 1.
func (w *Window) gain() float64 {
	d := &w.delay
	if d.untimed++; w.Target != 0 && d.latest != 0 && d.credit <= 0 && d.untimed < staleAfter {
		return 0
	}
	d.credit, d.calm = d.credit-1, min(d.calm+1, fullCalm)
	return float64(d.calm) / fullCalm
}
