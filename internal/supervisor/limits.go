package supervisor

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// What a node takes at the least: the threads of its two processes, and the
// descriptors that the supervisor holds for it.
const (
	threadsPerNode = 10
	filesPerNode   = 5
)

// CheckLimits refuses more nodes and ranks than the machine can run. To find
// that out by trying would leave no process IDs for anyone else.
func CheckLimits(nodes, ranks int) error {
	const filesPerRank, spareFiles = 2, 64
	var files, threads unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // neither can fail
	_ = unix.Getrlimit(unix.RLIMIT_NPROC, &threads)
	text, _ := os.ReadFile("/proc/sys/kernel/pid_max")
	ids, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		ids = unix.RLIM_INFINITY
	}
	for _, limit := range []struct {
		what, name string
		need       int
		most       uint64
	}{
		{"open files", "ulimit -Hn", nodes*filesPerNode + ranks*filesPerRank + spareFiles, files.Cur},
		{"threads", "ulimit -u", nodes*threadsPerNode + ranks, threads.Cur},
		{"threads", "kernel.pid_max", nodes*threadsPerNode + ranks, ids},
	} {
		if uint64(limit.need) > limit.most {
			return fmt.Errorf("a job of this size needs about %d %s on this machine, but %s is %d", limit.need, limit.what, limit.name, limit.most)
		}
	}
	return nil
}
