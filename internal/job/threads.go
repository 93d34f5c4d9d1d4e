package job

import (
	"io/fs"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// GroupThreads returns the least pids.max of this process's control groups, on the machine whose
// files are in root, and how many more threads they all allow just now.
func GroupThreads(root fs.FS) (most, left int) {
	most, left = math.MaxInt, math.MaxInt
	for dir := range controlGroups(root, "pids") {
		if limit := int(numberAfter(textOf(root, dir+"/pids.max"), "")); limit > 0 { // or else it is "max"
			most, left = min(most, limit), min(left, limit-int(numberAfter(textOf(root, dir+"/pids.current"), "")))
		}
	}
	return most, left
}

// HasAmpleThreads reports whether a node may spend a thread on each core just to keep it awake.
func HasAmpleThreads() bool {
	const ample = 4096
	var users unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NPROC, &users) // never fails
	groups, _ := GroupThreads(os.DirFS("/"))
	return users.Max >= ample && groups >= ample
}
