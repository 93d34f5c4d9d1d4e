package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/supervisor"
	"kestrel.example/treecache/testbed/bench/usage"
	"kestrel.example/treecache/testbed/workload"
)

// A node is where some ranks find their files.
type node struct {
	// top is the tree, project the working directory, and wrapper the command that ranks run behind.
	top, project string
	wrapper      []string
	// pid is the node's own process, if it has exactly one.
	pid int
	// ready is closed when ranks may start, or when failed says why they never can.
	ready  chan struct{}
	failed error
}

// prepare does what a method may do before the clock starts.
func (m *machine) prepare(ctx context.Context, storage string, stock []stock) (joined joining, err error) {
	if err := os.MkdirAll(m.state(), 0o700); err != nil {
		return joined, err
	}
	m.later(func() error { return os.RemoveAll(m.state()) })
	if m.device, err = usage.DeviceTo(m.Collector); err != nil {
		return joined, err
	}
	m.later(func() error { return os.RemoveAll(m.blankMemory()) })
	if err := m.copyStock(ctx, storage, stock); err != nil {
		return joined, err
	}
	if _, err := m.mount(ctx, storage, m.storage()); err != nil {
		return joined, err
	}
	// A rival could carry the project in its archive, so it gets a local copy for nothing.
	project, err := m.localProject(m.name)
	if err != nil {
		return joined, err
	}
	for slot := range m.Nodes {
		n := &node{project: project, ready: make(chan struct{})}
		if m.Method == Direct {
			n.project = filepath.Join(m.ownStorage(slot), workload.ProjectDir)
		} else if m.Method.cached() {
			n.top, n.project = filepath.Join(m.storage(), treeName(m.Work)), m.project()
		}
		m.nodes = append(m.nodes, n)
		switch {
		case m.Method == Direct || m.Method == Squashed:
			n.top = filepath.Join(m.ownStorage(slot), treeName(m.Work))
			n.pid, err = m.mount(ctx, storage, m.ownStorage(slot))
		case m.Method.relayed():
			var address string
			address, err = m.listen(slot)
			joined.Stagers = append(joined.Stagers, address)
		}
		if err != nil {
			return joined, err
		}
	}
	if m.Method == Warm {
		if err := m.warm(ctx); err != nil {
			return joined, err
		}
	}
	return joined, m.shareCores(ctx)
}

// ownStorage is where a node that has no cache mounts the stand-in for itself.
func (m *machine) ownStorage(slot int) string { return m.slotDir(slot) + "-storage" }

func (m *machine) mount(ctx context.Context, storage, dir string) (pid int, err error) {
	c, err := m.mountStorage(ctx, storage, dir, m.name, m.copies)
	if err != nil {
		return 0, err
	}
	m.later(c.stop)
	return c.pid(), nil
}

func (m *machine) listen(slot int) (address string, err error) {
	l, err := net.Listen("tcp", m.listenAddress(firstStagerPort+slot))
	if err != nil {
		return "", err
	}
	defer l.Close()
	f, err := l.(*net.TCPListener).File()
	if err != nil {
		return "", err
	}
	m.listeners = append(m.listeners, f)
	m.later(f.Close)
	return net.JoinHostPort(m.name, strconv.Itoa(l.Addr().(*net.TCPAddr).Port)), nil
}

// warm reads a local copy once. A machine's nodes share that copy.
func (m *machine) warm(ctx context.Context) error {
	top, err := m.localCopy(m.name, m.Work)
	if err != nil {
		return err
	}
	for _, n := range m.nodes {
		n.top = top
	}
	all := m.Work
	if !all.IsImport() {
		all = workload.Spec{Name: workload.Stack, Tree: all.Tree, Epochs: 1}
	}
	return rankTask{Work: all, Top: top, Project: m.nodes[0].project}.alone(ctx, nil)
}

