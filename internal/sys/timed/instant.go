package timed

import (
	"time"

	"golang.org/x/sys/unix"
)

// An Instant is a time that means the same to all of a machine's processes, whatever is done to its date.
type Instant int64

var epoch, epochInstant = time.Now(), func() Instant {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // never fails
	return Instant(now.Nano())
}()

// InstantOf returns t, which time.Now has given, as an Instant.
func InstantOf(t time.Time) Instant { return epochInstant + Instant(t.Sub(epoch)) }

// Time undoes InstantOf.
func (i Instant) Time() time.Time { return epoch.Add(time.Duration(i - epochInstant)) }
