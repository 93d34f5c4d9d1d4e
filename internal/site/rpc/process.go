package rpc

import (
	"os"
	"strconv"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/procfs"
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
	s := procfs.StatusOf(id)
	if s == "" {
		return Process{ID: id}
	}
	return Process{
		ID: id, Parent: s.Number("PPid"), UID: uint32(s.Number("Uid")), State: s.State(),
		pending: s.Signals("SigPnd"), sleeps: s.Number("voluntary_ctxt_switches"),
	}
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
		threads, _ := os.ReadDir(procfs.Path(p.ID, "task")) // it may have ended
		for _, entry := range threads {
			id, _ := strconv.Atoi(entry.Name()) // the kernel wrote it
			if t := ProcessOf(id); t.State == "D" || t.State == "S" && inFUSECall(procfs.Read(id, "wchan")) {
				blocked = append(blocked, t)
			}
		}
	}
	return blocked
}

// sees reports whether p has a mount whose source starts so.
func (p Process) sees(source string) bool {
	return strings.Contains(procfs.Read(p.ID, "mountinfo"), " "+source)
}

// inFUSECall reports whether a FUSE call may sleep in a kernel function, whose name /proc may hide. An idle server sleeps in fuse_dev_do_read.
func inFUSECall(function string) bool {
	return function == "" || function == "0" || strings.HasPrefix(function, "request_wait_answer") ||
		strings.Contains(function, "fuse_") && !strings.HasPrefix(function, "fuse_dev")
}

// dying reports whether a thread has had a fatal signal, on which it cannot act until its call is answered.
func (p Process) dying() bool { return p.pending&(1<<(syscall.SIGKILL-1)) != 0 }
