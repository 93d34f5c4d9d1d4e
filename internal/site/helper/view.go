package helper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/mounttable"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/symlinks"
)

// ViewSource is the source, in the mount table, of the storage view's top directory.
const ViewSource = "treecache-view"

// A view is what the prefix shows while no job holds it: storage itself, so that a saved path never dangles.
//
// Its top is a tmpfs with an entry for each of the machine's top-level directories. One that has listed
// storage is bound there whole, so that the kernel checks the same parents as on the real path, and root
// need not enter storage. Any other is a symlink, into such a bind if the real one leads there.
//
// The binds are slaves: the kernel repeats in them each later mount and unmount, and nothing goes back.
type view struct {
	config   Config
	writable bool
	// top is the tmpfs, which this descriptor reaches also while a job's mounts hide it.
	top, topID int
}

// MountView mounts the storage view, or brings one that is there up to date.
func MountView(c Config) error {
	v, err := openView(c)
	if err != nil {
		return err
	}
	defer unix.Close(v.top)
	return v.update()
}

// ServeView does the same after each change of the machine's mounts. When ctx ends it leaves the view,
// since files would be missing until the next service had started.
func ServeView(ctx context.Context, c Config) error {
	v, err := openView(c)
	if err != nil {
		return err
	}
	table, err := unix.Open("/proc/self/mountinfo", unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	ended, end, err := os.Pipe()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { end.Close() })
	// A new mount is writable until this thread has run, so it goes before all others.
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, -20)
	for ctx.Err() == nil {
		var retry *unix.Timespec
		if err := v.update(); err != nil {
			log.Print(err)
			retry = new(unix.NsecToTimespec(int64(time.Second)))
		}
		// This fails only for a signal.
		_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(table), Events: unix.POLLPRI}, {Fd: int32(ended.Fd())}}, retry, nil)
	}
	return nil
}

// mountsOnPrefix returns the view's top and, if a job holds the prefix, that job's mounts.
func mountsOnPrefix() ([]*mountinfo.Info, error) {
	return mounttable.Read(func(m *mountinfo.Info) (skip, stop bool) { return m.Mountpoint != rpc.Prefix, false })
}

func openView(c Config) (*view, error) {
	mounts, err := mountsOnPrefix()
	if err != nil {
		return nil, err
	}
	if len(mounts) == 0 {
		if err := os.MkdirAll(rpc.Prefix, 0o755); err != nil {
			return nil, err
		}
		if err := unix.Mount(ViewSource, rpc.Prefix, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=755,size=64k"); err != nil {
			return nil, fmt.Errorf("mount %s, which takes root: %w", rpc.Prefix, err)
		}
	}
	return findView(c)
}

// findView returns the view if the prefix shows it now.
func findView(c Config) (*view, error) {
	mounts, err := mountsOnPrefix()
	if len(mounts) == 0 {
		return nil, cmp.Or(err, fs.ErrNotExist)
	}
	if len(mounts) > 1 || mounts[0].Source != ViewSource {
		return nil, fmt.Errorf("%s is taken by %q; the view can start once that has gone", rpc.Prefix, mounts[len(mounts)-1].Source)
	}
	host, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	top, err := unix.Open(rpc.Prefix, unix.O_PATH|unix.O_CLOEXEC, 0)
	return &view{c, c.Writable(host), top, mounts[0].ID}, err
}

// update does what the kernel does not. It changes no mount needlessly, since each change wakes ServeView.
func (v *view) update() error {
	defer lockView()()
	mounts, err := mounttable.Read(nil)
	if err != nil {
		return err
	}
	if v.writable {
		v.allowWrites(mounts)
	}
	failed := v.restrict(mounts)
	entries, err := os.ReadDir("/")
	if err != nil {
		return err
	}
	// The top is read-only, so its entries are made through a writable copy that is attached nowhere.
	top, err := cloneMount(v.top, "", unix.AT_EMPTY_PATH, unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY})
	if err != nil {
		return err
	}
	defer unix.Close(top)
	// With no cache, a venv's twin is the venv. This fails once the link is there.
	_ = unix.Symlinkat(".", top, job.ScriptsDir[1:])
	for _, e := range entries {
		if dir := "/" + e.Name(); !job.Holds(dir, v.config.Mounts...) {
			v.link(e.Name(), top, mounts)
		} else if err := v.bind(e, top, mounts, slices.ContainsFunc(mounts, HoldsPrefix)); err != nil {
			failed = errors.Join(failed, fmt.Errorf("show %s under %s: %w", dir, rpc.Prefix, err))
		}
	}
	return failed
}

