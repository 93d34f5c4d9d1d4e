package mountns

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/front/mount"
	"kestrel.example/treecache/internal/front/unpack"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/root/storage"
	"kestrel.example/treecache/internal/supervisor/relay"
)

// Keep runs in the new namespace. It lays the cache over the job's in-place
// directories, calls ready, and returns only when ranks can no longer rely on that.
// Call it on the first thread, which stands for the process in /proc.
func Keep(local job.Local, ready func()) error {
	// The machine's later mounts still come in, as automounts must; ours stay here.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("make the namespace's mounts its own: %w", err)
	}
	// What is mounted on the prefix from now on shows in place too.
	if err := unix.Mount("", local.Dir.Mount(), "", unix.MS_REC|unix.MS_SHARED, ""); err != nil {
		return fmt.Errorf("share the prefix: %w", err)
	}
	mounts, err := storage.ReadMounts()
	if err != nil {
		return err
	}
	orders, err := layOut(local, mounts)
	if err != nil {
		return err
	}
	points := slices.Concat(orders.Anchors, local.Spec.InPlace)
	guard, err := newGuard(points, mounts)
	if err != nil {
		return err
	}
	dir, err := unix.Open(string(local.Dir), unix.O_PATH|unix.O_CLOEXEC, 0) // an anchor may hide it
	if err != nil {
		return err
	}

	lost := make(chan error, 2)
	if len(orders.Anchors) > 0 {
		if err := startRelay(local.Dir, orders, lost); err != nil {
			return err
		}
	}
	held := job.Dir(fmt.Sprint("/proc/self/fd/", dir))
	if job.WithinAny(string(local.Dir), orders.Anchors) {
		err = bind(string(held), string(local.Dir))
	}
	for _, p := range job.Outermost(local.Spec.SavedDirs) {
		_ = mount.Overlay(held.Mount(), p) // it only saves time
	}
	for _, p := range local.Spec.InPlace {
		err = errors.Join(err, bind(held.Mount()+p, p))
	}
	if err = errors.Join(err, guard.arm()); err != nil {
		return err
	}
	keepSSHWorking()
	ready()
	if len(local.Spec.SavedDirs) > 0 {
		go func() { slog.Info("no snapshot can be shown unpacked", "because", unpack.Serve(held)) }()
	}
	go func() { lost <- guard.wait() }()
	return <-lost
}

func bind(from, to string) error {
	if err := unix.Mount(from, to, "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
		return fmt.Errorf("put the cache over %q: %w", to, err)
	}
	return nil
}

// startRelay mounts the anchors, and starts the process that serves them. Its end
// is sent to lost. This process cannot serve them: killed while it waited for
// itself, it would never exit.
func startRelay(dir job.Dir, orders relay.Orders, lost chan<- error) error {
	cmd := exec.Command("/proc/self/exe", relay.Command, string(dir))
	cmd.Args[0], cmd.Stderr = "treecache", os.Stderr
	// Go's own signals would interrupt calls to storage.
	cmd.Env = append(os.Environ(), "GODEBUG=asyncpreemptoff=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	for _, anchor := range orders.Anchors {
		fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("open /dev/fuse: %w", err)
		}
		device := os.NewFile(uintptr(fd), "/dev/fuse")
		defer device.Close()
		cmd.ExtraFiles = append(cmd.ExtraFiles, device)
		options := fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d", fd, unix.S_IFDIR, os.Geteuid(), os.Getegid())
		if err := unix.Mount("treecache", anchor, "fuse.relay", unix.MS_NOSUID|unix.MS_NODEV, options); err != nil {
			return fmt.Errorf("mount over %q: %w", anchor, err)
		}
	}
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return err
	}
	go func() {
		awaitEnd(cmd.Process.Pid)
		lost <- errors.New("its relay process has ended")
	}()
	if err := json.NewEncoder(in).Encode(orders); err != nil {
		return err
	}
	go makeShortcuts(cmd.Process.Pid, out, in)
	for _, anchor := range orders.Anchors {
		// Until it has asked, the kernel takes a mount's top for root's, and refuses writes there.
		if _, err := os.Stat(anchor); err != nil {
			return err
		}
	}
	return nil
}

// awaitEnd waits for a child to end, and resumes it whenever it is stopped.
func awaitEnd(pid int) {
	for {
		var status unix.WaitStatus
		_, err := unix.Wait4(pid, &status, unix.WUNTRACED, nil)
		if !errors.Is(err, unix.EINTR) && !status.Stopped() {
			return
		}
		_ = unix.Kill(pid, unix.SIGCONT) // the next wait shows if it has ended
	}
}

// makeShortcuts mounts each directory that the relay asks for, as the relay sees it.
func makeShortcuts(pid int, requests io.Reader, answers io.Writer) {
	// A thread that has its own root directory can change namespaces. It ends with the goroutine.
	runtime.LockOSThread()
	ours, _ := os.Open("/proc/thread-self/ns/mnt") // without either, the relay passes on the calls
	theirs, _ := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", pid))
	_ = unix.Unshare(unix.CLONE_FS)
	for dir, in := "", json.NewDecoder(requests); in.Decode(&dir) == nil; {
		if unix.Setns(int(theirs.Fd()), unix.CLONE_NEWNS) == nil {
			tree, err := unix.OpenTree(unix.AT_FDCWD, dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
			if unix.Setns(int(ours.Fd()), unix.CLONE_NEWNS) == nil && err == nil {
				_ = unix.MoveMount(tree, "", unix.AT_FDCWD, dir, unix.MOVE_MOUNT_F_EMPTY_PATH)
			}
			_ = unix.Close(tree)
		}
		fmt.Fprintln(answers, "{}")
	}
}
