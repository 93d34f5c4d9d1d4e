package warm

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Command is the subcommand that must call Run with its argument and its standard input.
const Command = "warm-files"

// wholeWrite is the most that a pipe takes whole or not at all.
const wholeWrite = 4096

// A Helper is the front's end of the helper process, which starts with the first
// order and ends with the front.
type Helper struct {
	pipe  int
	start func()
	pid   atomic.Int64
}

// NewHelper returns the helper for the mount on prefix.
func NewHelper(prefix string) (*Helper, error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe", err)
	}
	h := &Helper{pipe: ends[1]}
	h.start = sync.OnceFunc(func() {
		go func() { slog.Debug("files are no longer warmed", "because", h.run(prefix, ends[0])) }()
	})
	return h, unix.SetNonblock(h.pipe, true)
}

func (h *Helper) run(prefix string, orders int) error {
	in := os.NewFile(uintptr(orders), "orders")
	defer in.Close()
	process := exec.Command("/proc/self/exe", Command, prefix)
	process.Stdin = in
	if err := process.Start(); err != nil {
		return err
	}
	h.pid.Store(int64(process.Process.Pid))
	return process.Wait()
}

// Give passes an order on. It drops the order rather than wait.
func (h *Helper) Give(o Order) {
	h.start()
	if message := o.encode(); len(message) <= wholeWrite {
		_, _ = unix.Write(h.pipe, message)
	}
}

// Has reports whether a thread is the helper's.
func (h *Helper) Has(thread uint32) bool {
	return unix.Access(fmt.Sprintf("/proc/%d/task/%d", h.pid.Load(), thread), unix.F_OK) == nil
}

// Run carries out the orders that a Helper is given, until they end. Whatever it
// cannot read, it leaves for ranks to find out about.
func Run(prefix string, orders io.Reader) error {
	files, err := openMounted(prefix)
	if err != nil {
		return err
	}
	// What ranks need now has readers of its own, so that it never waits for a sweep.
	urgent, spare := files.startReaders(), files.startReaders()
	entered, swept := files.startListers(urgent), files.startListers(spare)
	modules, loaded := files.startImports(), files.startLoaders(urgent)
	for o := range readOrders(orders) {
		switch o.Why {
		case Entered:
			offer(entered, o.Path)
		case Swept:
			offer(swept, o.Path)
		case Imported:
			modules.Used(o.Path)
		case Loaded:
			offer(loaded, o.Path)
		}
	}
	return nil
}

const (
	// maxQueued is the most work that waits in one queue.
	maxQueued = 4096
	// workers is how many take from each queue, since any step may wait for the network.
	workers = 4
)

// startWorkers returns a queue on whose every entry work is called.
func startWorkers[T any](work func(T)) chan<- T {
	queue := make(chan T, maxQueued)
	for range workers {
		go func() {
			for next := range queue {
				work(next)
			}
		}()
	}
	return queue
}

func offer[T any](queue chan<- T, v T) {
	select {
	case queue <- v:
	default:
	}
}
