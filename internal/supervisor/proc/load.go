package proc

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Runnable reports whether one of the process's threads is on a core or waiting for one.
func (p *Process) Runnable() bool { return p.hasThread("R") }

// Blocked reports whether one of its threads is waiting for a disk.
func (p *Process) Blocked() bool { return p.hasThread("D") }

func (p *Process) hasThread(state string) bool {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.pid))
	return slices.ContainsFunc(files, func(file string) bool {
		status, _ := os.ReadFile(file)
		return bytes.Contains(status, []byte("\nState:\t"+state))
	})
}

// CPUTime returns how long the process has run on any core, or 0 once it has ended.
func (p *Process) CPUTime() time.Duration {
	const scheduledTime = 2 // as clock_getcpuclockid(3) makes a clock's ID
	var t unix.Timespec
	_ = unix.ClockGettime(int32(^p.pid<<3|scheduledTime), &t)
	return time.Duration(t.Nano())
}
