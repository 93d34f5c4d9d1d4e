package helper

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/procfs"
)

func fileOf(fd int, err error) (*os.File, error) {
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "a mount"), nil
}

// openPath asks nothing of the file system that is mounted at name.
func openPath(name string) (*os.File, error) {
	return fileOf(unix.Open(name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0))
}

// deviceAt asks no file system either. It returns 0 if there is no such file.
func deviceAt(name string) uint64 {
	var s unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, name, unix.AT_STATX_DONT_SYNC, 0, &s)
	return unix.Mkdev(s.Dev_major, s.Dev_minor)
}

func deviceOf(f *os.File) uint64 { return deviceAt(procfs.ByDescriptor(f)) }

// newFileSystem returns a mount that is attached nowhere yet.
func newFileSystem(kind string, attributes int, options ...string) (*os.File, error) {
	fs, err := unix.Fsopen(kind, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("make a %s file system: %w", kind, err)
	}
	defer unix.Close(fs)
	for _, option := range options {
		if name, value, ok := strings.Cut(option, "="); ok {
			err = cmp.Or(err, unix.FsconfigSetString(fs, name, value))
		} else {
			err = cmp.Or(err, unix.FsconfigSetFlag(fs, name))
		}
	}
	if err := cmp.Or(err, unix.FsconfigCreate(fs)); err != nil {
		return nil, fmt.Errorf("set up a %s file system: %w", kind, err)
	}
	return fileOf(unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, attributes|unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV))
}

// newFUSE returns a connection and its mount, which only the job's user can enter.
func newFUSE(j rpc.Job, options ...string) (f *rpc.MountProcess, tree *os.File, err error) {
	f = new(rpc.MountProcess)
	if f.FUSE, err = fileOf(unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)); err != nil {
		return nil, nil, fmt.Errorf("open /dev/fuse: %w", err)
	}
	tree, err = newFileSystem("fuse", unix.MOUNT_ATTR_RDONLY, append(options, "source="+j.Source(), "subtype=treecache", "rootmode=40000",
		fmt.Sprint("fd=", f.FUSE.Fd()), fmt.Sprint("user_id=", j.UID), fmt.Sprint("group_id=", j.GID))...)
	if err == nil {
		err = openControls(f, unix.Minor(deviceOf(tree)))
	}
	if err != nil {
		rpc.Message{Files: append(f.Files(), tree)}.Close()
		return nil, nil, err
	}
	return f, tree, nil
}

func openControls(f *rpc.MountProcess, connection uint32) error {
	fusectl, err := newFileSystem("fusectl", 0)
	if err != nil {
		return err
	}
	defer fusectl.Close()
	var errs [3]error
	f.Waiting, errs[0] = fileOf(unix.Openat(int(fusectl.Fd()), fmt.Sprint(connection, "/waiting"), unix.O_RDONLY|unix.O_CLOEXEC, 0))
	f.Abort, errs[1] = fileOf(unix.Openat(int(fusectl.Fd()), fmt.Sprint(connection, "/abort"), unix.O_WRONLY|unix.O_CLOEXEC, 0))
	f.Pulse, errs[2] = fileOf(unix.MemfdCreate("pulse", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING))
	if err := errors.Join(errs[:]...); err != nil {
		return fmt.Errorf("open the controls of FUSE connection %d: %w", connection, err)
	}
	f.Beat()
	_, err = unix.FcntlInt(f.Pulse.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_GROW|unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	return err
}

// copyOf returns a new mount of a directory, attached nowhere yet.
func copyOf(dir string) (*os.File, error) {
	return fileOf(unix.OpenTree(unix.AT_FDCWD, dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC))
}

// onOwnThread runs f on a thread that ends with it, so that f may change what belongs to the thread.
func onOwnThread(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() { // the first thread cannot end, and is what /proc/self shows
			defer runtime.UnlockOSThread()
			done <- onOwnThread(f)
		} else {
			done <- f()
		}
	}()
	return <-done
}

// leaveNamespace gives a thread of onOwnThread a copy of its mounts, from which no change goes back.
func leaveNamespace() error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	return os.NewSyscallError("mount", unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""))
}

// A namespace is a mount namespace. Its zero value is the machine's.
type namespace struct{ file *os.File }

func (n namespace) do(f func() error) error {
	return onOwnThread(func() error {
		if n.file != nil {
			if err := cmp.Or(unix.Unshare(unix.CLONE_FS), unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNS)); err != nil {
				return fmt.Errorf("enter the job's mount namespace: %w", err)
			}
		}
		return f()
	})
}

// start runs c in n. If /proc is that of other process IDs there, c would not find itself in it, and so gets a copy of n with the machine's.
func (n namespace) start(c *exec.Cmd) error {
	return n.do(func() error {
		if findSelf() != nil {
			if err := useMachinesProc(); err != nil {
				return fmt.Errorf("mount /proc: %w", err)
			}
		}
		return c.Start()
	})
}

func findSelf() error {
	_, err := os.Readlink("/proc/self")
	return err
}

func useMachinesProc() error {
	var tree *os.File
	if err := (namespace{}).do(func() (err error) { tree, err = copyOf("/proc"); return err }); err != nil {
		return err
	}
	defer tree.Close()
	if err := leaveNamespace(); err != nil {
		return err
	}
	return unix.MoveMount(int(tree.Fd()), "", unix.AT_FDCWD, "/proc", unix.MOVE_MOUNT_F_EMPTY_PATH)
}

// MountCommand follows "treecache site" in the command that calls Mount.
const MountCommand = "mount"

// attach mounts tree on dir, by a process that has no other descriptor.
//
// A mount waits for the directory's lock, and cannot be killed meanwhile. A lookup in the trap has that lock until it
// is answered or the trap's last descriptor is closed. A process that both mounted and had one could wait for itself for ever.
func (n namespace) attach(tree, dir *os.File) error {
	return n.do(func() error {
		c := ownCommand(MountCommand)
		c.ExtraFiles, c.SysProcAttr = []*os.File{tree, dir}, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if output, err := c.CombinedOutput(); err != nil {
			return fmt.Errorf("mount: %s", cmp.Or(strings.TrimPrefix(strings.TrimSpace(string(output)), "treecache: "), err.Error()))
		}
		return nil
	})
}

// Mount is that process.
func Mount() error {
	return unix.MoveMount(3, "", 4, "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH)
}

func ownCommand(name string) *exec.Cmd {
	return &exec.Cmd{Path: "/proc/self/exe", Args: []string{"treecache", "site", name}, Dir: "/"}
}

// attachAt mounts tree on one of the installation's own directories, and closes it.
func (n namespace) attachAt(tree *os.File, name string) error {
	defer tree.Close()
	return n.do(func() error {
		dir, err := openPath(name)
		if err != nil {
			return fmt.Errorf("open %s: %w", name, err)
		}
		defer dir.Close()
		return n.attach(tree, dir)
	})
}

// shows reports whether the top mount on a directory has that device.
func (n namespace) shows(dir string, device uint64) (shows bool) {
	_ = n.do(func() error { shows = deviceAt(dir) == device; return nil }) // else it does not
	return shows
}

// mirror makes a directory show what it does on the machine, unless that mount has come by propagation.
func (n namespace) mirror(dir string) error {
	if n.shows(dir, deviceAt(dir)) {
		return nil
	}
	tree, err := copyOf(dir)
	if err != nil {
		return err
	}
	return n.attachAt(tree, dir)
}
