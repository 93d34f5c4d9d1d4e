package procfs

import "syscall"

// A Process is what the status file of a process or a thread has said at one moment. To read that waits for no file system.
type Process struct {
	ID, Parent int
	UID        uint32
	// State is a letter, as ps shows it, or empty if there is no such process.
	State string
	// Sleeps is how often it has gone to sleep.
	Sleeps  int
	pending uint64 // signals
}

// ProcessOf returns the process or thread with an ID.
func ProcessOf(id int) Process {
	s := StatusOf(id)
	if s == "" {
		return Process{ID: id}
	}
	return Process{
		ID: id, Parent: s.Number("PPid"), UID: uint32(s.Number("Uid")), State: s.State(),
		pending: s.Signals("SigPnd"), Sleeps: s.Number("voluntary_ctxt_switches"),
	}
}

// Processes returns all of the machine's but this one.
func Processes() (all []Process) {
	for _, id := range Others() {
		all = append(all, ProcessOf(id))
	}
	return all
}

// Killed reports whether a thread has had a fatal signal, on which it cannot act until its call is answered.
func (p Process) Killed() bool { return p.pending&(1<<(syscall.SIGKILL-1)) != 0 }