// link makes the view's entry for a top-level name that has no listed storage.
func (v *view) link(name string, writableTop int, mounts []*mountinfo.Info) {
	// It reads links only on the root file system, since any other may have stalled.
	isLocal := func(step string) bool {
		return !slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool { return m.Mountpoint != "/" && job.Within(step, m.Mountpoint) })
	}
	entered := false
	target := rpc.Prefix + symlinks.Resolve("/"+name, func(step string) (next string) {
		if entered = entered || step != "/" && job.Holds(step, v.config.Mounts...); !entered && isLocal(step) {
			next, _ = os.Readlink(step) // most are none
		}
		return next
	})
	if !entered {
		target = "/" + name
	}
	if old, _ := os.Readlink(fmt.Sprintf("/proc/self/fd/%d/%s", writableTop, name)); old == target {
		return
	}
	if slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool { return m.Mountpoint == rpc.Prefix+"/"+name }) && !isEntered(rpc.Prefix+"/"+name) {
		_ = v.unbind("/" + name) // the next update tries again
	}
	const draft = ".treecache-link"
	_ = unix.Unlinkat(writableTop, name, unix.AT_REMOVEDIR) // an earlier configuration may have listed it
	if unix.Symlinkat(target, writableTop, draft) != nil || unix.Renameat(writableTop, draft, writableTop, name) != nil {
		_ = unix.Unlinkat(writableTop, draft, 0) // the next update tries again
	}
}

// bindAll makes again the binds that were removed for a job, which still hides them. The caller has locked the view.
func (v *view) bindAll() error {
	mounts, err := mounttable.Read(nil)
	top, topErr := fileOf(unix.Openat(v.top, ".", unix.O_DIRECTORY|unix.O_CLOEXEC, 0))
	if err := cmp.Or(err, topErr); err != nil {
		return err
	}
	defer top.Close()
	entries, err := top.ReadDir(-1)
	for _, e := range entries {
		if e.IsDir() {
			err = errors.Join(err, v.bind(e, v.top, mounts, false))
		}
	}
	return err
}

// viewTime bounds each wait for the view, which stalled storage can hold up.
const viewTime = 2 * time.Second

// lockView keeps other processes from changing the view until unlock is called. It goes on without the lock if it must.
func lockView() (unlock func()) {
	const name = "/run/treecache/view.lock"
	file, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err == nil {
		await(viewTime, func() bool { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil })
	}
	return func() { _ = file.Close() } // it may be nil
}

// bind shows a top-level directory in the view, unless it is there already, or the prefix is held by a job.
func (v *view) bind(e fs.DirEntry, writableTop int, mounts []*mountinfo.Info, held bool) error {
	name, dir := e.Name(), "/"+e.Name()
	if !e.IsDir() {
		return fmt.Errorf("it is no directory; if it is a symlink, list its target in %s", ConfigFile)
	}
	var bound *mountinfo.Info
	var sources []string // the peer groups of the mounts that a bind of dir can be a slave of
	for _, m := range mounts {
		if m.Mountpoint == "/" || m.Mountpoint == dir {
			sources = append(sources, peerGroup(m, "shared:"))
		} else if m.Parent == v.topID && m.Mountpoint == rpc.Prefix+dir {
			bound = m
		}
	}
	switch {
	case held && bound != nil && !isEntered(rpc.Prefix+dir): // `df` looks at all that the mount table lists, and would start the job's cache
		return v.unbind(dir)
	case held:
		return nil
	case slices.Contains(sources, ""):
		return errors.New(`its mounts do not propagate; run "mount --make-rshared /", as systemd does`)
	case bound != nil && slices.Contains(sources, peerGroup(bound, "master:")):
		return nil
	case bound != nil:
		// Its source is unmounted, and the bind would keep that file system alive. The next update binds what is there now.
		return v.unbind(dir)
	}
	_ = unix.Unlinkat(writableTop, name, 0)    // an earlier configuration may have left a symlink
	_ = unix.Mkdirat(writableTop, name, 0o700) // or the directory
	// The kernel repeats nothing in a copy that is not attached yet, so one that has missed a change is made again.
	for {
		before := mountsBelow(dir)
		if err := v.attachCopy(name); err != nil || reflect.DeepEqual(before, mountsBelow(dir)) {
			return err
		}
		if err := v.unbind(dir); err != nil {
			return err
		}
	}
}

