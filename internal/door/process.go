package door

import (
	"fmt"
	"os"
	"strconv"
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
	pending uint64 // signals
	sleeps  int    // how often it has gone to sleep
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
	read("voluntary_ctxt_switches", "%d", &p.sleeps)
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

// blockedThreads returns those of the job that may be waiting for a file system.
func (j Job) blockedThreads() (blocked []Process) {
	for _, p := range Processes() {
		if p.UID != j.UID || p.sees(SourcePrefix) && !p.sees(j.Source()+" ") { // one in a container may see no job's mounts
			continue
		}
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.ID)) // it may have ended
		for _, entry := range threads {
			id, _ := strconv.Atoi(entry.Name())                        // the kernel wrote it
			where, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", id)) // then it is hidden
			if t := ProcessOf(id); t.State == "D" || t.State == "S" && inFUSECall(string(where)) {
				blocked = append(blocked, t)
			}
		}
	}
	return blocked
}

// sees reports whether p has a mount whose source starts so.
func (p Process) sees(source string) bool {
	mounts, _ := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", p.ID)) // it may have ended
	return strings.Contains(string(mounts), " "+source)
}

// inFUSECall reports whether a FUSE call may sleep in a kernel function, whose name /proc may hide. An idle server sleeps in fuse_dev_do_read.
func inFUSECall(function string) bool {
	return function == "" || function == "0" || strings.HasPrefix(function, "request_wait_answer") ||
		strings.Contains(function, "fuse_") && !strings.HasPrefix(function, "fuse_dev")
}

// dying reports whether a thread has had a fatal signal, on which it cannot act until its call is answered.
func (p Process) dying() bool { return p.pending&(1<<(syscall.SIGKILL-1)) != 0 }