// supply starts what brings files to the nodes, and closes each one's ready in time.
func (m *machine) supply(ctx context.Context, start starting) error {
	switch {
	case m.oneJob(m.Method):
		return m.startCache(ctx, start.Job)
	case m.Method.cached():
		for slot, n := range m.nodes {
			flags := slices.Concat(start.TaskFlags, m.PlanFlags)
			if m.Packs {
				flags = append(flags, "--packs-dir", m.slotDir(slot))
			}
			n.wrapper = m.task(start.Variables, flags)
		}
	case m.Method != Direct && m.Method != Warm:
		return m.startRivals(ctx, start, 0)
	}
	for _, n := range m.nodes {
		close(n.ready)
	}
	return nil
}

func (m *machine) startCache(ctx context.Context, jobFile []byte) (err error) {
	// Nodes that note their start beside the job file vote at once, as those of `treecache run` do. With
	// the file on a pipe they could not show that they are new, and would wait for the slowest machine.
	file := filepath.Join(m.state(), "job")
	if err := errors.Join(os.WriteFile(file, jobFile, 0o600), os.Mkdir(job.StartsOf(file), 0o700)); err != nil {
		return err
	}
	argv := append(m.inJob(m.Treecache, "node", "--job", file, "--dir", m.state(), "--host", m.name), m.NodeFlags...)
	cmd := exec.Command(argv[0], argv[1:]...)
	if m.supervisor, err = startChild(cmd, m.Nodes); err != nil {
		return err
	}
	for slot, n := range m.nodes {
		if m.Chdir {
			n.project = job.Dir(m.slotDir(slot)).Mount() + n.project
		}
		n.wrapper = []string{m.Treecache, "exec", "--dir", m.state(), "--slot", strconv.Itoa(slot), "--"}
		// A supervisor that a fault killed leaves its mounts behind.
		m.later(func() error { return fuse.Detach(job.Dir(m.slotDir(slot)).Mount()) })
	}
	m.later(m.supervisor.stop)
	go m.awaitNodes(ctx)
	return nil
}

// awaitNodes closes each node's ready once it has started or failed.
func (m *machine) awaitNodes(ctx context.Context) {
	const quiet = 2 * time.Second
	waiting := maps.Collect(slices.All(m.nodes))
	settle := func(slot int, failed error) {
		if n := waiting[slot]; n != nil {
			n.failed = failed
			close(n.ready)
			delete(waiting, slot)
		}
	}
	for len(waiting) > 0 {
		soon, cancel := context.WithTimeout(ctx, quiet)
		line, err := m.supervisor.line(soon)
		cancel()
		var number int
		if _, bad := fmt.Sscanf(line, "ready %d", &number); bad == nil {
			settle(number-m.number(0), nil)
		}
		if err == nil {
			continue
		}
		for slot := range waiting {
			if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
				settle(slot, err)
			} else if _, failed := supervisor.Await(soon, job.Dir(m.slotDir(slot))); !errors.Is(failed, context.DeadlineExceeded) {
				settle(slot, failed) // a node that fails prints no line
			}
		}
	}
}

// watch begins to measure the processes that supply the nodes, by slot.
func (m *machine) watch(start time.Time) *usage.Watcher {
	slots, dirs := map[int]int{}, map[string]int{}
	var tops []int
	for slot, n := range m.nodes {
		dirs[m.slotDir(slot)] = slot
		if n.pid != 0 {
			slots[n.pid], tops = slot, append(tops, n.pid)
		}
	}
	if m.supervisor != nil {
		slots[m.supervisor.pid()], tops = supervisorSlot, append(tops, m.supervisor.pid())
	}
	return usage.Watch(start, m.device, tops, func(pid int) (int, bool) {
		if slot, ok := slots[pid]; ok {
			return slot, true
		}
		// A node's processes have its directory for an argument, or descend from one that has.
		for ; pid > 1; pid = usage.Parent(pid) {
			for _, argument := range usage.Arguments(pid) {
				if slot, ok := dirs[argument]; ok {
					return slot, true
				}
			}
			if slot, ok := slots[pid]; ok {
				return slot, slot != supervisorSlot
			}
		}
		return 0, false
	})
}
