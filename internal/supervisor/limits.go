package supervisor

import (
	"fmt"
	"math"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/supervisor/entrance"
	"kestrel.example/treecache/internal/supervisor/proc"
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
	// A Go process has a thread for each core that it uses, one for each call that
	// blocks, and a few more. Any node may become the root, whose calls are to storage.
	const few, launcherAndSupervisor = 6, 24
	cores := runtime.GOMAXPROCS(0)
	perNode := 2 * (coreShare(cores, max(l.Nodes, 1)) + few)
	perNode += few // the lifeline process
	if l.InPlace {
		perNode += few
	}
	threads := launcherAndSupervisor + min(cores, l.Nodes) + l.StorageCalls + l.Nodes*perNode + l.Ranks
	const filesPerNode = 14
	filesPerRank := entrance.FilesPerRank
	if l.OwnRanks {
		filesPerRank += 2
	}
	files := l.Nodes*filesPerNode + l.Ranks*filesPerRank + entrance.SpareFiles

	var all, ids int
	scan("/proc/loadavg", "%f %f %f %d/%d", new(float64), new(float64), new(float64), new(int), &all)
	scan("/proc/sys/kernel/pid_max", "%d", &ids)
	refuse := func(need int, what, limit string, most int) error {
		return fmt.Errorf("a job of this size needs about %d %s on this machine, but %s is %d", need, what, limit, most)
	}
	if most := limit(unix.RLIMIT_NOFILE); files > most {
		return refuse(files, "open files", "ulimit -Hn", most)
	}
	if ids > 0 && threads > ids {
		return refuse(threads, "threads", "kernel.pid_max", ids)
	}
	// The limit is on all the user's threads, which are worth counting only if it is near.
	if most := limit(unix.RLIMIT_NPROC); os.Getuid() != 0 && all+threads > most {
		if running := proc.UsersOtherThreads(); running+threads > most {
			return fmt.Errorf("%w, and you have %d running", refuse(threads, "threads", "ulimit -u", most), running)
		}
	}
	return nil
}

// AffordableCalls returns enough calls at once for storage that is far away, or fewer under a tight limit on threads, since each takes one.
func AffordableCalls() int {
	return min(max(limit(unix.RLIMIT_NPROC)/16, job.DefaultStorageCalls/4), job.DefaultStorageCalls)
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
