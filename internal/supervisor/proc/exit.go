package proc

import (
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

// An Exit is how a process ended.
type Exit struct{ status syscall.WaitStatus }

// Killed reports whether a signal ended the process.
func (e Exit) Killed() bool { return e.status.Signaled() }

// Code returns the exit status as a shell would give it.
func (e Exit) Code() int {
	if e.Killed() {
		return 128 + int(e.status.Signal())
	}
	return e.status.ExitStatus()
}

func (e Exit) String() string {
	if e.Killed() {
		return "was killed by " + unix.SignalName(e.status.Signal())
	}
	return fmt.Sprintf("exited with status %d", e.Code())
}
