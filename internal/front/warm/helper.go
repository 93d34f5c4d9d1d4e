package warm

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Command is the subcommand that must call Run with its arguments, its standard
// input and its descriptor 3.
const Command = "warm-files"

// wholeWrite is the most that a pipe takes whole or not at all.
const wholeWrite = 4096

// A Helper is the front's end of the helper process, which starts with the first
// order and ends with the front.
type Helper struct {
	orders, sweeps int // pipes
	start          func()
	pid            atomic.Int64
}

// NewHelper returns the helper for the mount on prefix, in a job that is known to
// import some Python modules.
func NewHelper(prefix string, modules []string) (*Helper, error) {
	var orders, sweeps [2]int
	if err := errors.Join(unix.Pipe2(orders[:], unix.O_CLOEXEC), unix.Pipe2(sweeps[:], unix.O_CLOEXEC)); err != nil {
		return nil, os.NewSyscallError("pipe", err)
	}
	args := append([]string{Command, "--", prefix}, modules...)
	h := &Helper{orders: orders[1], sweeps: sweeps[1]}
	h.start = sync.OnceFunc(func() {
		go func() { slog.Debug("files are no longer warmed", "because", h.run(args, orders[0], sweeps[0])) }()
	})
	// A directory counts as warm from when it is in the pipe, so that must be short.
	_, err := unix.FcntlInt(uintptr(h.sweeps), unix.F_SETPIPE_SZ, wholeWrite)
	return h, errors.Join(err, unix.SetNonblock(h.orders, true))
}

func (h *Helper) run(args []string, orders, sweeps int) error {
	ordersIn, sweepsIn := os.NewFile(uintptr(orders), "orders"), os.NewFile(uintptr(sweeps), "sweeps")
	defer ordersIn.Close()
	defer sweepsIn.Close()
	process := exec.Command("/proc/self/exe", args...)
	process.Stdin, process.ExtraFiles = ordersIn, []*os.File{sweepsIn}
	process.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL} // even if it is stopped
	runtime.LockOSThread()                                           // the signal comes when this thread ends
	defer runtime.UnlockOSThread()
	if err := process.Start(); err != nil {
		return err
	}
	h.pid.Store(int64(process.Process.Pid))
	return process.Wait()
}

// Give drops an order rather than wait.
func (h *Helper) Give(o Order) { h.send(h.orders, o) }

// Sweep implements Orders.
func (h *Helper) Sweep(dir string) { h.send(h.sweeps, Order{Why: Entered, Path: dir}) }

func (h *Helper) send(pipe int, o Order) {
	h.start()
	if message := o.encode(); len(message) <= wholeWrite {
		_, _ = unix.Write(pipe, message) // ranks can do without
	}
}

// Has reports whether a thread is the helper's.
func (h *Helper) Has(thread uint32) bool {
	return unix.Tgkill(int(h.pid.Load()), int(thread), 0) == nil // signal 0 only looks
}
