package helper

import (
	"cmp"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A hold keeps new callers from a tenant, while the job's hosts decide whether it gives the prefix back.
type hold struct {
	// mountProcess is the tenant's mount, which has left the prefix to the trap.
	mountProcess *os.File
	// gate is a trap of its own, since its callers go on whatever is decided. It has a mount on each cover.
	gate   *rpc.Trap
	mounts []*os.File
}

// hold leaves it to the kernel to say whether the mount is in use.
func (h *helper) hold(t *tenant) error {
	if t.hold != nil {
		return nil
	}
	if deviceAt(rpc.Prefix) != t.device {
		return errors.New("this cache is no longer on " + rpc.Prefix)
	}
	mountProcess, err := copyOf(rpc.Prefix)
	if err != nil {
		return err
	}
	h.watch.Trap.SetCovered(false)
	h.tenant.Store(t.with(&hold{mountProcess: mountProcess})) // first, so that whoever misses the mount can learn why
	for _, n := range []namespace{*h.inJob.Load(), {}} {
		if n.shows(rpc.Prefix, t.device) && n.do(func() error { return unix.Unmount(rpc.Prefix, 0) }) != nil {
			defer h.tenant.Store(t)
			return cmp.Or(mountProcess.Close(), h.showMountProcess(), rpc.ErrBusy)
		}
	}
	return h.closeGate(h.tenant.Load())
}

func (t *tenant) with(h *hold) *tenant {
	other := *t
	other.hold = h
	return &other
}

func (h *helper) closeGate(t *tenant) error {
	if len(t.covers) == 0 {
		return nil
	}
	if h.hasMostMountProcesses() {
		return rpc.ErrBusy
	}
	gate, tree, err := newFUSE(h.Job.Job)
	if err != nil {
		return err
	}
	h.add(gate)
	t.hold.gate = rpc.NewGate(gate)
	go t.hold.gate.Serve(func(int) {})
	for i, c := range t.covers {
		if i > 0 {
			err = t.covers[0].in.do(func() (err error) {
				tree, err = copyOf(procfs.ByDescriptor(t.hold.mounts[0]))
				return err
			})
		}
		if err != nil {
			return err
		}
		if err := c.in.attach(tree, c.mount); err != nil {
			return errors.Join(err, tree.Close())
		}
		t.hold.mounts = append(t.hold.mounts, tree)
	}
	return nil
}

// openGate takes the gate off all covers, then removes those that are to go, and at last sends the callers on.
// A gate can spread to another cover, and an unmount takes whatever is on top.
func openGate(t *tenant, toGo []cover) {
	held := cmp.Or(t.hold, new(hold))
	for i, gate := range slices.Backward(held.mounts) {
		t.covers[i].in.detach(gate)
	}
	for _, c := range slices.Backward(toGo) {
		c.in.detach(c.mount)
		c.close()
	}
	if held.gate != nil {
		held.gate.SetCovered(true)
	}
	rpc.Message{Files: held.mounts}.Close()
	held.mounts = nil
}

// detach does nothing if the mount has gone with its directory.
func (n namespace) detach(mount *os.File) {
	_ = n.do(func() error { return unix.Unmount(procfs.ByDescriptor(mount), unix.MNT_DETACH) })
}

func (h *helper) resume(t *tenant) error {
	if t.hold == nil {
		return nil
	}
	openGate(t, nil)
	if err := (namespace{}).attachAt(t.hold.mountProcess, rpc.Prefix); err != nil {
		return err
	}
	defer h.tenant.Store(t.with(nil))
	return h.showMountProcess()
}

func (h *helper) giveBack(t *tenant) error {
	if t.hold == nil {
		return errors.New("the job's hosts have not decided to take " + rpc.Prefix + " back")
	}
	uncover(t)
	h.tenant.Store(nil)
	return errors.Join(os.RemoveAll(rpc.Covers), t.hold.mountProcess.Close())
}

func uncover(t *tenant) {
	if t != nil {
		openGate(t, t.covers)
	}
}