func mountsBelow(dir string) []*mountinfo.Info {
	mounts, _ := mounttable.Read(mountinfo.PrefixFilter(dir)) // update has just read the same table
	return mounts
}

func (v *view) attachCopy(name string) error {
	tree, err := cloneMount(unix.AT_FDCWD, "/"+name, unix.AT_RECURSIVE|unix.AT_NO_AUTOMOUNT, unix.MountAttr{Propagation: unix.MS_SLAVE, Attr_set: v.flags()})
	if err != nil {
		return err
	}
	defer unix.Close(tree)
	return unix.MoveMount(tree, "", v.top, name, unix.MOVE_MOUNT_F_EMPTY_PATH)
}

// HoldsPrefix reports whether m is a job's mount over the view, which has no binds meanwhile.
func HoldsPrefix(m *mountinfo.Info) bool {
	return m.Mountpoint == rpc.Prefix && m.Source != ViewSource
}

// awaitView gives ServeView time to remove its binds if a job holds the prefix, or else to make them again.
// It reports whether that has happened.
func awaitView(by deadline) bool {
	return await(by.cut(viewTime), func() bool {
		mounts, _ := mounttable.Read(mountinfo.PrefixFilter(rpc.Prefix)) // without /proc nothing runs
		bound := slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool { return m.Mountpoint != rpc.Prefix })
		return len(mounts) == 0 || bound != slices.ContainsFunc(mounts, HoldsPrefix)
	})
}

// restoreView is for when a job's mounts are gone, and its site helper could not bind storage first. The service may have been stopped.
func restoreView(by deadline) {
	if program, err := os.Executable(); !awaitView(by) && err == nil {
		_ = rpc.Job{}.Run(by.cut(viewTime), "", []string{program, "site", "view", "--once"}) // it refuses while another job has the prefix
	}
}

// surveyors are the programs that look at every mount in the table.
var surveyors = []string{"df", "lsof"}

// surveys is rpc.Trap.Surveys. The table lists a bind beneath a job's mounts if a process is inside it, or the service is stopped.
func surveys(thread int, dir string) bool {
	kept, _ := mounttable.Read(mountinfo.SingleEntryFilter(rpc.Prefix + dir)) // without /proc nothing runs
	return len(kept) > 0 &&
		(slices.Contains(surveyors, strings.TrimSpace(procfs.Read(thread, "comm"))) || procfs.Thread(thread).Call().Number == unix.SYS_STATFS)
}

// peerGroup returns the number that follows tag in a mount's propagation, or "".
func peerGroup(m *mountinfo.Info, tag string) string {
	_, rest, _ := strings.Cut(m.Optional, tag)
	group, _, _ := strings.Cut(rest, " ")
	return group
}

// cloneMount returns a copy of a mount that is not yet attached. It keeps every flag that attr does not name.
func cloneMount(at int, path string, flags uint, attr unix.MountAttr) (int, error) {
	tree, err := unix.OpenTree(at, path, flags|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return 0, os.NewSyscallError("open_tree", err)
	}
	if err := unix.MountSetattr(tree, "", flags&unix.AT_RECURSIVE|unix.AT_EMPTY_PATH, &attr); err != nil {
		unix.Close(tree)
		return 0, os.NewSyscallError("mount_setattr, which came with Linux 5.12", err)
	}
	return tree, nil
}

// isEntered reports whether a process has its working directory within dir. To detach that would cut it off for good.
func isEntered(dir string) bool {
	return slices.ContainsFunc(procfs.Others(), func(pid int) bool {
		return job.Within(procfs.Link(pid, "cwd"), dir)
	})
}

// unbind removes the uppermost mount on a directory of the view. Open files keep it until they are closed.
func (v *view) unbind(dir string) error {
	return unix.Unmount(fmt.Sprint("/proc/self/fd/", v.top, dir), unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
}
