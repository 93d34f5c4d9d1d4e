// Package timed has the ways to wait with a limit.
//
// A scheduler may suspend a job for hours. [ReceiveAwake], [CallAwake] and [Poll] count ticks, so a suspension costs
// them only one. For all the others, the time for which this process is stopped counts in full.
package timed

import (
	"context"
	"time"
)

// IsClosed reports whether done has been closed, without waiting.
func IsClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// Wait reports whether done is closed within limit.
func Wait(done <-chan struct{}, limit time.Duration) bool {
	_, inTime := Receive(done, limit)
	return inTime
}

// Sleep waits for d. If ctx ends first, it returns ctx's error.
func Sleep(ctx context.Context, d time.Duration) error {
	if Wait(ctx.Done(), d) {
		return ctx.Err()
	}
	return nil
}

// Receive returns the next value, if that comes within limit.
func Receive[T any](from <-chan T, limit time.Duration) (value T, inTime bool) {
	select {
	case value = <-from:
		return value, true
	case <-time.After(limit):
		return value, false
	}
}

// ReceiveAwake returns the next value, if that comes within so many ticks.
func ReceiveAwake[T any](from <-chan T, ticks int, tick time.Duration) (value T, inTime bool) {
	for i := 0; i < ticks && !inTime; i++ {
		value, inTime = Receive(from, tick)
	}
	return value, inTime
}

// Call returns what call does, or context.DeadlineExceeded if that takes longer than limit.
// A call to stalled storage cannot be interrupted, so it is left to run on.
func Call[T any](limit time.Duration, call func() (T, error)) (T, error) {
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = call()
		done <- err
	}()
	if err, inTime := Receive(done, limit); inTime {
		return value, err
	}
	return *new(T), context.DeadlineExceeded
}

// Tick is how often Poll looks. A launcher that looked at every host for every message would take quadratic time.
const Tick = 5 * time.Millisecond

// Poll reports whether done becomes true within limit.
func Poll(limit time.Duration, done func() bool) bool {
	for ; !done(); limit -= Tick {
		if limit <= 0 {
			return false
		}
		time.Sleep(Tick)
	}
	return true
}

// CallAwake returns what call does, if that takes no longer than limit. Otherwise call is left to run on.
func CallAwake[T any](limit time.Duration, call func() T) (value T, inTime bool) {
	const ticks = 10
	result := make(chan T, 1)
	go func() { result <- call() }()
	return ReceiveAwake(result, ticks, limit/ticks)
}
