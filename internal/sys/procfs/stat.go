package procfs

import (
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// StatTick is the unit of the times in a stat file.
const StatTick = 10 * time.Millisecond

// A Stat is what a stat file says. See proc_pid_stat(5). It is zero for a process that has ended or is hidden.
type Stat struct {
	// Name and State are as ps shows them.
	Name, State                               string
	Parent, Group, Session, Terminal, Threads int
	// Start is counted as SinceBoot is.
	Start, UserTime time.Duration
	// Killed says that SIGKILL is pending.
	Killed bool
}

// ParseStat parses the text of a stat file.
func ParseStat(text string) Stat {
	// The fields are counted after the name, which may hold spaces and parentheses.
	const state, parent, group, session, terminal, userTime, threads, start, signals = 0, 1, 2, 3, 4, 11, 17, 19, 28
	from, to := strings.IndexByte(text, '('), strings.LastIndexByte(text, ')')
	fields := strings.Fields(text[to+1:])
	if len(fields) <= signals {
		return Stat{}
	}
	number := func(field int) int {
		n, _ := strconv.Atoi(fields[field]) // the kernel wrote it
		return n
	}
	return Stat{
		Name: text[from+1 : to], State: fields[state],
		Parent: number(parent), Group: number(group), Session: number(session), Terminal: number(terminal), Threads: number(threads),
		Start: time.Duration(number(start)) * StatTick, UserTime: time.Duration(number(userTime)) * StatTick,
		Killed: number(signals)&(1<<(unix.SIGKILL-1)) != 0,
	}
}

// SinceBoot returns the time since the machine started.
func SinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // never fails
	return time.Duration(now.Nano())
}
