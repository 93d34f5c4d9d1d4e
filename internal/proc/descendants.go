package proc

import (
	"bytes"
	"os"
	"strconv"
	"syscall"
)

// SignalDescendants signals every descendant of this program that is not spared,
// however it has detached itself, and returns how many there were.
func SignalDescendants(sig syscall.Signal) int {
	reaping.Lock()
	defer reaping.Unlock()
	childrenOf := make(map[int][]int)
	entries, _ := os.ReadDir("/proc")
	for _, e := range entries {
		if pid, err := strconv.Atoi(e.Name()); err == nil && !spared(pid) {
			if parent, ok := parentOf(pid); ok {
				childrenOf[parent] = append(childrenOf[parent], pid)
			}
		}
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
	return ok && p.(*Process).spared
}

func parentOf(pid int) (int, bool) {
	stat, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	if err != nil {
		return 0, false
	}
	// "pid (name) state parent ...", where the name may hold anything.
	fields := bytes.SplitN(stat[bytes.LastIndexByte(stat, ')')+1:], []byte(" "), 4)
	if len(fields) < 4 {
		return 0, false
	}
	parent, err := strconv.Atoi(string(fields[2]))
	return parent, err == nil
}
