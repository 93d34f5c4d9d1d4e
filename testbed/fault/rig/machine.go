package rig

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/testbed/bench/usage"
	"kestrel.example/treecache/testbed/standin"
)

// readyLimit is how long a node may take to start: a long stall of storage and a deadline.
const readyLimit = 70 * time.Second

// A Machine is a pretend computer. One goroutine at a time may break it.
type Machine struct {
	Number int
	Nodes  []int
	// Tops has the top of storage as each node's ranks see it. Start sets it.
	Tops map[int]string

	rig        *Rig
	holder     int // a process that keeps the namespaces alive
	supervisor *exec.Cmd
	ranks      []*Rank
}

func (m *Machine) path(name string) string {
	return filepath.Join(m.rig.dir, strconv.Itoa(m.Number), name)
}

func (m *Machine) state() string { return m.path("disk/state") }

func (m *Machine) logFile() string {
	return filepath.Join(m.rig.Out, fmt.Sprintf("machine%d.log", m.Number))
}

func (m *Machine) command(ctx context.Context, argv ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "nsenter", slices.Concat([]string{"-t", strconv.Itoa(m.holder), "-m", "-n"}, argv)...)
}

// client is the machine's name to the stand-in.
func (m *Machine) client() string { return fmt.Sprint("machine", m.Number) }

// BreakMount has storage treat this machine alone in the given mode.
func (m *Machine) BreakMount(mode standin.Mode) Undo {
	m.rig.storage.SetClientMode(m.client(), mode)
	return func() error { m.rig.storage.SetClientMode(m.client(), standin.Up); return nil }
}

func (m *Machine) build() error {
	client := m.path("client")
	if err := errors.Join(os.MkdirAll(client, 0o755), m.makeDisk()); err != nil {
		return err
	}
	if _, err := standin.Mount(m.rig.storage.Addr(), client, standin.MountOptions{Name: m.client()}); err != nil {
		return err
	}
	// A node that inherited the mount's device would, when the sandbox ends, wait for itself to answer.
	if err := unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return err
	}
	holder := exec.Command("sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNS | unix.CLONE_NEWNET}
	if err := holder.Start(); err != nil {
		return err
	}
	m.holder = holder.Process.Pid
	_, err := output(m.command(context.Background(), "mount", "-n", "--move", client, Storage))
	return errors.Join(err, unix.Unmount(client, unix.MNT_DETACH), m.plug())
}

// Start starts the machine's nodes, and waits until ranks may start.
func (m *Machine) Start(ctx context.Context) error {
	log, err := os.OpenFile(m.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintf(log, "--- started at %.3f\n", float64(time.Now().UnixMilli())/1e3)
	cmd := m.command(ctx, m.rig.Treecache, "node", "--job", m.rig.jobFile(), "--dir", m.state(),
		"--host", m.address(), "--cache-size", strconv.FormatInt(m.rig.CacheSize, 10))
	news, w, err := os.Pipe()
	if err != nil {
		return err
	}
	defer news.Close()
	cmd.Stdout, cmd.Stderr = w, log
	// A machine has two cores, however many the real one has.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	err = errors.Join(cmd.Start(), w.Close(), news.SetReadDeadline(time.Now().Add(readyLimit)))
	if err != nil {
		return err
	}
	m.supervisor = cmd
	m.Tops = map[int]string{}
	for lines := bufio.NewReader(news); len(m.Tops) < len(m.Nodes); {
		var node int
		var prefix string
		if _, err := fmt.Fscanf(lines, "ready %d %s\n", &node, &prefix); err != nil {
			return fmt.Errorf("machine %d did not become ready, see %q: %w", m.Number, log.Name(), err)
		}
		m.Tops[node] = prefix + Storage
	}
	return nil
}

// A Rank is a process that reads through one of a machine's nodes.
type Rank struct {
	// Done is closed when the rank has ended, and Err and Ended are set.
	Done  chan struct{}
	Err   error
	Ended time.Time
	pid   int
}

// StartRank runs this program with args on the machine.
func (m *Machine) StartRank(ctx context.Context, stdout io.Writer, env []string, args ...string) (*Rank, error) {
	cmd := m.command(ctx, slices.Concat([]string{"/proc/1/exe"}, args)...)
	cmd.Stdout, cmd.Stderr, cmd.Env = stdout, os.Stderr, append(os.Environ(), env...)
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	r := &Rank{Done: make(chan struct{}), pid: cmd.Process.Pid}
	go func() {
		r.Err, r.Ended = cmd.Wait(), time.Now()
		close(r.Done)
	}()
	m.ranks = append(m.ranks, r)
	return r, nil
}

// Ranks returns the ranks that have been started since the last Kill.
func (m *Machine) Ranks() []*Rank { return m.ranks }

// processes returns the machine's ranks, then its supervisor, then its nodes' processes.
func (m *Machine) processes() (pids []int) {
	for _, r := range m.ranks {
		select {
		case <-r.Done:
		default:
			pids = append(pids, r.pid)
		}
	}
	if m.supervisor != nil {
		pids = append(pids, usage.Family(m.supervisor.Process.Pid)...)
	}
	return pids
}

// Signal signals every process on the machine.
func (m *Machine) Signal(sig unix.Signal) {
	for _, pid := range m.processes() {
		_ = unix.Kill(pid, sig) // it may just have ended
	}
}

// A node's processes, by the word in their command lines.
const (
	CacheProcess = "cache-process"
	FrontProcess = "front-process"
)

// children returns that process of each of the machine's nodes.
func (m *Machine) children(which string) []int {
	return slices.DeleteFunc(m.processes(), func(pid int) bool {
		argv, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		return !strings.Contains(string(argv), "\x00"+which+"\x00")
	})
}

// SignalChild signals that process of each of the machine's nodes, and says whether there was any.
func (m *Machine) SignalChild(which string, sig unix.Signal) (found bool) {
	for _, pid := range m.children(which) {
		found = unix.Kill(pid, sig) == nil || found
	}
	return found
}

// Kill kills every process on the machine, and waits until they have gone.
func (m *Machine) Kill() error {
	m.Signal(unix.SIGSTOP) // so that the supervisor replaces nothing
	var ends []int
	for _, pid := range m.processes() {
		if fd, err := unix.PidfdOpen(pid, 0); err == nil {
			defer unix.Close(fd)
			ends = append(ends, fd)
			_ = unix.Kill(pid, unix.SIGKILL)
		}
	}
	deadline := time.Now().Add(readyLimit)
	for _, fd := range ends {
		for n := 0; n <= 0; {
			if time.Now().After(deadline) {
				return fmt.Errorf("a process on machine %d outlived SIGKILL by %v", m.Number, readyLimit)
			}
			n, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 100)
		}
	}
	if m.supervisor != nil {
		_ = m.supervisor.Wait() // it was killed
	}
	m.supervisor, m.ranks = nil, nil
	return nil
}
