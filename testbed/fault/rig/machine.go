package rig

import (
	"bufio"
	"bytes"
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
	holder     int    // a process that keeps the namespaces alive
	drive      *drive // nil for a disk in memory
	processes  cgroup // "" while the machine is down
	supervisor *exec.Cmd
	ranks      []*Rank
}

func (m *Machine) path(name string) string {
	return filepath.Join(m.rig.dir, strconv.Itoa(m.Number), name)
}

func (m *Machine) state() string { return m.path("disk/state") }

// varTmp is what the machine has at /var/tmp. It is emptied with the disk, but never breaks.
func (m *Machine) varTmp() string { return m.path("var-tmp") }

func (m *Machine) logFile() string {
	return filepath.Join(m.rig.Out, fmt.Sprintf("machine%d.log", m.Number))
}

func (m *Machine) command(ctx context.Context, argv ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "nsenter", slices.Concat([]string{"-t", strconv.Itoa(m.holder), "-m", "-n"}, argv)...)
}

// userCommand is a command of the job's user, who has a plain environment.
func (m *Machine) userCommand(ctx context.Context, argv ...string) *exec.Cmd {
	if !m.rig.AsRoot {
		argv = m.rig.user.Argv(argv...)
	}
	cmd := m.command(ctx, argv...)
	cmd.Env = []string{"PATH=/usr/bin:/usr/sbin", "XDG_CACHE_HOME=" + scratch + "/cache", "TREECACHE_MEMORY=" + m.rig.Memory,
		"TREECACHE_MEMORY_SIZE=8GiB"} // which is the default, but bindfs shows no quota
	return cmd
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
	if err := errors.Join(os.MkdirAll(client, 0o755), m.makeDisk(), os.Mkdir(m.varTmp(), 0), os.Chmod(m.varTmp(), 0o777|os.ModeSticky)); err != nil {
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
	const mounts = `mount -n --move "$0" "$1"; mount -n -t tmpfs shm /dev/shm; mount -n --bind "$2" /var/tmp`
	_, err := output(m.command(context.Background(), "sh", "-ec", mounts, client, mountPoint, m.varTmp()))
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
	job, input := m.rig.jobFile(), []byte(nil)
	if m.rig.Piped {
		if input, err = os.ReadFile(job); err != nil {
			return err
		}
		job = "-"
	}
	cmd := m.userCommand(ctx, m.rig.Treecache, "node", "--job", job, "--dir", m.state(),
		"--host", m.address(), "--cache-size", strconv.FormatInt(m.rig.CacheSize, 10))
	news, w, err := os.Pipe()
	if err != nil {
		return err
	}
	defer news.Close()
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(input), w, log
	// A machine has two cores, however many the real one has.
	cmd.Env = append(cmd.Env, "GOMAXPROCS=2", "TREECACHE_LOG=info")
	if m.processes, err = m.rig.cgroup.child(); err != nil {
		return err
	}
	err = errors.Join(m.processes.start(cmd), w.Close(), news.SetReadDeadline(time.Now().Add(readyLimit)))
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
		if m.rig.InPlace {
			prefix = ""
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
}

// StartRank runs this program with args as a rank of one of the machine's nodes.
func (m *Machine) StartRank(ctx context.Context, node int, stdout io.Writer, env []string, args ...string) (*Rank, error) {
	argv := append([]string{self}, args...)
	if m.rig.InPlace {
		argv = append([]string{m.rig.Treecache, "exec", "--dir", m.state(), "--slot", strconv.Itoa(node - m.Nodes[0]), "--"}, argv...)
	}
	cmd := m.userCommand(ctx, argv...)
	cmd.Stdout, cmd.Stderr, cmd.Env = stdout, os.Stderr, append(cmd.Env, env...)
	if err := m.processes.start(cmd); err != nil {
		return nil, err
	}
	r := &Rank{Done: make(chan struct{})}
	go func() {
		r.Err, r.Ended = cmd.Wait(), time.Now()
		close(r.Done)
	}()
	m.ranks = append(m.ranks, r)
	return r, nil
}

// Ranks returns the ranks that have been started since the last Kill.
func (m *Machine) Ranks() []*Rank { return m.ranks }

// Pause freezes every process on the machine.
func (m *Machine) Pause() (Undo, error) {
	return func() error { return m.processes.set("freeze", "0") }, m.processes.set("freeze", "1")
}

// A Process is one of treecache's, by the first word of its arguments.
type Process string

// The processes.
const (
	Supervisor       Process = "node"
	CacheProcess     Process = "cache-process"
	MountProcess     Process = "front-process"
	NamespaceProcess Process = "namespace-process"
)

// find returns those processes on the machine.
func (m *Machine) find(which Process) []int {
	return slices.DeleteFunc(m.processes.processes(), func(pid int) bool {
		argv, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		_, args, _ := strings.Cut(string(argv), "\x00")
		return !strings.HasPrefix(args, string(which)+"\x00")
	})
}

// Signal signals those processes on the machine, and says whether there was any.
func (m *Machine) Signal(which Process, sig unix.Signal) (found bool) {
	for _, pid := range m.find(which) {
		found = unix.Kill(pid, sig) == nil || found
	}
	return found
}

// Hang freezes those processes, which then answer only to SIGKILL.
func (m *Machine) Hang(which Process) error {
	frozen, err := m.processes.child()
	if err != nil {
		return err
	}
	for _, pid := range m.find(which) {
		_ = frozen.set("procs", fmt.Sprint(pid)) // it may just have ended
	}
	return frozen.set("freeze", "1")
}

// Reboot empties the memory of a machine that is down.
func (m *Machine) Reboot() error {
	_, err := output(m.command(context.Background(), "find", "/dev/shm", "-mindepth", "1", "-delete"))
	return err
}

// Shutdown ends the machine's nodes as the end of a job does.
func (m *Machine) Shutdown() error {
	m.Signal(Supervisor, unix.SIGTERM)
	err := m.supervisor.Wait()
	return errors.Join(err, m.Kill())
}

// Kill kills every process on the machine, and waits until they have gone.
func (m *Machine) Kill() error {
	if m.processes == "" {
		return nil
	}
	if err := m.processes.remove(); err != nil {
		return fmt.Errorf("on machine %d: %w", m.Number, err)
	}
	if m.supervisor != nil {
		_ = m.supervisor.Wait() // it was killed
	}
	m.processes, m.supervisor, m.ranks = "", nil, nil
	return nil
}
