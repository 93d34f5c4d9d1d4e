package supervisor

import (
	"fmt"
	"math"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/supervisor/mountholder"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A Load is what a job asks of one machine.
type Load struct {
	Nodes, Ranks, StorageCalls int
	InPlace                    bool
	// OwnRanks says that the supervisor starts the ranks, and has two pipes from each.
	OwnRanks bool
}

// Check refuses a load that would pass the machine's limits on threads or open files. It
// estimates them beforehand, because Go crashes when it is refused a thread, and because a
// job that ran into the limit would leave no process IDs for the user's other programs.
func (l Load) Check() error {
	threads, _ := l.threads()
	const filesPerNode = 16
	filesPerRank := mountholder.FilesPerRank
	if l.OwnRanks {
		filesPerRank += 2
	}
	files := l.Nodes*filesPerNode + l.Ranks*filesPerRank + mountholder.SpareFiles

	refuse := func(need int, what, limit string, most int) error {
		return fmt.Errorf("a job of this size needs about %d %s on this machine, but %s is %d", need, what, limit, most)
	}
	if most := limit(unix.RLIMIT_NOFILE); files > most {
		return refuse(files, "open files", "ulimit -Hn", most)
	}
	if ids := processIDs(); threads > ids {
		return refuse(threads, "threads", "kernel.pid_max", ids)
	}
	if _, left := job.GroupThreads(os.DirFS("/")); left < threads-ownThreads() {
		return refuse(threads, "threads", "the room under its control group's pids.max", left+ownThreads())
	}
	if most := limit(unix.RLIMIT_NPROC); os.Getuid() != 0 {
		if running := otherThreadsIfOver(most - threads); running+threads > most {
			return fmt.Errorf("%w, and you have %d running", refuse(threads, "threads", "ulimit -u", most), running)
		}
	}
	return nil
}

// threads estimates how many threads the load needs in all, and how many of those are made only once there is work for them.
func (l Load) threads() (all, later int) {
	// A Go process has a thread for each core that it uses, one for each call that
	// blocks, and a few more. Any node may become the root, whose calls are to storage.
	const few, launcherAndSupervisor = 6, 24
	cores := runtime.GOMAXPROCS(0)
	processes := 3 // the mount process, the cache process and the lifeline
	if l.InPlace {
		processes++
	}
	later = l.StorageCalls + l.Nodes*threadsForCores(coreShare(cores, max(l.Nodes, 1), threadLimit()))
	if l.Nodes > 0 && job.HasAmpleThreads() {
		later += runtime.NumCPU() + few // which keep cores awake
	}
	if l.holdsThreads() {
		later += storage.BlockedCalls + (processes+1)*spareThreads
	}
	return launcherAndSupervisor + min(cores, l.Nodes) + l.Nodes*processes*few + l.Ranks + later, later
}

// holdsThreads reports whether the node makes its threads before ranks start, since a control group has no soft limit
// that would stop those short of a tight one. Each of several nodes would hold a root's.
func (l Load) holdsThreads() bool {
	groups, _ := job.GroupThreads(os.DirFS("/"))
	return l.Nodes == 1 && groups < job.AmpleThreads
}

// spareThreads are what each process that holds threads has for calls that block, besides those to storage.
const spareThreads = 6

// threadsToHold returns how many idle threads this process needs, as the child that runs command.
func threadsToHold(command string, spec *job.Spec) int {
	switch cores := runtime.GOMAXPROCS(0); command {
	case CacheCommand:
		return spec.StorageCalls + max(cores, storage.BlockedCalls) + spareThreads
	case MountProcessCommand:
		return 2*cores + 2*spareThreads // some are tied to cores, or to its children
	}
	return spareThreads
}

// threadsForCores returns how many a node makes to use so many cores: one on each for the cache process, two for the
// mount process, and the warmer's. That has lanes on every fourth core, where the mount process has only one.
func threadsForCores(cores int) int {
	if cores < 4 { // nodes that crowd a machine are not refused for a warmer that may never start
		return 2 * cores
	}
	const forLanes, besideLanes = 10, 2
	return 3*cores + (forLanes-1)*(cores/4) + besideLanes
}

// ranksThreadLimit returns the most that a rank's soft `ulimit -u` may be. Linux holds all of a user's threads against the limit
// of whichever process asks for one. So ranks are refused first, which they can survive, and leave the nodes those yet to be made.
// It goes by the hard limit, so it falls no further in a job that a rank submits, and ranks keep what Check has counted on.
func (l Load) ranksThreadLimit() uint64 {
	var own unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NPROC, &own) // never fails
	if os.Getuid() == 0 || own.Max >= uint64(processIDs()) {
		return unix.RLIM_INFINITY // it cannot be reached
	}
	all, later := l.threads()
	lowered := int(own.Max) - later
	return uint64(max(lowered, all+otherThreadsIfOver(lowered-all)))
}

// limitThreads lowers a process's soft `ulimit -u` to most.
func limitThreads(pid int, most uint64) {
	var its unix.Rlimit
	if unix.Prlimit(pid, unix.RLIMIT_NPROC, nil, &its) == nil && its.Cur > most {
		_ = unix.Prlimit(pid, unix.RLIMIT_NPROC, &unix.Rlimit{Cur: most, Max: its.Max}, nil) // it may just have ended
	}
}

// otherThreadsIfOver counts the user's other threads. That is slow, so it returns 0 if the whole machine has no more than few.
func otherThreadsIfOver(few int) int {
	var all int
	if scan("/proc/loadavg", "%f %f %f %d/%d", new(float64), new(float64), new(float64), new(int), &all); all <= few {
		return 0
	}
	return procfs.UsersOtherThreads()
}

func processIDs() int {
	ids := math.MaxInt
	scan("/proc/sys/kernel/pid_max", "%d", &ids)
	return ids
}

// AffordableCalls returns enough calls at once for storage that is far away, or fewer under a tight limit on threads, since each takes one.
func AffordableCalls() int {
	return min(max(threadLimit()/16, storage.BlockedCalls), job.DefaultStorageCalls)
}

// threadLimit returns the lower of `ulimit -u` and the control group's pids.max.
func threadLimit() int {
	groups, _ := job.GroupThreads(os.DirFS("/"))
	return min(limit(unix.RLIMIT_NPROC), groups)
}

func ownThreads() int {
	threads, _ := runtime.ThreadCreateProfile(nil)
	return threads
}

// liftThreadLimit raises this process's soft limit on threads to its hard one, so that ranks which reach
// the soft one leave it some. It is only for a process that starts no rank, which would inherit that.
func liftThreadLimit() {
	var l unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NPROC, &l) // neither call can fail
	l.Cur = l.Max
	_ = unix.Setrlimit(unix.RLIMIT_NPROC, &l)
}

func limit(resource int) int {
	var l unix.Rlimit
	_ = unix.Getrlimit(resource, &l) // never fails
	return int(min(l.Cur, math.MaxInt))
}

// scan leaves values as they are if file cannot be read.
func scan(file, format string, values ...any) {
	text, _ := os.ReadFile(file)
	_, _ = fmt.Sscanf(string(text), format, values...)
}
