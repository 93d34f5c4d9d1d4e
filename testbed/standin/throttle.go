package standin

import (
	"sync"
	"time"
)

// burst is how much unused time may be made up for. It covers late timers, without
// which one client that waits for each answer could not reach the full rate.
const burst = 10 * time.Millisecond

// A throttle hands out evenly spaced turns, first come first served.
type throttle struct {
	interval time.Duration

	mu   sync.Mutex // guards next
	next time.Time
}

// turn returns when an operation that arrives now may be served.
func (t *throttle) turn(now time.Time) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	turn := t.next
	if earliest := now.Add(-burst); turn.Before(earliest) {
		turn = earliest
	}
	t.next = turn.Add(t.interval)
	return turn
}
