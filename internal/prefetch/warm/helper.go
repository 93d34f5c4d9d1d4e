// Package warm makes calls on the mount just before ranks do, so that they find the answers in the
// kernel's caches. That takes a helper process, since the mount process must not touch its own mount.
package warm

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/view"
)

// Command is the subcommand that must call Run with its argument.
const Command = "warm-files"

const (
	// wholeWrite is the most that a pipe takes whole or not at all.
	wholeWrite = 4096
	// backlog is the pipe's size, which holds some thousands of orders.
	backlog = 1 << 20
)

// A Helper is the mount process's end of the helper process, which ends with the mount process.
type Helper struct {
	orders int // a pipe
	// start returns once the process is ready, or has failed.
	start func()
	// mounted is closed once there is a mount to read.
	mounted chan struct{}
	// lanes holds a socket to each of the process's threads that is free to look names up.
	lanes chan *os.File
	// threads are those that make calls on the mount.
	threads atomic.Pointer[[]uint32]
}

// NewHelper returns the helper for a mount on prefix. Its process starts once it has
// been given work and Mounted has been called.
func NewHelper(prefix string) (*Helper, error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe", err)
	}
	h := &Helper{orders: pipe[1], mounted: make(chan struct{}), lanes: make(chan *os.File, lanes)}
	h.threads.Store(new([]uint32))
	h.start = sync.OnceFunc(func() {
		started := make(chan struct{})
		go func() {
			slog.Debug("files are no longer warmed", "because", h.run(prefix, os.NewFile(uintptr(pipe[0]), "orders"), started))
		}()
		<-started
	})
	_, _ = unix.FcntlInt(uintptr(h.orders), unix.F_SETPIPE_SZ, backlog) // past a user's quota, more orders are dropped
	return h, unix.SetNonblock(h.orders, true)
}

// Mounted says that the mount is there.
func (h *Helper) Mounted() { close(h.mounted) }

func (h *Helper) run(prefix string, orders *os.File, started chan struct{}) error {
	defer orders.Close()
	announce := sync.OnceFunc(func() { close(started) })
	defer announce()
	<-h.mounted
	process := exec.Command("/proc/self/exe", Command, "--", prefix)
	process.Stdin = orders
	for range lanes {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			h.lanes <- nil // on which every write fails
			continue
		}
		_ = unix.SetNonblock(pair[0], true)
		h.lanes <- os.NewFile(uintptr(pair[0]), "lane")
		process.ExtraFiles = append(process.ExtraFiles, os.NewFile(uintptr(pair[1]), "lane"))
	}
	said, _ := process.StdoutPipe()
	// It is killed even if it is stopped. Where sessions share cores equally, its lanes would take the fillers' share in the mount process's.
	process.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL, Setsid: true}
	runtime.LockOSThread() // the signal comes when this thread ends
	defer runtime.UnlockOSThread()
	err := process.Start()
	for _, lane := range process.ExtraFiles {
		_ = lane.Close()
	}
	if err != nil {
		return err
	}
	threads := make([]uint32, lanes+readers)
	if binary.Read(said, binary.NativeEndian, threads) == nil {
		h.threads.Store(&threads)
		defer h.threads.Store(new([]uint32))
	}
	announce()
	return process.Wait()
}

// LookUp has paths on storage looked up, many at a time. It reports whether the helper has got through them.
func (h *Helper) LookUp(paths view.Paths) (done bool) {
	var batches errgroup.Group
	for len(paths) > 0 {
		h.start()
		end := bytes.LastIndexByte(paths[:min(len(paths), longestBatch)], 0) + 1
		if end == 0 { // no system call would take so long a path
			_, paths, _ = bytes.Cut(paths, []byte{0})
			continue
		}
		batch := paths[:end]
		paths = paths[end:]
		lane := <-h.lanes
		batches.Go(func() error {
			defer func() { h.lanes <- lane }()
			_, err := lane.Write(batch)
			if err == nil {
				_, err = lane.Read(make([]byte, 1))
			}
			return err
		})
	}
	return batches.Wait() == nil
}

// give drops an order rather than wait.
func (h *Helper) give(o order) {
	if len(*h.threads.Load()) == 0 {
		go h.start()
	} else if message := o.encode(); len(message) <= wholeWrite {
		_, _ = unix.Write(h.orders, message) // ranks can do without
	}
}

// Has reports whether a thread is the helper's.
func (h *Helper) Has(thread uint32) bool { return slices.Contains(*h.threads.Load(), thread) }
