// Package window is flow control. A [Window] says how much work may be under way, from the delay
// and the rate that it measures, and a [Queue] says whose turn is next. Neither has a clock or a lock.
package window

import (
	"math"
	"time"
)

// Config sets a Window up. Amounts are in the caller's own unit, such as calls or bytes.
type Config struct {
	// Min is the size that the window starts at, and never goes below. Max is the most that it grows to.
	Min, Max int64
	// Horizon is how long work may queue behind the window's other work. The size tends to what ends
	// in that time and in four round trips, which by Little's law keeps a path of any length full.
	// A longer one rides out longer hiccups, but urgent work then has more ahead of it.
	Horizon time.Duration
	// Target, unless 0, makes the window yield to other users of the same server. It shrinks while even
	// the quickest answers take this much longer than a round trip. A larger one takes a larger share.
	Target time.Duration
	// Interval is how long that must last. A longer one keeps the server busier where the caller's cores are busy too.
	Interval time.Duration
	// Tolerance is the share of a round trip that is added to Target. A queue that others have kept
	// full from the start passes for distance, so this is also how much longer they may be made to wait.
	Tolerance float64
}

// roundTrips is how many of them a piece of work may take without having queued.
const roundTrips = 4

// A Window is a congestion window. It doubles with each round of work that fills it, until that work queues.
type Window struct {
	Config
	// size may be below Min, so that a burst of work does not pass for a higher rate.
	size float64
	used int64
	// aside is the work that counts only towards Max.
	aside int64
	// moved is when work last ended, or began with none under way.
	moved time.Time
	delay delay
}

// New returns a window of the least size.
func New(c Config) *Window {
	c.Min = min(c.Min, c.Max)
	return &Window{Config: c, size: float64(c.Min), delay: delay{calm: fullCalm}}
}

// Size returns how much may be under way.
func (w *Window) Size() int64 { return max(int64(w.size), w.Min) }

// Used returns how much is.
func (w *Window) Used() int64 { return w.used }

// HasRoom reports whether work of any cost may begin. Urgent work may take nearly as much
// again, and has an eighth of Max to itself, so it waits for other work only in a tiny window.
func (w *Window) HasRoom(urgent bool, now time.Time) bool {
	switch {
	case urgent:
		return w.used < 2*w.Size()-1 && w.Free() > 0
	case w.used+w.aside >= max(w.Max*7/8, 1):
		return false
	case w.isDraining(now):
		return w.used < w.Min
	}
	return w.used < w.Size()
}

// Free returns how much work may begin, however urgent.
func (w *Window) Free() int64 { return w.Max - w.used - w.aside }

// Abandon takes work out that has not ended, and so says nothing of the rate.
func (w *Window) Abandon(cost int64) { w.used -= cost }

// AddAside changes the amount of work that counts only towards Max.
func (w *Window) AddAside(cost int64) { w.aside += cost }

// Begin counts work as under way, whether or not there is room.
func (w *Window) Begin(cost int64, now time.Time) {
	if w.used == 0 {
		w.moved = now
	}
	w.used += cost
}

// End counts work as done.
func (w *Window) End(cost int64, now time.Time) {
	if 2*w.used >= w.Size() && !w.isDraining(now) { // room that is not used proves nothing
		horizon := w.Horizon + roundTrips*w.delay.roundTrip
		faded := w.size * -math.Expm1(-now.Sub(w.moved).Seconds()/horizon.Seconds())
		w.resize(w.size + w.gain()*(float64(cost)-faded))
	}
	w.used, w.moved = w.used-cost, now
}

// UsualWait returns how long work may wait for room with nothing amiss, by the latest answer.
func (w *Window) UsualWait() time.Duration { return 2 * roundTrips * w.delay.latest }

// Unblock doubles a full window, up to limit, if no work has ended for timeout and for far longer than
// answers have lately taken. Work that hangs is no load, and must not shut all other work out.
func (w *Window) Unblock(timeout time.Duration, limit int64, now time.Time) {
	if w.used >= w.Size() && w.Size() < limit && now.Sub(w.moved) >= max(timeout, w.UsualWait()) {
		w.resize(float64(min(2*w.used, limit)))
		w.moved = now
	}
}

func (w *Window) resize(size float64) { w.size = min(max(size, 1), float64(w.Max)) }
