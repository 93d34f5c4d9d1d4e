package proc

import (
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
)

// SignalDescendants signals every descendant of this program that is not spared,
// however it has detached itself, and returns how many there were.
func SignalDescendants(sig syscall.Signal) int {
	reaping.Lock()
	defer reaping.Unlock()
	pids := slices.DeleteFunc(procfs.Others(), spared)
	if !slices.ContainsFunc(pids, isChild) { // the usual end of a job, and far cheaper to tell
		return 0
	}
	childrenOf := make(map[int][]int)
	for _, pid := range pids {
		parent := procfs.ID(pid).Parent()
		childrenOf[parent] = append(childrenOf[parent], pid)
	}
	found := childrenOf[os.Getpid()]
	for i := 0; i < len(found); i++ {
		_ = syscall.Kill(found[i], sig) // it may just have ended
		found = append(found, childrenOf[found[i]]...)
	}
	return len(found)
}

func spared(pid int) bool {
	p, ok := children.Load(pid)
	return ok && p.(*Process).spared || slices.Contains(inherited, pid)
}

func isChild(pid int) bool {
	return unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil) == nil
}
