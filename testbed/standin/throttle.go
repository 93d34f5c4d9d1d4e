package standin

import (
	"math/rand/v2"
	"sync"
	"time"
)

// burst is how much unused time may be made up for. It covers late timers, without
// which one client that waits for each answer could not reach the full rate.
const burst = 10 * time.Millisecond

// A throttle hands out evenly spaced turns, first come first served.
type throttle struct {
	interval time.Duration
	// background is the mean time between the operations of other users, or 0 if there are none.
	// They come at random, and do not wait for each other.
	background time.Duration

	mu     sync.Mutex // guards all below
	next   time.Time
	other  time.Time // when the next of those operations arrives
	random rand.PCG
}

// turn returns when an operation that arrives now may be served.
func (t *throttle) turn(now time.Time) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.background > 0 && t.other.Before(now) {
		t.take(t.other)
		t.other = t.other.Add(time.Duration(rand.New(&t.random).ExpFloat64() * float64(t.background)))
	}
	return t.take(now)
}

func (t *throttle) take(now time.Time) time.Time {
	turn := t.next
	if earliest := now.Add(-burst); turn.Before(earliest) {
		turn = earliest
	}
	t.next = turn.Add(t.interval)
	return turn
}
