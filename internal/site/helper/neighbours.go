package helper

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A job's mounts keep all other users out, so they must not go over a job that still runs.

// suspendTime is how long a prolog waits for the next of its processes to stop. Slurm suspends a few steps every 2 s.
const suspendTime = 10 * time.Second

// awaitNeighbours reports whether all other jobs on this host have come to rest.
func (j *Job) awaitNeighbours() bool {
	end := time.Now().Add(max(j.SlurmTime, suspendTime))
	defer func() { j.SlurmTime = min(j.SlurmTime, time.Until(end)) }()
	for fewest := runningInOtherJobs(j.ID); fewest > 0; {
		before := fewest
		if !await(deadline{end}.cut(suspendTime), func() bool {
			time.Sleep(rpc.Tick / 10)
			fewest = min(fewest, runningInOtherJobs(j.ID))
			return fewest < before
		}) {
			return false
		}
	}
	return true
}

// giveWay cancels the job. With no mount, this node would show it live storage beside the other nodes' snapshot.
func (j *Job) giveWay() {
	reason := fmt.Sprintf("treecache: the job is cancelled, since another job is still running on %s, which it should have to itself", j.Host)
	fmt.Fprintln(os.Stderr, reason)
	for began := time.Now(); j.Run(listenerGrace, "", append(j.Cancel, reason)) != nil && time.Since(began) < j.SlurmTime; {
		time.Sleep(rpc.Tick)
	}
}

// stepTitle matches the command line of a step's slurmstepd, and finds its job.
var stepTitle = regexp.MustCompile(`\[(\d+)\.`)

// runningInOtherJobs counts the processes on this host of Slurm jobs other than id that are neither stopped nor frozen.
func runningInOtherJobs(id string) int {
	members := map[int]bool{}
	for _, pid := range procfs.Others() {
		if other := jobOfStepd(pid); other != "" && other != id {
			members[pid] = true
		}
	}
	if len(members) == 0 {
		return 0
	}
	processes := procfs.Processes()
	// A process that has lost its parent is still in the cgroups of its step, if Slurm uses those.
	cgroups := map[string]bool{}
	for _, p := range processes {
		if list := procfs.Read(p.ID, "cgroup"); members[p.Parent] && strings.Contains(list, "/step_") {
			cgroups[list] = true
		}
	}
	return len(slices.DeleteFunc(processes, func(p procfs.Process) bool {
		isOthers := cgroups[procfs.Read(p.ID, "cgroup")]
		for above := p.Parent; !isOthers && above > 1; above = procfs.ID(above).Parent() {
			isOthers = members[above]
		}
		return !isOthers || p.UID == 0 || procfs.ID(p.ID).Suspended() || procfs.ID(p.ID).Frozen()
	}))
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
