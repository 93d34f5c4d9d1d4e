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

// progress counts the work that a disk has done.
type progress struct {
	// calls counts the cache's own that have ended.
	calls atomic.Int64
	// sectors returns how many its device has moved for anybody. The cache's calls may wait behind the job's.
	sectors func() int64
}

func (p *progress) done() int64 { return p.calls.Load() + p.sectors() }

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

// outlast is for a wait that has lasted busyAfter. It returns what comes from ended, unless
// the disk does nothing for Patience, or the wait reaches longestWait.
func outlast[T any](ctx context.Context, p *progress, ended <-chan T) (outcome T, ok bool) {
	for waited := busyAfter; waited < longestWait; {
		before, step := p.done(), Patience-waited%Patience
		select {
		case outcome = <-ended:
			return outcome, true
		case <-ctx.Done():
			return outcome, false
		case <-time.After(step):
		}
		if waited += step; p.done() == before {
			break
		}
	}
	return outcome, false
}
