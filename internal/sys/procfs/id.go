package procfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// An ID is that of any process.
type ID int

// Parent returns the ID of the process's parent, or -1 if it has ended.
func (p ID) Parent() int { return StatusOf(int(p)).Number("PPid") }

// Runnable reports whether one of the process's threads is on a core or waiting for one.
func (p ID) Runnable() bool { return p.hasThread("R") }

// Blocked reports whether one of its threads is waiting for a disk.
func (p ID) Blocked() bool { return p.hasThread("D") }

// Halted reports whether all of the process's threads have ended, or are held by a signal or a tracer.
func (p ID) Halted() bool { return !p.hasThread("RSD") }

// Suspended reports whether the process is halted, or has been told to stop and only waits for a disk.
// SIGSTOP stays pending until one thread can take it, and that thread then shows as stopped.
func (p ID) Suspended() bool {
	isPending := StatusOf(int(p)).Signals("ShdPnd")&(1<<(unix.SIGSTOP-1)) != 0
	return p.Halted() || (isPending || p.hasThread("T")) && !p.hasThread("RS")
}

// Stopped reports whether a signal or a tracer holds the process.
func (p ID) Stopped() bool { return strings.EqualFold(StatusOf(int(p)).State(), "T") }

// Frozen reports whether the process's own group has been told to freeze, or is frozen with one above it.
func (p ID) Frozen() bool {
	groups := Read(int(p), "cgroup")
	state := func(hierarchy, top, file string) string {
		_, rest, found := strings.Cut("\n"+groups, hierarchy)
		if !found {
			return ""
		}
		group, _, _ := strings.Cut(rest, "\n")
		text, _ := os.ReadFile(filepath.Join("/sys/fs/cgroup", top, group, file))
		return string(text)
	}
	return state("\n0::", "", "cgroup.freeze") == "1\n" || state("\n0::", "unified", "cgroup.freeze") == "1\n" ||
		strings.Contains(state("\n0::", "", "cgroup.events"), "frozen 1") ||
		slices.Contains([]string{"FREEZING\n", "FROZEN\n"}, state(":freezer:", "freezer", "freezer.state"))
}

// Exiting reports whether the process has ended or begun to. It gives up its program
// before it closes its files.
func (p ID) Exiting() bool {
	_, err := os.Readlink(Path(int(p), "exe"))
	return errors.Is(err, os.ErrNotExist)
}

// Dying reports whether the process has been killed or begun to end, and only waits for a disk.
func (p ID) Dying() bool {
	return (ProcessOf(int(p)).Killed() || p.Exiting()) && p.Blocked()
}

func (p ID) hasThread(states string) bool {
	return slices.ContainsFunc(Threads(int(p)), func(thread int) bool {
		status := Status(Read(int(p), fmt.Sprintf("task/%d/status", thread)))
		return strings.ContainsAny(status.State(), states)
	})
}

// CPUTime returns how long the process has run on any core, or 0 once it has ended.
func (p ID) CPUTime() time.Duration {
	const scheduledTime = 2 // as clock_getcpuclockid(3) makes a clock's ID
	var t unix.Timespec
	_ = unix.ClockGettime(int32(^p<<3|scheduledTime), &t)
	return time.Duration(t.Nano())
}
