package rpc

import (
	"slices"
	"strings"
	"sync"
	"syscall"

	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

// blockedThreads returns those of the job that may be waiting for a file system.
func (j Job) blockedThreads() (blocked []procfs.Process) {
	for _, p := range procfs.Processes() {
		if p.UID != j.UID || sees(p, SourcePrefix) && !sees(p, j.Source()+" ") { // one in a container may see no job's mounts
			continue
		}
		blocked = append(blocked, blockedThreadsOf(p)...)
	}
	return blocked
}

func blockedThreadsOf(p procfs.Process) (blocked []procfs.Process) {
	for _, id := range procfs.Threads(p.ID) {
		if t := procfs.ProcessOf(id); t.State == "D" || t.State == "S" && inFUSECall(procfs.Read(id, "wchan")) {
			blocked = append(blocked, t)
		}
	}
	return blocked
}

// killHolders kills those of the job's processes that have a file, a mapping or their directory on a device, if that is not 0.
func (j Job) killHolders(device uint64) {
	if device == 0 {
		return
	}
	var looks sync.WaitGroup
	for _, p := range j.processes() {
		looks.Go(func() {
			// A look at its mappings waits for any page that it wants from the mount.
			if holds, inTime := timed.CallAwake(Tick, func() bool { return procfs.ID(p.ID).HoldsDevice(device) }); holds || !inTime {
				signalAll([]procfs.Process{p}, syscall.SIGKILL)
			}
		})
	}
	looks.Wait()
}

// killStuck kills those of the job's processes that have a thread in the same call as when earlier was taken from blockedThreads.
func (j Job) killStuck(earlier []procfs.Process) {
	isStuck := func(t procfs.Process) bool {
		return slices.ContainsFunc(earlier, func(was procfs.Process) bool { return was.ID == t.ID && t.Sleeps <= was.Sleeps+1 })
	}
	signalAll(slices.DeleteFunc(j.processes(), func(p procfs.Process) bool { return !slices.ContainsFunc(blockedThreadsOf(p), isStuck) }), syscall.SIGKILL)
}

// sees reports whether p has a mount whose source starts so.
func sees(p procfs.Process, source string) bool {
	return strings.Contains(procfs.Read(p.ID, "mountinfo"), " "+source)
}

// inFUSECall reports whether a FUSE call may sleep in a kernel function, whose name /proc may hide. An idle server sleeps in fuse_dev_do_read.
func inFUSECall(function string) bool {
	return function == "" || function == "0" || strings.HasPrefix(function, "request_wait_answer") ||
		strings.Contains(function, "fuse_") && !strings.HasPrefix(function, "fuse_dev")
}
