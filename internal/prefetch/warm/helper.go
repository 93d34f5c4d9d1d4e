// Package warm makes calls on the mount just before ranks do, so that they find the answers in the
// kernel's caches. That takes a helper process, since the mount process must not touch its own mount.
package warm

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/bits"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/view"
)

// Command is the subcommand that must call Run with its arguments.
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
	// lanes are sockets to the process's threads that look names up, on cores. Each has a bit in busy, and then a token in working.
	cores   []int
	lanes   []*os.File
	busy    atomic.Uint64
	working chan struct{}
	// threads are those that make calls on the mount.
	threads atomic.Pointer[[]uint32]
}

// NewHelper returns the helper for a mount on prefix, which looks names up on some cores. Its process
// starts once it has been given work and Mounted has been called.
func NewHelper(prefix string, cores []int) (*Helper, error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe", err)
	}
	lanes := lanesPerCore * len(cores)
	h := &Helper{orders: pipe[1], mounted: make(chan struct{}), cores: cores, lanes: make([]*os.File, lanes), working: make(chan struct{}, lanes)}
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

// Start starts the process before it has work, and returns once it has its threads.
func (h *Helper) Start() { h.start() }

func (h *Helper) run(prefix string, orders *os.File, started chan struct{}) error {
	defer orders.Close()
	announce := sync.OnceFunc(func() { close(started) })
	defer announce()
	<-h.mounted
	process := exec.Command("/proc/self/exe", Command)
	for _, core := range h.cores {
		process.Args = append(process.Args, strconv.Itoa(core))
	}
	process.Args = append(process.Args, "--", prefix)
	process.Stdin = orders
	for i := range h.lanes {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			continue // every write to this lane fails
		}
		_ = unix.SetNonblock(pair[0], true)
		h.lanes[i] = os.NewFile(uintptr(pair[0]), "lane")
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
	threads := make([]uint32, len(h.lanes)+readers)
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
		i := h.takeLane()
		lane := h.lanes[i]
		batches.Go(func() error {
			defer h.freeLane(i)
			_, err := lane.Write(batch)
			if err == nil {
				_, err = lane.Read(make([]byte, 1))
			}
			return err
		})
	}
	return batches.Wait() == nil
}

// takeLane waits for a free lane, and returns the first. So little work stays on one core.
func (h *Helper) takeLane() int {
	h.working <- struct{}{}
	for {
		busy := h.busy.Load()
		if i := bits.TrailingZeros64(^busy); h.busy.CompareAndSwap(busy, busy|1<<i) {
			return i
		}
	}
}

func (h *Helper) freeLane(i int) {
	h.busy.And(^(1 << i))
	<-h.working
}

// Cores returns the helper's cores up to the last that has work, and at least the first.
func (h *Helper) Cores() []int {
	last := bits.Len64(h.busy.Load()|1) - 1
	return h.cores[:last/lanesPerCore+1]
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
