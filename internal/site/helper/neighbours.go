package helper

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"kestrel.example/treecache/internal/sys/procfs"
)

// A job's mounts keep all other users out, so they must not go over a job that still runs.

// suspendTime is how long a prolog waits for that. Slurm stops a job that it preempts only 2 s after it has sent SIGTSTP.
const suspendTime = 10 * time.Second

// stepTitle matches the command line of a step's slurmstepd, and finds its job.
var stepTitle = regexp.MustCompile(`\[(\d+)\.`)

// anotherJobRuns reports whether a Slurm job other than id has a process on this host that is neither stopped nor frozen.
func anotherJobRuns(id string) bool {
	members := map[int]bool{}
	for _, pid := range procfs.Others() {
		if other := jobOfStepd(pid); other != "" && other != id {
			members[pid] = true
		}
	}
	if len(members) == 0 {
		return false
	}
	processes := procfs.Processes()
	// A process that has lost its parent is still in the cgroups of its step, if Slurm uses those.
	cgroups := map[string]bool{}
	for _, p := range processes {
		if list := procfs.Read(p.ID, "cgroup"); members[p.Parent] && strings.Contains(list, "/step_") {
			cgroups[list] = true
		}
	}
	return slices.ContainsFunc(processes, func(p procfs.Process) bool {
		isOthers := cgroups[procfs.Read(p.ID, "cgroup")]
		for above := p.Parent; !isOthers && above > 1; above = procfs.ID(above).Parent() {
			isOthers = members[above]
		}
		return isOthers && p.UID != 0 && !procfs.ID(p.ID).Halted() && !procfs.ID(p.ID).Frozen()
	})
}

// jobOfStepd returns "" unless a process is the slurmstepd of a step on this host.
func jobOfStepd(pid int) string {
	if !strings.HasPrefix(procfs.Read(pid, "comm"), "slurmstepd") || procfs.ProcessOf(pid).UID != 0 ||
		procfs.Link(pid, "ns/uts") != procfs.Link(os.Getpid(), "ns/uts") {
		return ""
	}
	if title := stepTitle.FindStringSubmatch(procfs.Read(pid, "cmdline")); title != nil {
		return title[1]
	}
	return ""
}
