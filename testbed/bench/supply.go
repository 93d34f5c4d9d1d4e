package bench

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"kestrel.example/treecache/internal/front/mount"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/testbed/bench/stage"
	"kestrel.example/treecache/testbed/bench/usage"
	"kestrel.example/treecache/testbed/workload"
)

// A node is where some ranks find their files.
type node struct {
	// top is the tree, and wrapper the command that ranks run behind.
	top     string
	wrapper []string
	// pid is the node's own process, if it has exactly one.
	pid int
	// ready is closed when ranks may start, or when failed says why they never can.
	ready  chan struct{}
	failed error
}

// prepare does what a method may do before the clock starts.
func (m *machine) prepare(ctx context.Context, storage string) (joined joining, err error) {
	if err := os.MkdirAll(m.state(), 0o700); err != nil {
		return joined, err
	}
	m.later(func() error { return os.RemoveAll(m.state()) })
	if _, err := m.mount(ctx, storage, m.storage()); err != nil {
		return joined, err
	}
	for slot := range m.Nodes {
		n := &node{ready: make(chan struct{})}
		m.nodes = append(m.nodes, n)
		switch m.Method {
		case Direct:
			n.top = filepath.Join(m.slotDir(slot), treeName(m.Work))
			n.pid, err = m.mount(ctx, storage, m.slotDir(slot))
		case Staged:
			var address string
			address, err = m.listen(slot)
			joined.Stagers = append(joined.Stagers, address)
		}
		if err != nil {
			return joined, err
		}
	}
	if m.Method == Warm {
		err = m.warm(ctx)
	}
	return joined, err
}

func (m *machine) mount(ctx context.Context, storage, dir string) (pid int, err error) {
	c, err := m.mountStorage(ctx, storage, dir)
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
	if all.Name != workload.Import {
		all = workload.Spec{Name: workload.Stack, Tree: all.Tree, Epochs: 1}
	}
	_, err = rankTask{Work: all, Top: top}.alone(ctx, nil)
	return err
}

// supply starts what brings files to the nodes, and closes each one's ready in time.
func (m *machine) supply(ctx context.Context, start starting) error {
	switch {
	case m.Method.cached():
		return m.startCache(ctx, start.Job)
	case m.Method == Staged:
		return m.startStagers(ctx, start)
	}
	for _, n := range m.nodes {
		close(n.ready)
	}
	return nil
}

func (m *machine) startCache(ctx context.Context, jobFile []byte) (err error) {
	cmd := exec.Command(m.Treecache, slices.Concat([]string{"node", "--job", "-", "--dir", m.state(), "--host", m.name}, m.NodeFlags)...)
	cmd.Stdin = bytes.NewReader(jobFile)
	if m.supervisor, err = startChild(cmd, m.Nodes); err != nil {
		return err
	}
	waiting := map[int]*node{}
	for slot, n := range m.nodes {
		waiting[m.number(slot)] = n
		n.top = filepath.Join(m.storage(), treeName(m.Work))
		n.wrapper = []string{m.Treecache, "exec", "--dir", m.state(), "--slot", strconv.Itoa(slot), "--"}
		// A supervisor that a fault killed leaves its mounts behind.
		m.later(func() error { return mount.Detach(job.Dir(m.slotDir(slot)).Mount()) })
	}
	m.later(m.supervisor.stop)
	go func() {
		for len(waiting) > 0 {
			line, err := m.supervisor.line(ctx)
			if err != nil {
				for _, n := range waiting {
					n.failed = err
					close(n.ready)
				}
				return
			}
			var number int
			if _, err := fmt.Sscanf(line, "ready %d", &number); err == nil && waiting[number] != nil {
				close(waiting[number].ready)
				delete(waiting, number)
			}
		}
	}()
	return nil
}

func (m *machine) startStagers(ctx context.Context, start starting) error {
	for slot, link := range stage.Chain(start.Archive, start.Stagers, m.index) {
		n := m.nodes[slot]
		link.Dir = m.slotDir(slot)
		argv := roleCommand("stager", link)
		cmd := exec.Command(argv[0], argv[1:]...)
		// Each gets its share of the cores, since more workers only take more fresh memory.
		cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(2, runtime.NumCPU()/m.Nodes)))
		cmd.ExtraFiles = m.listeners[slot : slot+1]
		stager, err := startChild(cmd, 1)
		if err != nil {
			return err
		}
		m.later(stager.stop)
		n.top, n.pid = link.Dir, stager.pid()
		go func() {
			_, n.failed = stager.line(ctx)
			close(n.ready)
		}()
	}
	return nil
}

// watch begins to measure the processes that supply the nodes, by slot.
func (m *machine) watch() (stop func() map[int]usage.Use) {
	slots, caches := map[int]int{}, map[string]int{}
	var tops []int
	for slot, n := range m.nodes {
		caches[job.Dir(m.slotDir(slot)).Cache()] = slot
		if n.pid != 0 {
			slots[n.pid], tops = slot, append(tops, n.pid)
		}
	}
	if m.supervisor != nil {
		slots[m.supervisor.pid()], tops = supervisorSlot, append(tops, m.supervisor.pid())
	}
	return usage.Watch(tops, func(pid int) (int, bool) {
		if slot, ok := slots[pid]; ok {
			return slot, true
		}
		// A node's processes hold its cache file. One that has just forked holds them all.
		var held []int
		for _, path := range usage.OpenFiles(pid) {
			if slot, ok := caches[path]; ok && !slices.Contains(held, slot) {
				held = append(held, slot)
			}
		}
		if len(held) != 1 {
			return 0, false
		}
		return held[0], true
	})
}
