package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/moby/sys/mountinfo"

	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/testbed/bench/stage"
	"kestrel.example/treecache/testbed/bench/swarm"
	"kestrel.example/treecache/testbed/seeded"
)

// startRivals starts the processes of a method that copies or mounts a packed tree, for a run and those after it.
func (m *machine) startRivals(ctx context.Context, start starting, run int) error {
	archive := swarm.File{Path: filepath.Base(start.Archive), Size: start.ArchiveSize}
	for slot, n := range m.nodes {
		n.top, n.ready = fmt.Sprint(m.slotDir(slot), "-", run), make(chan struct{})
		var err error
		switch m.Method {
		case Staged:
			err = m.startSupplier(ctx, slot, "stager", stageTask{m.member(start, slot, filepath.Dir(start.Archive)), archive, n.top})
		case Squashed:
			image := filepath.Join(m.ownStorage(slot), start.Archive[len(m.storage()):])
			err = m.startSupplier(ctx, slot, "squashfs", squashTask{Image: image, Dir: n.top})
		case SquashedRing, SquashedKernel:
			member := m.member(start, slot, filepath.Dir(start.Archive))
			err = m.startSupplier(ctx, slot, "squashfs", squashTask{
				Member: &member, File: archive, Image: filepath.Join(member.To, archive.Path), Dir: n.top, Kernel: m.Method == SquashedKernel,
			})
		case Ring:
			member := m.member(start, slot, filepath.Join(m.storage(), treeName(m.Work)))
			n.top = member.To
			err = m.startSupplier(ctx, slot, "ring", ringTask{member, m.Work.Tree})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// startSupplier starts a node's own process, whose first line says that it is ready.
func (m *machine) startSupplier(ctx context.Context, slot int, role string, task any) error {
	argv := m.inJob(roleCommand(role, task)...)
	cmd := exec.Command(argv[0], argv[1:]...)
	// Each gets its share of the cores, since more workers only take more fresh memory.
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(2, len(m.cores)/m.Nodes)))
	if m.Method.relayed() {
		cmd.ExtraFiles = m.listeners[slot : slot+1]
	}
	supplier, err := startChild(cmd, 1)
	if err != nil {
		return err
	}
	m.later(supplier.stop)
	n := m.nodes[slot]
	n.pid = supplier.pid()
	go func() {
		_, n.failed = supplier.line(ctx)
		close(n.ready)
	}()
	return nil
}

// member returns a node's place in a swarm of all nodes, whose copy is in memory.
func (m *machine) member(start starting, slot int, from string) swarm.Member {
	to := filepath.Join(m.MemoryDir, "tcbench-"+digest(m.slotDir(slot)))
	m.later(func() error { return os.RemoveAll(to) })
	return swarm.Member{Members: start.Stagers, Place: m.number(slot), From: from, To: to}
}

// join joins a swarm, with the listener that is a role's first extra descriptor.
func join(member swarm.Member, files ...swarm.File) (*swarm.Copy, error) {
	l, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return nil, err
	}
	return member.Join(l, files...)
}

func broadcast(member swarm.Member, files ...swarm.File) error {
	c, err := join(member, files...)
	if err != nil {
		return err
	}
	return c.Wait()
}

// A stageTask unpacks an archive at Dir, as it arrives.
type stageTask struct {
	swarm.Member
	Archive swarm.File
	Dir     string
}

func (t stageTask) run() error {
	c, err := join(t.Member, t.Archive)
	if err != nil {
		return err
	}
	r, w := io.Pipe()
	go func() {
		_, err := c.WriteTo(w)
		w.CloseWithError(err)
	}()
	if err := stage.Unpack(t.Dir, r); err != nil {
		return err
	}
	announce("unpacked")
	return nil
}

// A ringTask is one node's part in broadcasting a whole tree.
type ringTask struct {
	swarm.Member
	Tree seeded.Spec
}

func (t ringTask) run() error {
	tree, err := seeded.New(t.Tree)
	if err != nil {
		return err
	}
	var files []swarm.File
	for _, f := range tree.All() {
		files = append(files, swarm.File{Path: f.Path, Size: f.Size})
	}
	if err := broadcast(t.Member, files...); err != nil {
		return err
	}
	announce("copied")
	return nil
}

// A squashTask mounts a squashfs image at Dir. With a Member, File is copied first.
type squashTask struct {
	Member     *swarm.Member
	File       swarm.File
	Image, Dir string
	// Kernel has the kernel read the image, and not squashfuse.
	Kernel bool
}

func (t squashTask) run() (err error) {
	if t.Member != nil {
		err = broadcast(*t.Member, t.File)
	}
	if err = errors.Join(err, os.MkdirAll(t.Dir, 0o755)); err != nil {
		return err
	}
	if t.Kernel {
		if _, err := output(context.Background(), nil, "mount", "-t", "squashfs", "-o", "loop,ro", "--", t.Image, t.Dir); err != nil {
			return err
		}
		announce("mounted")
		return fuse.Detach(t.Dir)
	}
	squashfuse, err := startChild(exec.Command("squashfuse_ll", "-f", t.Image, t.Dir), 1)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, fuse.Detach(t.Dir), squashfuse.stop()) }()
	for {
		if mounted, err := mountinfo.Mounted(t.Dir); err != nil {
			return err
		} else if mounted {
			announce("mounted")
			return nil
		}
		select {
		case <-squashfuse.ended:
			return fmt.Errorf("squashfuse_ll: %v", squashfuse.cmd.ProcessState)
		case <-time.After(2 * time.Millisecond):
		}
	}
}
