package procfs

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/timed"
)

// A Thread may be waiting for this process, as the caller of a FUSE request is. So no read
// of its files takes longer than [Patience], unless a method says so.
//
// It is the thread's ID in this process's PID namespace, or 0 if it has none there.
type Thread uint32

// Patience bounds a look into /proc. Some of its files need a lock that a thread
// can hold while it waits for this process, as in execve before Linux 5.7.
const Patience = 500 * time.Millisecond

// Path returns that of one of c's files.
func (c Thread) Path(name string) string { return Path(int(c), name) }

// Promptly returns what read does, or "" if that takes too long.
func Promptly(read func() string) string {
	text, _ := timed.CallAwake(Patience, read)
	return text
}

// read returns one of c's files in /proc, or "" if that is hidden.
func (c Thread) read(name string) string { return Read(int(c), name) }

// file is read, within Patience.
func (c Thread) file(name string) string { return Promptly(func() string { return c.read(name) }) }

// Program returns the path of c's executable, or its name if that is hidden. It reports false if c is one of
// treecache's own threads, or cannot be identified as the one that made a request at the given time.
func (c Thread) Program(asked time.Time) (path string, foreign bool) {
	self, _ := os.Readlink("/proc/self")
	path, err := os.Readlink(c.Path("exe"))
	if errors.Is(err, os.ErrPermission) {
		path, err = c.Status("Name"), nil
	}
	// A /proc of another PID namespace would describe a stranger. And a thread may end
	// while its read-ahead is under way, and leave its ID to a younger one.
	return path, err == nil && !c.IsOwn() && self == strconv.Itoa(os.Getpid()) && !c.StartedAfter(asked)
}

// IsOwn reports whether c runs the same program as this process.
func (c Thread) IsOwn() bool {
	own, _ := os.Readlink("/proc/self/exe")
	path, err := os.Readlink(c.Path("exe"))
	return err == nil && path == own
}

// StartedAfter reports whether c is known to have.
func (c Thread) StartedAfter(t time.Time) bool {
	since := time.Since(t) // first, since this process may be paused
	age := c.Age()
	return age != 0 && age < since
}

// Status returns one value from that file of c's.
func (c Thread) Status(name string) string { return Status(c.file("status")).Field(name) }

// Process returns the first thread of c's process, or 0 if that is hidden.
func (c Thread) Process() Thread {
	pid, _ := strconv.Atoi(c.Status("Tgid"))
	return Thread(pid)
}

// Parent returns the parent of c's process, or 0.
func (c Thread) Parent() Thread { return Thread(c.stat().Parent) }

// StatPath returns that of the thread's own stat file. The other one adds up the times of all of its process's threads.
func (c Thread) StatPath() string { return c.Path(c.statName()) }

func (c Thread) statName() string { return fmt.Sprintf("task/%d/stat", c) }

// stat is zero if c has ended or is hidden.
func (c Thread) stat() Stat { return ParseStat(c.file(c.statName())) }

// Age returns no less than the time since c started, or 0 if that is not known.
func (c Thread) Age() time.Duration {
	s := c.stat()
	if s.State == "" {
		return 0
	}
	return SinceBoot() - s.Start + StatTick
}

// Lineage returns the IDs of c's process, of its ancestors and of their groups' leaders.
func (c Thread) Lineage() (pids []int) {
	for pid := int(c.Process()); pid > 0; {
		s := Thread(pid).stat()
		pids = append(pids, pid, s.Group)
		pid = s.Parent
	}
	return pids
}

// IsKilled reports whether c will end without looking at its answer.
func (c Thread) IsKilled() bool { return c.stat().Killed }

// IsHidden reports whether this process may not see where c sleeps. The same right guards c's executable.
func (c Thread) IsHidden() bool {
	_, err := os.Readlink(c.Path("exe"))
	return errors.Is(err, os.ErrPermission)
}

// MayAwaitReply reports whether c may be waiting for the reply to a read. A thread that reads
// ahead waits for the page instead, or goes on with its work.
func (c Thread) MayAwaitReply() bool {
	if c != 0 && errors.Is(unix.Kill(int(c), 0), unix.ESRCH) || c.IsKilled() {
		return false
	}
	first := c.stat()
	// A request can get here before its thread has gone to sleep.
	for start := time.Now(); time.Since(start) < Patience; time.Sleep(time.Millisecond) {
		s := c.stat()
		if first.State != "" && s.UserTime > first.UserTime+StatTick {
			return false
		}
		if s.State != "R" {
			// The kernel's function is request_wait_answer, or one that has that inlined.
			// It is "0" if hidden, but also until the sleeping thread has left its core's queue.
			if sleepsIn := c.file("wchan"); sleepsIn != "0" || c.IsHidden() {
				return len(sleepsIn) <= 1 || strings.Contains(sleepsIn, "request")
			}
		}
	}
	return true
}

// Groups returns c's supplementary groups.
func (c Thread) Groups() (groups []int) {
	for word := range strings.FieldsSeq(c.Status("Groups")) {
		group, _ := strconv.Atoi(word) // the kernel wrote it
		groups = append(groups, group)
	}
	return groups
}

// Stderr returns a copy of a process's descriptor, which shares its position. That takes the right to trace it.
// Without that, the same file is opened again.
func (c Thread) Stderr() (int, error) {
	if process, err := unix.PidfdOpen(int(c), 0); err == nil {
		defer unix.Close(process)
		if fd, err := unix.PidfdGetfd(process, unix.Stderr, 0); err == nil {
			return fd, nil
		}
	}
	if link, err := os.Lstat(c.Path("fd/2")); err != nil || link.Mode()&0o200 == 0 { // it could be a file of input
		return 0, unix.EBADF
	}
	return unix.Open(c.Path("fd/2"), unix.O_WRONLY|unix.O_APPEND|unix.O_NONBLOCK|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
}

// Sleepers returns the user's threads that are in an uninterruptible sleep. It looks on all cores, since
// one thread takes seconds over a crowded machine, and that time comes on top of a deadline.
func Sleepers() []Thread {
	processes := All()
	found := make([][]Thread, runtime.GOMAXPROCS(0))
	var looks sync.WaitGroup
	var taken atomic.Int64
	for core := range found {
		looks.Go(func() {
			for i := taken.Add(1); i <= int64(len(processes)); i = taken.Add(1) {
				found[core] = append(found[core], SleepersOf(Thread(processes[i-1]))...)
			}
		})
	}
	looks.Wait()
	return slices.Concat(found...)
}

// SleepersOf is Sleepers for one process. It finds none in another user's process, which cannot enter the mount. It reads
// only status files, which unlike the rest never wait for a lock.
func SleepersOf(process Thread) (found []Thread) {
	status := StatusOf(int(process))
	if status.Number("Uid") != os.Getuid() {
		return nil
	}
	for _, id := range Threads(int(process)) {
		c, its := Thread(id), status
		if c != process {
			its = StatusOf(id)
		}
		if its.State() == "D" {
			found = append(found, c)
		}
	}
	return found
}
