package cores

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Command is the subcommand that must call Spin.
const Command = "keep-awake"

const (
	// lease is how long spinners go on with no word from the mount process.
	lease = 3 * tick
	// slice is the least that Linux gives a thread.
	slice = 100 * time.Microsecond

	futexWait, futexWake = 0, 1
)

// A board is the memory that the mount process shares with its spinners.
type board struct {
	// until ends the lease, by the monotonic clock.
	until atomic.Int64
	// awake is 1 for each core that is to be kept awake. Its spinner sleeps on that word.
	awake [maxCores]atomic.Int32
}

func mapBoard(memory *os.File) (*board, error) {
	const size = int(unsafe.Sizeof(board{}))
	if err := memory.Truncate(int64(size)); err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(int(memory.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return (*board)(unsafe.Pointer(unsafe.SliceData(mapped))), err
}

// now returns the monotonic clock, which all processes share.
func now() int64 {
	var clock unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &clock) // never fails
	return clock.Nano()
}

func futex(word *atomic.Int32, op, value uintptr) {
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), op, value, 0, 0, 0) // a waiter looks at the word again
}

// renew keeps all of cores but one awake for a lease.
func (b *board) renew(cores unix.CPUSet, but int) {
	b.until.Store(now() + int64(lease))
	for core := range each(cores) {
		if word := &b.awake[core]; core == but {
			word.Store(0)
		} else if word.Swap(1) == 0 {
			futex(word, futexWake, 1)
		}
	}
}

// Spin keeps cores awake as the board on standard input says, until it is killed. It runs in
// a process of its own, which holds nothing that a rank could wait for, and so may starve.
func Spin() error {
	b, err := mapBoard(os.Stdin)
	if err != nil {
		return err
	}
	debug.SetGCPercent(-1)
	runtime.GOMAXPROCS(ownCores.Count() + 1)
	_ = os.WriteFile("/proc/self/autogroup", []byte("19"), 0) // where sessions share cores equally, whatever their threads' priority
	var spinners sync.WaitGroup
	for core := range each(ownCores) {
		spinners.Go(func() { b.spin(core) })
	}
	spinners.Wait()
	return nil
}

// spin returns only if it could not give way to other work.
func (b *board) spin(core int) {
	runtime.LockOSThread()
	// A core that runs only the idle class would still count as idle.
	if unix.SchedSetaffinity(0, new(only(core))) != nil || unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: 19, Runtime: uint64(slice)}, 0) != nil {
		return
	}
	for word := &b.awake[core]; ; {
		for word.Load() == 1 && now() < b.until.Load() {
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		}
		word.Store(0)
		futex(word, futexWait, 0)
	}
}
