package launch

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

// On busy storage a starter may plan for longer than a call may wait. So long as storage answers it, it keeps
// its claim, and the hosts that ask for the cache have their holders wait.

const (
	// progressFile is written each rpc.Tick in which this host's starter has got on.
	progressFile = rpc.UserDir + "/planning"
	// freshTime is how long that news counts.
	freshTime = 2 * rpc.Tick
	// longestPlan is for a plan that would never end.
	longestPlan = 5 * time.Minute
)

// followPlanning calls progressed, and writes progressFile, each time that none of this process's calls has lasted a rpc.Tick.
func followPlanning(ctx context.Context, progressed func()) {
	ctx, cancel := context.WithTimeout(ctx, longestPlan)
	defer cancel()
	before := ownCalls()
	for timed.Sleep(ctx, rpc.Tick) == nil {
		now := ownCalls()
		if !slices.ContainsFunc(now, func(call procfs.Process) bool { return slices.Contains(before, call) }) {
			progressed()
			_ = os.WriteFile(progressFile, []byte("\n"), 0o600) // or else callers wait no longer than for a stalled one
		}
		before = now
	}
}

// ownCalls returns this process's threads that wait for more than work. One that is the same in two results has not woken between them.
func ownCalls() (calls []procfs.Process) {
	idle := []int{unix.SYS_FUTEX, unix.SYS_EPOLL_PWAIT, unix.SYS_NANOSLEEP}
	threads, _ := os.ReadDir("/proc/self/task") // without /proc nothing runs
	for _, thread := range threads {
		text, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/syscall") // it may have ended
		var number int
		if _, running := fmt.Sscan(string(text), &number); running == nil && !slices.Contains(idle, number) {
			id, _ := strconv.Atoi(thread.Name()) // the kernel wrote it
			calls = append(calls, procfs.ProcessOf(id))
		}
	}
	return calls
}

// starterProgresses reports whether this host has a starter that is getting on with its plan.
func starterProgresses() bool {
	info, err := os.Stat(progressFile)
	return err == nil && time.Since(info.ModTime()).Abs() < freshTime
}

// progresses reports whether this host has just heard of such a starter.
func (o *ownStart) progresses() bool {
	heard := o.progress.Load()
	return heard != nil && time.Since(*heard) < freshTime
}
