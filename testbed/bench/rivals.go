package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/moby/sys/mountinfo"

	"kestrel.example/treecache/internal/front/mount"
	"kestrel.example/treecache/testbed/bench/ring"
	"kestrel.example/treecache/testbed/bench/stage"
	"kestrel.example/treecache/testbed/seeded"
)

// startRivals starts the processes of a method that copies or mounts a packed tree.
func (m *machine) startRivals(ctx context.Context, start starting) error {
	for slot, n := range m.nodes {
		var err error
		switch m.Method {
		case Staged:
			link := stage.Chain(start.Archive, start.Stagers, m.index)[slot]
			link.Dir, n.top = m.slotDir(slot), m.slotDir(slot)
			err = m.startSupplier(ctx, slot, "stager", link)
		case Squashed:
			n.top = m.slotDir(slot)
			image := filepath.Join(m.ownStorage(slot), start.Archive[len(m.storage()):])
			err = m.startSupplier(ctx, slot, "squashfs", squashTask{Image: image, Dir: n.top})
		case SquashedRing:
			n.top = m.slotDir(slot)
			member := m.ringMember(start, slot, filepath.Dir(start.Archive))
			image := ring.File{Path: filepath.Base(start.Archive), Size: start.ArchiveSize}
			err = m.startSupplier(ctx, slot, "squashfs", squashTask{Ring: &member, File: image, Image: filepath.Join(member.To, image.Path), Dir: n.top})
		case Ring:
			member := m.ringMember(start, slot, filepath.Join(m.storage(), treeName(m.Work)))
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
	argv := roleCommand(role, task)
	cmd := exec.Command(argv[0], argv[1:]...)
	// Each gets its share of the cores, since more workers only take more fresh memory.
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(2, runtime.NumCPU()/m.Nodes)))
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

// ringMember returns a node's place in a ring of all nodes, whose copy is in memory.
func (m *machine) ringMember(start starting, slot int, from string) ring.Member {
	all, place := slices.Concat(start.Stagers...), m.number(slot)
	to := filepath.Join(m.MemoryDir, "tcbench-"+digest(m.slotDir(slot)))
	m.later(func() error { return os.RemoveAll(to) })
	return ring.Member{Place: place, Members: len(all), Next: all[(place+1)%len(all)], From: from, To: to}
}

// inheritedListener returns the listener that is a role's first extra descriptor.
func inheritedListener() (net.Listener, error) { return net.FileListener(os.NewFile(3, "listener")) }

// runStager is one staging node.
func runStager(link stage.Link) error {
	l, err := inheritedListener()
	if err != nil {
		return err
	}
	if err := link.Run(l); err != nil {
		return err
	}
	announce("unpacked")
	return nil
}

func broadcast(member ring.Member, files ...ring.File) error {
	l, err := inheritedListener()
	if err != nil {
		return err
	}
	return member.Broadcast(l, files)
}

// A ringTask is one node's part in copying a whole tree round a ring.
type ringTask struct {
	ring.Member
	Tree seeded.Spec
}

func (t ringTask) run() error {
	tree, err := seeded.New(t.Tree)
	if err != nil {
		return err
	}
	var files []ring.File
	for _, f := range tree.All() {
		files = append(files, ring.File{Path: f.Path, Size: f.Size})
	}
	if err := broadcast(t.Member, files...); err != nil {
		return err
	}
	announce("copied")
	return nil
}

// A squashTask mounts a squashfs image at Dir. With a Ring, File is copied first.
type squashTask struct {
	Ring       *ring.Member
	File       ring.File
	Image, Dir string
}

func (t squashTask) run() (err error) {
	if t.Ring != nil {
		err = broadcast(*t.Ring, t.File)
	}
	if err = errors.Join(err, os.MkdirAll(t.Dir, 0o755)); err != nil {
		return err
	}
	squashfuse, err := startChild(exec.Command("squashfuse_ll", "-f", t.Image, t.Dir), 1)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, mount.Detach(t.Dir), squashfuse.stop()) }()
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
