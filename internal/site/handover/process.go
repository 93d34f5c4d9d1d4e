package handover

import (
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
)

// A process is told from any later one with the same ID by its Start, which is counted from the machine's.
type process struct {
	ID    int
	Start time.Duration
}

func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // never fails
	return time.Duration(now.Nano())
}

func (p process) runs() bool {
	now, runs := statusOf(p.ID)
	return runs && now.process == p
}

// isAfter goes by ID within one tick of the kernel's clock.
func (p process) isAfter(other process) bool {
	return p.Start > other.Start || p.Start == other.Start && p.ID > other.ID
}

// A status is what /proc says of a process with no wait.
type status struct {
	process
	name   string
	parent int
	// isLogin says that it leads the session of a terminal.
	isLogin bool
}

func statusOf(pid int) (s status, runs bool) {
	const (
		state, parent, session, terminal, threads, start = 0, 1, 3, 4, 17, 19
		tick                                             = 10 * time.Millisecond
	)
	s.ID = pid
	text := procfs.Read(pid, "stat")
	from, to := strings.IndexByte(text, '('), strings.LastIndexByte(text, ')')
	fields := strings.Fields(text[to+1:])
	if len(fields) <= start {
		return s, false
	}
	number := func(field int) int {
		n, _ := strconv.Atoi(fields[field]) // the kernel wrote it
		return n
	}
	s.Start, s.name, s.parent = time.Duration(number(start))*tick, text[from+1:to], number(parent)
	s.isLogin = number(session) == pid && number(terminal) != 0
	return s, fields[state] != "Z" || number(threads) > 1
}

// lineageOf returns a process and its ancestors, but for the machine's first process.
func lineageOf(pid int) (lineage []process) {
	for s, runs := statusOf(pid); runs && s.ID > 1; s, runs = statusOf(s.parent) {
		lineage = append(lineage, s.process)
	}
	return lineage
}
