package helper

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/site/rpc"
)

// These bound what a user can make root keep.
const (
	mostCallers        = 32
	mostMountProcesses = 64
	mostCovers         = 256
)

// A tenant is the mount process that has the prefix. It never changes: a new cover makes a new one.
type tenant struct {
	owner      string
	device     uint64
	connection *rpc.MountProcess
	covers     []cover
	hold       *hold // nil unless it is held
}

// A cover is a mount of one of the mount process's directories, and the directory of storage that it hides.
type cover struct {
	path           string
	mount, beneath *os.File
	in             namespace
}

// serve answers one request on each connection.
func (h *helper) serve(mountHolder *net.UnixListener) {
	for callers := make(chan struct{}, mostCallers); ; {
		c, err := mountHolder.AcceptUnix()
		if err != nil {
			time.Sleep(rpc.Tick) // the machine is out of files or memory
			continue
		}
		callers <- struct{}{}
		go func() {
			defer func() { _ = c.Close(); <-callers }()
			_ = c.SetReadDeadline(time.Now().Add(rpc.Patience)) // it is open
			if request, err := rpc.Receive(c); err == nil {
				answer := h.answer(request, rpc.PeerOf(c))
				request.Close()         // first, or they would keep the mount busy
				_ = rpc.Send(c, answer) // the caller may have died
			}
		}()
	}
}

func (h *helper) answer(request rpc.Message, caller int) rpc.Message {
	answer, t := rpc.Message{Kind: rpc.KindDone}, cmp.Or(h.tenant.Load(), new(tenant))
	var err error
	switch kind := request.Kind; {
	case h.refusal() != nil:
		err = h.refusal()
	case kind == rpc.KindAsk:
		if answer.Text = t.owner; t.hold != nil {
			answer.Text += rpc.HeldMark
		}
	case kind == rpc.KindTake && request.Text != "":
		answer.Files, err = h.take(request.Text)
	case kind == rpc.KindHold:
		err = h.asOwner(request.Text, h.hold)
	case kind == rpc.KindResume:
		err = h.asOwner(request.Text, h.resume)
	case kind == rpc.KindMissing:
		h.watch.Trap.Refuse(unix.ENOENT, func(thread int) bool { return strconv.Itoa(thread) == request.Text })
	case kind == rpc.KindBypass:
		h.watch.Trap.SetBypass(caller, request.Text == strconv.FormatBool(true))
	case kind == rpc.KindGiveBack:
		err = h.asOwner(request.Text, h.giveBack)
	case kind == rpc.KindCover && len(request.Files) == 2:
		err = h.asOwner(request.Text, func(t *tenant) error { return h.cover(t, request.Files[0], request.Files[1]) })
	case kind == rpc.KindBeneath:
		answer.Files, err = t.beneath(request.Text)
	case kind == rpc.KindPostpone:
		h.watch.Trap.Beat()
	case kind == rpc.KindEnd:
		h.watch.End(h.Job.Job, request.Text)
	default:
		err = errors.New("the job's holder knows no such request")
	}
	if err != nil {
		return rpc.Message{Kind: rpc.KindRefused, Text: fmt.Sprintf("%.900s", err)}
	}
	return answer
}

func (h *helper) take(owner string) ([]*os.File, error) {
	h.mounting.Lock()
	defer h.mounting.Unlock()
	// Another job's trap is on top while this job is suspended for it.
	if h.tenant.Load() != nil || h.hasMostMountProcesses() || deviceAt(rpc.Prefix) != h.trapDevice {
		return nil, rpc.ErrTaken
	}
	mountProcess, tree, err := newFUSE(h.Job.Job, "default_permissions", "ro")
	if err != nil {
		return nil, err
	}
	t := &tenant{owner: owner, device: deviceOf(tree), connection: mountProcess}
	h.add(mountProcess)
	if err := (namespace{}).attachAt(tree, rpc.Prefix); err != nil {
		return nil, err
	}
	h.tenant.Store(t)
	return mountProcess.Files(), h.showMountProcess()
}

func (h *helper) hasMostMountProcesses() bool {
	mountProcesses := 0
	h.watch.Each(func(f *rpc.MountProcess) {
		if !f.Gone() {
			mountProcesses++
		}
	})
	return mountProcesses > mostMountProcesses
}

// add has both watches keep a connection open.
func (h *helper) add(f *rpc.MountProcess) {
	h.watch.Add(f)
	h.listener.tell(rpc.Message{Kind: rpc.KindMountProcess, Files: f.Files()})
}

func (h *helper) showMountProcess() error {
	err := h.inJob.Load().mirror(rpc.Prefix)
	h.watch.Trap.SetCovered(err == nil)
	return err
}

func (h *helper) asOwner(owner string, change func(*tenant) error) error {
	h.mounting.Lock()
	defer h.mounting.Unlock()
	if t := h.tenant.Load(); t != nil && t.owner == owner {
		return change(t)
	}
	return errors.New("this cache does not have " + rpc.Prefix)
}

func (c cover) close() { rpc.Message{Files: []*os.File{c.mount, c.beneath}}.Close() }

// beneath returns only a descriptor that the user gave.
func (t *tenant) beneath(path string) ([]*os.File, error) {
	if i := slices.IndexFunc(t.covers, func(c cover) bool { return c.path == path }); i >= 0 {
		return []*os.File{t.covers[i].beneath}, nil
	}
	return nil, fmt.Errorf("no cover is at %q", path)
}
