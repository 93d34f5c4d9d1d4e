package job

import (
	"io/fs"
	"math"
	"os"
	"runtime"
	"sync"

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

// GroupsRefusals returns how often this process's control groups have refused a thread.
func GroupsRefusals(root fs.FS) (refusals int64) {
	for dir := range controlGroups(root, "pids") {
		refusals += numberAfter(textOf(root, dir+"/pids.events"), "max ")
	}
	return refusals
}

// AmpleThreads is the least limit under which a node need not be sparing.
const AmpleThreads = 4096

// HasAmpleThreads reports whether a node may spend a thread on each core just to keep it awake.
func HasAmpleThreads() bool {
	var users unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NPROC, &users) // never fails
	groups, _ := GroupThreads(os.DirFS("/"))
	return users.Max >= AmpleThreads && groups >= AmpleThreads
}

// HoldThreads has the runtime make so many threads that are idle. It keeps those for later work, and would crash if it were refused one then.
func HoldThreads(threads int) {
	var made, ended sync.WaitGroup
	made.Add(threads)
	for range threads {
		ended.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			made.Done()
			made.Wait()
		})
	}
	ended.Wait()
}
