package fuse

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

// A caller is the thread that a request is from. The kernel gives its ID in this
// process's PID namespace, or 0 if it has none there.
type caller uint32

// procPatience bounds a look into /proc. Some of its files need a lock that the caller
// can hold while it waits for this mount, as in execve before Linux 5.7.
const procPatience = 500 * time.Millisecond

func (c caller) path(name string) string { return procfs.Path(int(c), name) }

// promptly returns what read does, or "" if that takes too long.
func promptly(read func() string) string {
	result := make(chan string, 1)
	go func() { result <- read() }()
	text, _ := receiveAwake(result, procPatience)
	return text
}

// receiveAwake reports false if no value comes in time. It counts ticks, so a pause of this process is not taken for a wait.
func receiveAwake[T any](from <-chan T, patience time.Duration) (value T, ok bool) {
	const ticks = 10
	return timed.ReceiveAwake(from, ticks, patience/ticks)
}

// read returns one of c's files in /proc, or "" if that is hidden.
func (c caller) read(name string) string { return procfs.Read(int(c), name) }

// file is read, within procPatience.
func (c caller) file(name string) string { return promptly(func() string { return c.read(name) }) }

// program returns the path of c's executable, or its name if that is hidden. It reports false if c is one of
// treecache's own threads, or cannot be identified as the one that made a request at the given time.
func (c caller) program(asked time.Time) (path string, foreign bool) {
	self, _ := os.Readlink("/proc/self")
	path, err := os.Readlink(c.path("exe"))
	if errors.Is(err, os.ErrPermission) {
		path, err = c.status("Name"), nil
	}
	// A /proc of another PID namespace would describe a stranger. And a thread may end
	// while its read-ahead is under way, and leave its ID to a younger one.
	return path, err == nil && !c.isOwn() && self == strconv.Itoa(os.Getpid()) && !c.startedAfter(asked)
}

// isOwn reports whether c runs the same program as this process.
func (c caller) isOwn() bool {
	own, _ := os.Readlink("/proc/self/exe")
	path, err := os.Readlink(c.path("exe"))
	return err == nil && path == own
}

// startedAfter reports whether c is known to have.
func (c caller) startedAfter(t time.Time) bool {
	since := time.Since(t) // first, since this process may be paused
	age := c.age()
	return age != 0 && age < since
}

// status returns one value from that file of c's.
func (c caller) status(name string) string { return procfs.Status(c.file("status")).Field(name) }

// process returns the first thread of c's process, or 0 if that is hidden.
func (c caller) process() caller {
	pid, _ := strconv.Atoi(c.status("Tgid"))
	return caller(pid)
}

func (c caller) parent() caller { return caller(c.stat().Parent) }

// stat is zero if c has ended or is hidden. It reads the thread's file, since the other one adds up the times of all of its process's threads.
func (c caller) stat() procfs.Stat { return procfs.ParseStat(c.file(fmt.Sprintf("task/%d/stat", c))) }

// age returns no less than the time since c started, or 0 if that is not known.
func (c caller) age() time.Duration {
	s := c.stat()
	if s.State == "" {
		return 0
	}
	return procfs.SinceBoot() - s.Start + procfs.StatTick
}

// lineage returns the IDs of c's process, of its ancestors and of their groups' leaders.
func (c caller) lineage() (pids []int) {
	for pid := int(c.process()); pid > 0; {
		s := caller(pid).stat()
		pids = append(pids, pid, s.Group)
		pid = s.Parent
	}
	return pids
}

// isKilled reports whether c will end without looking at its answer.
func (c caller) isKilled() bool { return c.stat().Killed }

// isHidden reports whether this process may not see where c sleeps. The same right guards c's executable.
func (c caller) isHidden() bool {
	_, err := os.Readlink(c.path("exe"))
	return errors.Is(err, os.ErrPermission)
}

// mayAwaitReply reports whether c may be waiting for the reply to a read. A thread that reads
// ahead waits for the page instead, or goes on with its work.
func (c caller) mayAwaitReply() bool {
	if c != 0 && errors.Is(unix.Kill(int(c), 0), unix.ESRCH) || c.isKilled() {
		return false
	}
	first := c.stat()
	// A request can get here before its thread has gone to sleep.
	for start := time.Now(); time.Since(start) < procPatience; time.Sleep(time.Millisecond) {
		s := c.stat()
		if first.State != "" && s.UserTime > first.UserTime+procfs.StatTick {
			return false
		}
		if s.State != "R" {
			// The kernel's function is request_wait_answer, or one that has that inlined.
			// It is "0" if hidden, but also until the sleeping thread has left its core's queue.
			if sleepsIn := c.file("wchan"); sleepsIn != "0" || c.isHidden() {
				return len(sleepsIn) <= 1 || strings.Contains(sleepsIn, "request")
			}
		}
	}
	return true
}

