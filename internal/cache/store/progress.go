package store

// This file tells a disk that has much to do from one that has stalled.

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// leastRate is the bytes a second below which a disk crawls. To wait long for that one would hold ranks up past their deadline.
const leastRate = 16 << 20

// progress counts the work that a disk has done.
type progress struct {
	// calls counts the cache's own that have ended.
	calls atomic.Int64
	// sectors returns how many its device has moved for anybody. The cache's calls may wait behind the job's.
	sectors func() int64
	// sooner is how much less than longestWait a short deadline allows.
	sooner time.Duration
}

// from returns the test of whether the disk has kept up leastRate, from now until some time has passed.
func (p *progress) from() (keepsUp func(passed time.Duration) bool) {
	const sectorSize = 512
	calls, sectors := p.calls.Load(), p.sectors()
	return func(passed time.Duration) bool {
		moved := max((p.calls.Load()-calls)*segmentSize, (p.sectors()-sectors)*sectorSize)
		return float64(moved) >= leastRate*passed.Seconds()
	}
}

// sectorsOf returns progress.sectors for a file, which may be nil. That stays 0 unless the file is on one block device.
func sectorsOf(file *os.File) func() int64 {
	var stat unix.Stat_t
	if file == nil || unix.Fstat(int(file.Fd()), &stat) != nil {
		return func() int64 { return 0 }
	}
	name := fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(stat.Dev), unix.Minor(stat.Dev))
	return func() int64 {
		var other, read, written int64
		text, _ := os.ReadFile(name)
		_, _ = fmt.Fscan(strings.NewReader(string(text)), &other, &other, &read, &other, &other, &other, &written)
		return read + written
	}
}

// whileItKeepsUp returns a context that ends when outlast would give up.
func (p *progress) whileItKeepsUp(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	watch := time.AfterFunc(busyAfter, func() {
		outlast[struct{}](ctx, p, nil)
		cancel()
	})
	return ctx, func() { watch.Stop(); cancel() }
}

// outlast is for a wait that has lasted busyAfter. It returns what comes from ended, unless
// the disk crawls for Patience, or the wait reaches longestWait.
func outlast[T any](ctx context.Context, p *progress, ended <-chan T) (outcome T, ok bool) {
	for waited := busyAfter; waited < max(longestWait-p.sooner, Patience); {
		keepsUp, step := p.from(), Patience-waited%Patience
		select {
		case outcome = <-ended:
			return outcome, true
		case <-ctx.Done():
			return outcome, false
		case <-time.After(step):
		}
		if waited += step; !keepsUp(step) {
			break
		}
	}
	return outcome, false
}
