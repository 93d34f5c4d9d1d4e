package mountns

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/mounttable"
	"kestrel.example/treecache/internal/sys/procfs"
)

// recheck bounds how long a guard can miss a change that raises no event. When the
// kernel finds that another machine has renamed a directory, it silently moves its mounts.
const recheck = 100 * time.Millisecond

// A guard notices when a bind has left its path, after which ranks would read live storage
// there. A bind follows its directory when that or an ancestor is renamed. The kernel
// detaches it when one of them is removed, or when storage fails to confirm it in an outage.
type guard struct {
	// binds has a handle of the bind on each path.
	binds           map[string]int
	renames, mounts int
}

// newGuard must be called before anything is mounted on points.
func newGuard(points []string) (*guard, error) {
	mounts, err := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	table, err := mounttable.Read(nil)
	if err != nil {
		return nil, err
	}
	isPoint := map[string]bool{}
	for _, m := range table {
		isPoint[m.Mountpoint] = true
	}
	// The mount table gives no sign of a rename. Without inotify, it is seen at the next recheck.
	renames, _ := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	for _, p := range points {
		for ; p != "/"; p = filepath.Dir(p) {
			if !isPoint[p] { // which cannot be renamed, and to watch it could cost storage an operation
				_, _ = unix.InotifyAddWatch(renames, p, unix.IN_MOVE_SELF)
			}
		}
	}
	return &guard{binds: map[string]int{}, renames: renames, mounts: mounts}, nil
}

// bind mounts from on to, and guards that.
func (g *guard) bind(bind binder, from, to string) (err error) {
	if err := bind(from, to); err != nil {
		return fmt.Errorf("put the cache over %q: %w", to, err)
	}
	if g.binds[to], err = unix.Open(to, unix.O_PATH|unix.O_CLOEXEC, 0); err != nil {
		return fmt.Errorf("find the cache on %q: %w", to, err)
	}
	if procfs.Device(g.binds[to], "") != procfs.Device(unix.AT_FDCWD, from) || g.check() != nil {
		return fmt.Errorf("%q was renamed, removed or replaced by a symlink after the job was planned, or after its snapshot was saved, which must then be saved again: %w", to, os.ErrNotExist)
	}
	return nil
}

// check returns an error if a bind has left its path. It asks storage nothing.
func (g *guard) check() error {
	for point, fd := range g.binds {
		if !isAt(fd, point) {
			return fmt.Errorf("the cache no longer covers %q, which was renamed or removed, or is out of storage's reach", point)
		}
	}
	return nil
}

// isAt reports whether a descriptor's file has a path. Its call is raw for the sake of keepChecking.
func isAt(fd int, path string) bool {
	var link [32]byte
	var target [unix.PathMax]byte
	_ = fmt.Append(link[:0], "/proc/self/fd/", fd)
	n, _, errno := unix.RawSyscall6(unix.SYS_READLINKAT, 0, uintptr(unsafe.Pointer(&link)), uintptr(unsafe.Pointer(&target)), unix.PathMax, 0, 0)
	return errno == 0 && string(target[:n]) == path
}

// wait returns an error as soon as check does, or nil if all is still well when the pipe ending is closed.
func (g *guard) wait(ending *os.File) error {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return err
	}
	every := unix.NsecToTimespec(int64(recheck))
	_ = unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Interval: every, Value: every}, nil) // never fails
	timer := os.NewFile(uintptr(fd), "recheck")
	defer timer.Close()
	first := make(chan error, 2)
	go func() { first <- g.keepChecking(timer) }()
	go func() { first <- g.followEvents(ending) }()
	return <-first
}

// keepChecking checks at each tick of timer. One of Go's own timers, or any call that is not raw, would
// wake the runtime's monitor thread ten more times for each. See journal/idle-guard.md.
func (g *guard) keepChecking(timer *os.File) (lost error) {
	raw, _ := timer.SyscallConn() // never fails
	closed := raw.Read(func(fd uintptr) bool {
		var ticks uint64
		_, _, _ = unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&ticks)), unsafe.Sizeof(ticks))
		lost = g.check()
		return lost != nil
	})
	return errors.Join(lost, closed)
}

// followEvents checks at each rename or change of the mounts, and last when ending is closed.
func (g *guard) followEvents(ending *os.File) error {
	alarms := []unix.PollFd{{Fd: int32(ending.Fd())}, {Fd: int32(g.renames), Events: unix.POLLIN}, {Fd: int32(g.mounts), Events: unix.POLLPRI}}
	for alarms[0].Revents == 0 {
		if _, err := unix.Poll(alarms, -1); err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
		_, _ = unix.Read(g.renames, make([]byte, 4096))
		if err := g.check(); err != nil {
			return err
		}
		table, _ := mounttable.Read(nil) // newGuard could
		for point := range g.binds {
			if err := checkShown(table, point); err != nil {
				return err
			}
		}
	}
	return nil
}
