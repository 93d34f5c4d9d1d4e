package job

import (
	"io/fs"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
)

// RAM returns the most bytes of memory that this process's job may use on the
// machine whose files are in root, and how many processes the kernel has killed at that limit. A scheduler
// puts the job's limit on this process's control group or one of its ancestors. One that
// enforces it by polling, with no such group, shows it as the limit on resident memory.
func RAM(root fs.FS) (limit, kills int64) {
	limit = numberAfter(textOf(root, "proc/meminfo"), "MemTotal:") << 10
	if _, row, ok := strings.Cut(textOf(root, "proc/self/limits"), "Max resident set"); ok {
		if most := numberAfter(strings.Fields(row)[0], ""); most > 0 { // or else it is "unlimited"
			limit = min(limit, most)
		}
	}
	for dir, old := range controlGroups(root, "memory") {
		limitFile, eventsFile := "/memory.max", "/memory.events"
		if old {
			limitFile, eventsFile = "/memory.limit_in_bytes", "/memory.oom_control"
		}
		if most := numberAfter(textOf(root, dir+limitFile), ""); 0 < most && most <= limit {
			limit, kills = most, numberAfter(textOf(root, dir+eventsFile), "oom_kill ")
		}
	}
	return limit, kills
}

// LimitGarbage has this process collect its garbage at so many percent of its heap, until done is called.
func LimitGarbage(percent int) (done func()) {
	debug.SetGCPercent(percent)
	ballast := make([]byte, 32<<20) // or a small heap would be collected all the time. It counts, and is never touched
	return func() { runtime.KeepAlive(ballast) }
}

// OwnRAM returns how many bytes of memory this process has that no file backs.
func OwnRAM() int64 {
	text, _ := os.ReadFile("/proc/self/status") // it is only for the report
	return numberAfter(string(text), "RssAnon:") << 10
}

// numberAfter returns the number that follows label in text, or 0.
func numberAfter(text, label string) int64 {
	_, rest, _ := strings.Cut(text, label)
	rest, _, _ = strings.Cut(rest, "\n")
	n, _ := strconv.ParseInt(strings.TrimSuffix(strings.TrimSpace(rest), " kB"), 10, 64)
	return n
}
