package door

import (
	"fmt"
	"os"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
)

// A Process is what /proc says of a process or a thread. To read that waits for no file system.
type Process struct {
	ID, Parent int
	UID        uint32
	// State is a letter, as ps shows it, or empty if there is no such process.
	State   string
	pending uint64
}

// ProcessOf returns the process or thread with an ID.
func ProcessOf(id int) Process {
	p := Process{ID: id}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", id)) // it may have ended
	read := func(name, format string, to any) {
		_, value, _ := strings.Cut(string(status), "\n"+name+":")
		_, _ = fmt.Sscanf(value, format, to) // likewise
	}
	read("State", "%s", &p.State)
	read("PPid", "%d", &p.Parent)
	read("Uid", "%d", &p.UID)
	read("SigPnd", "%x", &p.pending)
	return p
}

// Processes returns all of the machine's but this one.
func Processes() (all []Process) {
	for _, id := range job.OtherProcesses() {
		all = append(all, ProcessOf(id))
	}
	return all
}

// dying reports whether a thread has had a fatal signal, on which it cannot act until its call is answered.
func dying(thread int) bool { return ProcessOf(thread).pending&(1<<(syscall.SIGKILL-1)) != 0 }
