package proc

import (
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/procfs"
)

// SignalDescendants signals every descendant of this program that is not spared,
// however it has detached itself, and returns how many there were.
func SignalDescendants(sig syscall.Signal) int {
	reaping.Lock()
	defer reaping.Unlock()
	pids := slices.DeleteFunc(job.OtherProcesses(), spared)
	if !slices.ContainsFunc(pids, isChild) { // the usual end of a job, and far cheaper to tell
		return 0
	}
	childrenOf := make(map[int][]int)
	for _, pid := range pids {
		parent := ID(pid).Parent()
		childrenOf[parent] = append(childrenOf[parent], pid)
	}
	found := childrenOf[os.Getpid()]
	for i := 0; i < len(found); i++ {
		_ = syscall.Kill(found[i], sig) // it may just have ended
		found = append(found, childrenOf[found[i]]...)
	}
	return len(found)
}

// Parent returns the ID of the process's parent, or -1 if it has ended.
func (p ID) Parent() int { return procfs.StatusOf(int(p)).Number("PPid") }

func spared(pid int) bool {
	p, ok := children.Load(pid)
	return ok && p.(*Process).spared || slices.Contains(inherited, pid)
}

func isChild(pid int) bool {
	return unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil) == nil
}

// UsersOtherThreads counts the threads of this user's other processes.
func UsersOtherThreads() (threads int) {
	for _, pid := range job.OtherProcesses() {
		if s := procfs.StatusOf(pid); s.Number("Uid") == os.Getuid() {
			threads += max(s.Number("Threads"), 0)
		}
	}
	return threads
}
