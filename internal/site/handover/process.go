package handover

import (
	"time"

	"kestrel.example/treecache/internal/sys/procfs"
)

// A process is told from any later one with the same ID by its Start, which is counted from the machine's.
type process struct {
	ID    int
	Start time.Duration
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
	stat := procfs.ParseStat(procfs.Read(pid, "stat"))
	s = status{process{pid, stat.Start}, stat.Name, stat.Parent, stat.Session == pid && stat.Terminal != 0}
	if stat.State == "Z" { // its first thread has ended
		return s, stat.Threads > 1
	}
	return s, stat.State != ""
}

// lineageOf returns a process and its ancestors, but for the machine's first process.
func lineageOf(pid int) (lineage []process) {
	for s, runs := statusOf(pid); runs && s.ID > 1; s, runs = statusOf(s.parent) {
		lineage = append(lineage, s.process)
	}
	return lineage
}
