package rpc

import (
	"strings"

	"kestrel.example/treecache/internal/sys/procfs"
)

// blockedThreads returns those of the job that may be waiting for a file system.
func (j Job) blockedThreads() (blocked []procfs.Process) {
	for _, p := range procfs.Processes() {
		if p.UID != j.UID || sees(p, SourcePrefix) && !sees(p, j.Source()+" ") { // one in a container may see no job's mounts
			continue
		}
		for _, id := range procfs.Threads(p.ID) {
			if t := procfs.ProcessOf(id); t.State == "D" || t.State == "S" && inFUSECall(procfs.Read(id, "wchan")) {
				blocked = append(blocked, t)
			}
		}
	}
	return blocked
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