// showsEnviron reports false if c's environment cannot be read, or c has written its title over it, as Perl's $0 and Python's setproctitle do.
func (c caller) showsEnviron() bool {
	const shown = "shown"
	return shown == promptly(func() string {
		text, err := os.ReadFile(c.path("environ"))
		isTitle := func(s string) bool { return !strings.Contains(s, "=") }
		if err != nil || len(text) > 0 && slices.ContainsFunc(strings.Split(strings.TrimSuffix(string(text), "\x00"), "\x00"), isTitle) {
			return ""
		}
		return shown
	})
}

func (c caller) start() Start { return c.startFrom(c.file) }

// StartOf returns how a process was started. It waits for as long as /proc does.
func StartOf(pid int) Start { return caller(pid).startFrom(caller(pid).read) }

func (c caller) startFrom(file func(name string) string) Start {
	dir, _ := os.Readlink(c.path("cwd"))
	return Start{Command: words(file("cmdline")), Environ: words(file("environ")), Dir: dir}
}

func words(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return r == 0 })
}

// A systemCall is what a caller waits in.
type systemCall struct {
	number int
	args   [6]uint64
}

// Numbers that stand for no system call.
const (
	pageFault = -1
	// unknownCall is for a thread that is running, or that this process may not trace.
	unknownCall = -2
)

func (c caller) call() systemCall {
	text := c.file("syscall")
	// A request can get here before its thread has gone to sleep.
	for start := time.Now(); text == "running\n" && time.Since(start) < procPatience; text = c.file("syscall") {
		time.Sleep(time.Millisecond)
	}
	return parseCall(text)
}

// glance is call for a thread that may well have gone on with its work, as one does that reads ahead.
func (c caller) glance() systemCall {
	text := c.file("syscall")
	if text == "running\n" {
		time.Sleep(time.Millisecond)
		text = c.file("syscall")
	}
	return parseCall(text)
}

func parseCall(text string) systemCall {
	s := systemCall{number: unknownCall}
	_, _ = fmt.Sscan(text, &s.number, &s.args[0], &s.args[1], &s.args[2], &s.args[3], &s.args[4], &s.args[5]) // as many as there are
	return s
}

// askedPath returns the whole path that c's call names, or "" if that is hidden. A
// request holds only the one name that the kernel has come to.
func (c caller) askedPath() string { return c.pathIn(c.call()) }

func (c caller) pathIn(call systemCall) string {
	return promptly(func() string { return c.readPathIn(call) })
}

// readPathIn is pathIn with no bound. It waits while another of c's threads maps memory.
func (c caller) readPathIn(call systemCall) string {
	memory, err := os.Open(c.path("mem"))
	if err != nil {
		return ""
	}
	defer memory.Close()
	// The path comes first, or after a descriptor, which is no address.
	return cmp.Or(stringAt(memory, int64(call.args[0])), stringAt(memory, int64(call.args[1])))
}

// stringAt reads a C string. It touches no page beyond its end, which could be a page of this mount.
func stringAt(memory *os.File, address int64) string {
	var text []byte
	for size := int64(os.Getpagesize()); address > 0 && len(text) < unix.PathMax; address += size - address%size {
		page := make([]byte, size-address%size)
		if _, err := memory.ReadAt(page, address); err != nil {
			break
		}
		part, _, ends := bytes.Cut(page, []byte{0})
		text = append(text, part...)
		if ends {
			return string(text)
		}
	}
	return ""
}

// readStart returns the offset in its file at which c's read or page fault began, given
// that it has come to off. It reports false if that is hidden.
func (c caller) readStart(off uint64) (start uint64, known bool) {
	call := c.call()
	if length, ok := call.bytesTouched(); ok {
		return off - min(off, length), true
	}
	return c.startOf(call)
}

// bytesTouched returns how much of a file a call may need that does not show where it began. It copies from a descriptor, or uses a mapping.
func (s systemCall) bytesTouched() (length uint64, known bool) {
	switch s.number {
	case pageFault:
		return 0, true
	case unix.SYS_MMAP, unix.SYS_MLOCK, unix.SYS_MLOCK2:
		return s.args[1], true
	case unix.SYS_MADVISE:
		return s.args[1], s.args[2] == unix.MADV_POPULATE_READ || s.args[2] == unix.MADV_POPULATE_WRITE
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_SENDTO:
		return s.args[2], true
	case unix.SYS_SENDFILE:
		return s.args[3], true
	case unix.SYS_COPY_FILE_RANGE:
		return s.args[4], true
	}
	return 0, false
}

// startOf returns the offset at which c's call began, and reports whether that is a read.
func (c caller) startOf(call systemCall) (start uint64, isRead bool) {
	if call.number == unix.SYS_PREADV2 && int64(call.args[3]) == -1 {
		call.number = unix.SYS_READV
	}
	switch call.number {
	case unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2:
		return call.args[3], true
	case unix.SYS_READ, unix.SYS_READV: // the position moves only when the call ends
		_, err := fmt.Sscanf(c.file(fmt.Sprint("fdinfo/", call.args[0])), "pos: %d", &start)
		return start, err == nil
	}
	return 0, false
}

// rangeOf returns the part of a file that c's call needs, and reports whether the call tells that.
func (c caller) rangeOf(call systemCall) (start, length uint64, told bool) {
	if call.number == unix.SYS_READ || call.number == unix.SYS_PREAD64 {
		start, _ = c.startOf(call)
		return start, call.args[2], true
	}
	return call.mappedRange(func() string { return c.file("maps") })
}

// mappedRange is rangeOf for a call that uses a mapping. It may ask for its process's maps.
func (s systemCall) mappedRange(maps func() string) (start, length uint64, told bool) {
	if length, told = s.bytesTouched(); told {
		switch s.number {
		case unix.SYS_MMAP:
			return s.args[5], length, true
		case unix.SYS_MADVISE, unix.SYS_MLOCK, unix.SYS_MLOCK2:
			return mappedAt(maps(), s.args[0], length)
		case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_SENDTO:
			return mappedAt(maps(), s.args[1], length)
		}
	}
	return 0, 0, false
}

// mappedAt returns the part of a file that some memory shows, up to the end of its first mapping. See proc_pid_maps(5).
func mappedAt(maps string, address, size uint64) (start, length uint64, found bool) {
	for line := range strings.Lines(maps) {
		var from, to, ino uint64
		var rights, disk string
		if _, err := fmt.Sscanf(line, "%x-%x %s %x %s %d", &from, &to, &rights, &start, &disk, &ino); err == nil && from <= address && address < to {
			return start + address - from, min(size, to-address), ino != 0
		}
	}
	return 0, 0, false
}

// creates reports whether a call looks a name up in order to make it. The kernel refuses
// writes without telling a read-only file system, and that lookup is the only sign of one.
func (s systemCall) creates() bool {
	return s.number == unix.SYS_OPENAT && s.args[2]&unix.O_CREAT != 0 || slices.Contains(makingCalls, s.number)
}

// The last of makingCalls is mkdir itself, which newer architectures do not have.
var makingCalls = []int{unix.SYS_MKDIRAT, unix.SYS_MKNODAT, cmp.Or(map[string]int{"amd64": 83}[runtime.GOARCH], unix.SYS_MKDIRAT)}

// twoPathCalls are link and rename. The numbers are those of the older forms, which not every architecture has.
var twoPathCalls = append(map[string][]int{"amd64": {82, 86, 264}, "arm64": {38}}[runtime.GOARCH], unix.SYS_LINKAT, unix.SYS_RENAMEAT2)

// populates reports whether a call brings in the pages of a mapping. Linux has it try a page that fails again and again.
func (s systemCall) populates() bool {
	return slices.Contains([]int{unix.SYS_MMAP, unix.SYS_MREMAP, unix.SYS_MLOCK, unix.SYS_MLOCK2, unix.SYS_MLOCKALL}, s.number)
}

// readsUntold reports whether a call reads a range that its arguments do not show.
func (s systemCall) readsUntold() bool {
	return slices.Contains([]int{unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE, unix.SYS_IO_URING_ENTER}, s.number)
}

// mayStat reports whether a call may be stat, by which Python tries each directory of its search path.
func (s systemCall) mayStat() bool {
	const oldStat = 4
	return s.number == unknownCall || s.number == unix.SYS_NEWFSTATAT && s.args[3]&unix.AT_SYMLINK_NOFOLLOW == 0 || runtime.GOARCH == "amd64" && s.number == oldStat
}

// writes reports whether a call opens a file for writing, or makes a name.
func (s systemCall) writes() bool {
	const oldOpen, oldCreat, oldMknod = 2, 85, 133
	toWrite := func(flags uint64) bool { return flags&unix.O_PATH == 0 && flags&unix.O_ACCMODE != unix.O_RDONLY }
	if runtime.GOARCH == "amd64" && (s.number == oldOpen && toWrite(s.args[1]) || slices.Contains([]int{oldCreat, oldMknod}, s.number)) {
		return true
	}
	return s.number == unix.SYS_OPENAT && toWrite(s.args[2]) || s.makesSymlink() || slices.Contains(makingCalls, s.number)
}

func (s systemCall) makesSymlink() bool {
	const oldSymlink = 88
	return s.number == unix.SYS_SYMLINKAT || runtime.GOARCH == "amd64" && s.number == oldSymlink
}

func (s systemCall) makesLink() bool {
	const oldLink = 86
	return s.number == unix.SYS_LINKAT || runtime.GOARCH == "amd64" && s.number == oldLink
}
